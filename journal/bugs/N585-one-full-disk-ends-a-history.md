# N585: one full disk of five ended a zone's history

**Found by** a tester of the write path and signed zones.

**How it showed.** One server had 3.5 MiB free. Ten updates of 10 kB got NOERROR, and `zone changes --from 1` then failed for good.

**Cause.** A leader whose own disk was full answered `DiskFull` for its whole group until the next heartbeat moved the leadership. The sequencer took one such answer for a cluster
without space, and dropped the round.

**Fix.** `DiskFull` now follows only the group's level. A full leader drops a write that the group has room for. That write ends the quiescent period, so the next tick transfers the leadership,
and the sender resends to the successor. The sequencer no longer drops a round after one refusal either; see [the design](../history-under-pressure.md).

**Not chosen.** `NotLeader` without a successor makes the client wait for the same timer. `Busy` would give the client SERVFAIL for a write that the group can take.

**Cost.** The first write to each idle shard of a full leader waits for a transfer and a resend. If no transfer is possible, it times out instead of being refused.

**Tests.** `TestFullLeaderLeavesAWriteToItsSuccessor`. The script `one_full_disk_drops_history.py` passes.
