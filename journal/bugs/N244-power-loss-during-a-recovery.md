# N244: after a power loss, an interrupted `shard recover` could not be repeated

**Found by** a new simulator test, which interrupts the recovery after each of its calls. It remained of [N57](N57-interrupted-recovery.md).

**How it showed.** The command had restarted three or four members when they lost power. Each repetition failed with "3 or more disks look intact, but the shard does not serve".
Only `node confirm` helped.

**Cause.** The [restore check](../restore-check.md) of the rebooted members awaited the frozen ones, which have no Raft ID and so never count.

**Fix.** If a member awaits only replicas that were frozen before its restart, the command confirms the members for that one shard, and then lets the frozen ones rebuild.
A second recovery would have lost the updates since the first. Counting a frozen replica as a witness would also have counted one that was frozen after the loss of its disk, without any operator.

**Cost.** The repeated command takes 2 s for each waiting member. Those members must run this build.

**Limit.** A power loss of the group during that rebuild needs `node confirm`, like one during the rebuild of any lost disk ([J12](J12-wait-after-a-power-loss.md)).

**Tests.** `TestInterruptedRecoveryFinishes`, in which 29 of 120 seeds failed, and `TestRepeatedRecoveryEndsTheWaitForFrozenMembers` in `test/storage`.
