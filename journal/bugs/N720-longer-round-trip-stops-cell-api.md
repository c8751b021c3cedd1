# N720: a longer round trip to the core stopped the API of a cell

**Found by** a tester of the [new forwarder](../forwarding-through-a-cell.md), which had introduced it. No release has it.

**How it showed.** The round trip between a cell and the core rose from 20 ms to 300 ms. Every forwarded API request then got 503, although the cell was ready and had five links.

**Cause.** A link kept its shortest round trip for life, and fell silent whenever a probe took 100 ms more than twice that. It failed, and so measured anew, only at 1 s more. In between, each attempt to open a
session started a probe, and gave up when that probe made the link silent.

**Fix.** The round trip of a link is the shorter of its last two probes. A single pause still does not raise it.

**Cost.** After two slow probes in a row, a link detects a paused server later, until its next fast probe. The first request after a rise waits for those two probes: in virtual time 1.3 s at 300 ms, and 1.8 s at 400 ms.

**Test.** `TestSessionsOpenAfterTheRoundTripRises` and `TestOneSlowProbeDoesNotRaiseTheRoundTrip`.
