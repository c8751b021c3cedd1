# J21: lookups failed on a path with a smaller MTU if ICMP was filtered

**Found by** the audit of dependencies, and reproduced by the independent check of suspected faults.

**How it showed.** With interfaces of 9,000 bytes and a router of 1,500 that sent no ICMP, about 800 to 970 of 1,275 lookups failed, although `status` was healthy.

**Cause.** The size of peer datagrams followed the MTU of the local route, and nothing tested the path.

**Fix.** A socket starts with the payload of an MTU of 1,280. It uses that of 1,500, or of its route, only while the server echoes probes of that size
(`path.go`, after RFC 8899). An echo tests both directions, and is no larger than its probe. Probes are repeated, so a path that shrinks is noticed within 8 s.

A fixed limit of 1,280 would have been simpler. It would have sent more values and signed updates over TLS on every network.

**Cost.** A mutex and a clock reading for each datagram of requests, and one or two probes in 5 s for each server that a socket uses. The first requests to a
server have the smallest limit. So do all requests to a server of an earlier release, which counts the probes as invalid datagrams.

**Tests.** `TestPayloadLimitFitsAPathWithoutICMP` and `TestPayloadLimitFollowsAChangingPath`.
