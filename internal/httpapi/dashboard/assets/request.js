// Sends requests to the process that serves the page.

const requestTimeoutMs = 5000;

// signInFailure ends all requests, because the browser would ask for a password at each of them.
let signInFailure;

// fetchJSON returns the body and the header of a response. It omits any user name and password of the
// page's URL, which fetch rejects. A token replaces the page's sign-in; actions.js supplies it. A body that is no Blob is sent as JSON.
export async function fetchJSON(path, { method = "GET", body, token, timeoutMs = requestTimeoutMs } = {}) {
  if (signInFailure) throw signInFailure;
  const request = new Request(new URL(path, location.origin + location.pathname), {
    method, body: body instanceof Blob ? body : JSON.stringify(body), signal: AbortSignal.timeout(timeoutMs),
    ...(token !== undefined && { credentials: "omit", headers: { "X-API-Key": token } }),
  });
  const response = await fetch(request).catch(() => {
    throw new Error(`${location.host} does not respond`);
  });
  if (response.status === 401 && token === undefined) {
    signInFailure = Object.assign(new Error("the token is no longer valid; reload the page to sign in"), { isFinal: true });
    throw signInFailure;
  }
  const result = response.status === 204 ? {} : await response.json();
  if (!response.ok) throw Object.assign(new Error(result.error), { isFinal: response.status < 500, status: response.status, details: result });
  return { body: result, headers: response.headers };
}
