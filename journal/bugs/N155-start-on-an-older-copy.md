# N155: a start on the directory from which a disk was copied retired that disk

**Found by** the independent check of the fixes of [N97](N97-unmounted-start-in-two-groups.md) and N144.

**How it showed.** Three servers had each copied `data_dir` to a new disk, and mounted that over it. After one start without the mounts, all three disks were stale.

**Cause.** The marker recorded the missing directory only if the present one had another incarnation. An older copy has the same one, with a lower counter.

**Fix.** It is recorded in that case too.

**Cost.** None.

**Test.** `TestStartOnAnOlderCopyOfTheDiskLosesNothing`.
