# N162: the limit for unresolved neighbors hit routed clients, and did not end

**Found by** the independent check of the fix of N40. N164 is the same bug.

**How it showed.** A server reached its clients through a route that was more specific than an on-link subnet with a powered-off host. After a flood of
2 s from unused addresses, those clients lost most of their responses for as long as they sent queries.

**Cause.** A routed client never has a neighbor entry, so it shared the limit of the subnet. Each of its dropped responses then restarted the limit's timeout.

**Fix.** The guard also reads the main routing table, and exempts the more specific routes that have a gateway. Its timeout counts from the last time
at which a send queue was congested, so its own drops do not prolong it.

**What remains.** A client behind a route in another routing table shares the limit until that timeout.

**Cost.** While the guard is active, each refresh lists the routes, outside the read loop. During a long flood the guard ends once a minute, and
starts again when a sixteenth of the send buffer is in use.

**Test.** `TestUnresolvedNeighborsDoNotFillTheSendBuffer`.
