# N166: a client without a token could exclude every other client of the HTTP port

**Found by** the independent check of clients.

**How it showed.** 1,024 requests `OPTIONS *` or `GET //healthz`, each with a body that never arrived, made `/readyz` and the API unreachable for 30 s.

**Cause.** A connection was protected from eviction as soon as it had sent a request header. A short timeout for anonymous bodies was meant to bound that,
but only the routes set it. net/http answers those two requests itself, and an unknown `Expect` header too. An unread response had the same effect.

**Fix.** Only a request with a valid token protects its connection (`httpserver.MarkBusy`). Any other can be evicted, the least recently active first.
A token could do the same, even a read-only one, so it protects at most twice as many connections as stay unprotected.
A shutdown still finishes every request in progress.

**Cost.** At the limit, a health check is closed if it lasts longer than it takes to evict all older connections. So is a request beyond its token's share, whose outcome is then unknown.

**Tests.** `TestAnonymousRequestDoesNotHoldAConnectionAtTheLimit` and `TestOneClientCannotKeepEveryConnectionBusy` fail without the fix. `TestRequestWithATokenKeepsItsConnectionAtTheLimit` checks the protection.
