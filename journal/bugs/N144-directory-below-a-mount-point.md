# N144: the directory below a mount point made the intact disk stale

**Found by** the independent check of the fix of [N97](N97-unmounted-start-in-two-groups.md), which had caused it.

**How it showed.** Three servers had each rebuilt on a new disk that was mounted over their first directory. After one start without the mounts, all
three retired their disks, and every shard was unavailable.

**Cause.** The first directory was accepted as the displaced one. The marker was then written for it at once, without the disk that was really current.

**Fix.** Whenever a start finds another directory than the marker names, that one becomes the displaced directory, however the start then proceeds.

**Cost.** None.

**Test.** `TestStartOnTheDirectoryBelowAMountPointLosesNothing`.
