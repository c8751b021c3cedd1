// Sends the requests that the page's own sign-in does not allow. The browser repeats that password for any site's request, so
// these take a second token, in a header. It stays in this module's memory until the page is closed.
import { createElement, getElement, updateChildren } from "./format.js";
import { fetchJSON } from "./request.js";

const actionTimeoutMs = 30000;
const dialog = getElement("action");
const tokens = { operator: "", reader: "", writer: "" };
let isReaderDeclined = false;

// openDialog returns the result of send(token), or undefined if the user cancels. It shows an exception of send, and stays open.
function openDialog({ title, lines, button, tokenKind, tokenLabel, send }) {
  if (dialog.open) return Promise.resolve(undefined);
  const [input, submit, error] = ["action-token", "action-submit", "action-error"].map(getElement);
  updateChildren(getElement("action-title"), title);
  updateChildren(getElement("action-lines"), ...lines.map((line) => createElement("li", "", line)));
  updateChildren(getElement("action-label"), tokenLabel);
  updateChildren(submit, button);
  updateChildren(error, isSecureContext ? "" : "The page sends no token over plain HTTP. Open it with https://.");
  [input.value, submit.disabled] = [tokens[tokenKind], !isSecureContext];
  return new Promise((resolve) => {
    let isSending = false;
    const finish = (result) => {
      input.value = "";
      dialog.close();
      resolve(result);
    };
    // A request that was sent cannot be canceled. The close event can arrive after the next dialog has opened.
    getElement("action-cancel").onclick = () => isSending || finish();
    dialog.oncancel = (event) => isSending && event.preventDefault();
    dialog.onclose = () => dialog.open || isSending || finish();
    getElement("action-form").onsubmit = async (event) => {
      event.preventDefault();
      const token = input.value.trim();
      submit.disabled = isSending = true;
      try {
        finish(await send(token));
        tokens[tokenKind] = token;
      } catch (failure) {
        updateChildren(error, failure.message);
        if (!dialog.open) dialog.showModal();
      }
      submit.disabled = isSending = false;
    };
    dialog.showModal();
  });
}

// runAction shows title and the consequences in lines, and sends the request once the user confirms it with an operator's token.
// It returns { body, headers }, or undefined if the user cancels. onFailure receives the exception of each failed attempt.
export const runAction = ({
  title, lines = [], button = "Confirm", method = "POST", path, body, timeoutMs = actionTimeoutMs, onFailure,
  tokenKind = "operator", tokenLabel = "A token from: stripedns token create NAME --operator",
}) => openDialog({
  title, lines, button, tokenKind, tokenLabel,
  send: (token) => fetchJSON(path, { method, body, token, timeoutMs }).catch((error) => {
    onFailure?.(error);
    throw error;
  }),
});

// fetchWithToken is fetchJSON for zone data, which a monitoring token cannot read. It asks for a token if it has none that works.
// After the user has canceled, it asks again only with isUserAction.
export async function fetchWithToken(path, { isUserAction = false, ...options } = {}) {
  const send = (token) => fetchJSON(path, { timeoutMs: actionTimeoutMs, ...options, token });
  if (tokens.reader) {
    try {
      return await send(tokens.reader);
    } catch (error) {
      if (error.status !== 401 && error.status !== 403) throw error;
      tokens.reader = "";
    }
  }
  const result = (isUserAction || !isReaderDeclined) && await openDialog({
    title: "This view needs a token for the zone", lines: [], button: "Continue", tokenKind: "reader",
    tokenLabel: "A token from: stripedns token create NAME --read-only", send,
  });
  isReaderDeclined = !result;
  if (!result) throw new Error("This view needs a token for the zone.");
  return result;
}
