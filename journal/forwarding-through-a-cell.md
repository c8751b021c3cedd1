# One forwarder for updates and API requests

**Problem.** A cell had two forwarders. That of RFC 2136 updates carried the arrival time, watched its servers and knew when an outcome was unknown. That of the API did none of this. It also had limits
of its own, 25 s and 8 MiB for a response, which it enforced after the core had made a change. Ten bugs came from that (N570 to N579).

**Choice.** `dns/forward` owns the links, and both kinds of request use them. An update may be copied, because the shards apply it once. An API request has no such key, so a `Session` probes the chosen
server, and sends the request once. The probe costs the round trip that the old ping did, and renews the reading of the server's clock.

## The response

| Option | Result |
| --- | --- |
| Keep 8 MiB, and give each route a fallback: no RRsets after a creation, smaller pages of the feed | Not built. Each new route would need its own rule, and one entry of the feed, with many records below long escaped names, can exceed 8 MiB by itself. |
| Raise the limit to the transport's 64 MiB | Not built. It moves the failure, and multiplies the memory. |
| Read the response in parts | Chosen. The core runs the unchanged handler against a pipe, so its deadlines and its rules for slow clients apply. |

The first part has up to 64 KiB, and later ones 512 KiB for 32 requests at once, and 64 KiB for the others. So 1,024 connections hold at most 78 MiB of parts. Each part costs a round trip: by calculation, an export
reaches 5 MiB/s at 100 ms, and one of 8 MiB, which was one message, takes 1.6 s more. Prefetching was not tried.

The 32 slots at each end are gone. They bounded the memory of the responses, and let a paused server or a few exports block every `PATCH`.

## The duration

Sending the cell's remaining time would have let a diff end early with its 424, but it would still differ from the same request to the core. Instead the cell waits as long as the server answers a probe,
and the core's deadlines count from the arrival in the cell. The first version passed the reproduction with a 424 after exactly 60 s: the transport gives that timeout to a call without a deadline.

## The choice of a server

Failing the probe of a server without a quorum was the obvious fix. It would have stopped rules through a cell whenever the core has no quorum, which is when they may be needed. So a missing quorum and a deviating clock
only rank a link below the others. The check is the quorum probe of `/readyz`, without its other conditions: a server that sheds lookups can still take updates.

## Releases

The new fields are optional, so no storage format gates them. A cell of f74660f3 sends no arrival and no part size, and the core then answers in one message. A core of f74660f3 ignores both.
The deadline therefore holds on the whole way only once both ends are upgraded. `TestForwardingWorksBetweenThisBuildAndTheRelease` runs both directions.
