# N730: `zone delete` fails with three full disks and one dead server

**Found by** a tester of the fixes for full disks.

**How it showed.** Two of five disks filled under updates, a third afterwards, and a fourth server was killed. In 5 of 6 runs the command failed with "read the metadata group: context deadline exceeded".

**Cause.** A full member drops entries, and the leader truncates its log. After the death, the quorum needs that member. Since [N630](N630-full-disks-block-zone-deletion.md) a needed member takes appends, but a catch-up
(`internal/kv/shard/catchup.go`) ignores `isNeeded` and still waits for space.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN730CleanupFailsWhileANeededFullMemberLacksACatchUp` is expected to fail. It passes if a catch-up ignores the full disk.
