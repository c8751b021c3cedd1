# N563: a member that lacked a minute of updates needed both a whole fill and a backlog

A tester of the recovery found it in the [run at full size](../return-at-full-size.md), where 216 servers discarded all their shards after a pause of 90 s.

**Cause.** The member cleared its table when it had left the buffer. The order to fill had also waited in its socket since that moment, so its base was old, and the stream then sent everything since.

**Fix.** A silent member is probed with empty invalidations, and gets the order once it answers. It then makes a [partial fill](../recovery-of-cells.md#partial-fills) from its own group.

**Cost.** The fill starts one round trip later, and the deletions take two more.

**Tests.** `TestPausedMemberIsNotStreamedWhatItFills` and `TestReturningMembersFillOnlyWhatTheyHaveMissed`.
