# N177: a large routing table delayed the limit for unresolved neighbors

**Found by** the independent check of clients. The fix of N162 caused it.

**How it showed.** With 900,000 routes, a flood from unused on-link addresses displaced all responses for 3 s, and some again each minute. The server used a further core.

**Cause.** Each refresh of the neighbor table listed every route before it published the limit, and the next refresh followed at once.

**Fix.** The limit is published first. A task of its own lists the routes, and then pauses for 30 times as long as that took. Its result outlasts the limit.

**Cost.** Until the first listing ends, a client behind a more specific route within the flooded subnet shares the limit. A change of such a route is noticed only after the pause.

**Test.** `TestNeighborLimitDoesNotWaitForTheListOfRoutes`.
