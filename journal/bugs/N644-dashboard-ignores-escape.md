# N644: Escape does not close a confirmation of the dashboard

**Found by** a review of the dashboard. The next Enter then applies the action. The review found these faults too:

- With the core down, gateways vanish, and their failures are not counted.
- A drained server of a cell is shown as up, and a site without a reachable server shows 0% failed.
- Locate omits the holders in cells, and a revoked cell's return delay is not shown.
- Several errors name options that the page lacks.
- An empty rule form opens the confirmation, and a pasted URL becomes a suffix.
- An action that hangs cannot be canceled, and its outcome is not stated.

**Cause.** The `oncancel` handler in `actions.js` returns false, which prevents the default action. The other faults are not traced.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN644EscapeDoesNotCloseAConfirmation` is expected to fail. It covers only Escape.
