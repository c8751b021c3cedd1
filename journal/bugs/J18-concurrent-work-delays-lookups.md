# J18: concurrent imports, transfers or signed updates raise lookup p99 above 200 ms

**Found by** the review of the documented limits. **It is fixed for many small HTTP requests, and otherwise open.**

**Symptom.** `benchmarks/interfaces.sh` runs ten times the usual clients of an interface. With the clients and all six processes on 3 cores of a busy machine, lookup p99 was
819 and 1,049 ms beside monitoring requests, 319 beside imports, 221 beside `POST`, 209 beside AXFR and 201 beside signed updates. No lookup failed.

**Cause.** The handlers of hundreds of HTTP clients were all in Go's run queue, and each step of a lookup waited for all of them. The other cases are not traced. There the clients
and the import commands also compete with the servers for the cores.

**Fix.** Requests with a token pass `sched.Gate`, which admits one for each pass of the scheduler. Beside monitoring requests, p99 was then 42 and 74 ms, at the same goodput.

| Attempt, with one or two runs each | Lookup p99 | Why it was dropped |
| --- | --- | --- |
| Pace requests by the lateness of lookups, as background work is | 442 ms | It did not suffice, and cost a quarter of the goodput. |
| Run 4 handlers at once, each for up to 50 ms | 30 ms | Handlers that wait for distant servers would be limited to 80 a second. |
| The gate before every 8 signatures | 303 ms, and 270 ms without it | It gained nothing beside signed updates. |

**Cost.** One yield for each request.

**Tests.** `TestConcurrentRequestsStayOutOfTheRunQueue`. `TestKnownBugJ18SignedUpdatesDelayLookups` shows what remains, and failed with 213 ms on those cores.
