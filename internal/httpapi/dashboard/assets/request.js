// Reads from the process that serves the page.

const requestTimeoutMs = 5000;

// signInFailure ends all requests, because the browser would ask for a password at each of them.
let signInFailure;

// fetchJSON returns the body and the header of a response. It omits any user name and password of the
// page's URL, which fetch rejects.
export async function fetchJSON(path) {
  if (signInFailure) throw signInFailure;
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) }).catch(() => {
    throw new Error(`${location.host} does not respond`);
  });
  if (response.status === 401) {
    signInFailure = Object.assign(new Error("the token is no longer valid; reload the page to sign in"), { isFinal: true });
    throw signInFailure;
  }
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { isFinal: response.status < 500 });
  return { body, headers: response.headers };
}
