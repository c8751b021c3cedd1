# B-9: the memory guard missed a limit that several processes share

**How it showed.** Five servers in one cgroup with 40 MiB to spare took an import, and the kernel killed a server.

**Cause.** Each server compared the limit with its own resident size. It also measured only after a MiB of log entries, so an idle server
learned nothing of what other processes had used, and had the loads of a whole import in flight by then.

**Fix.** `base/memory` subtracts the usage of the whole cgroup, less its page cache, from its limit. It does so for every ancestor, in both versions of cgroups.
A leader measures before it evaluates a write if its last measurement is a second old. The library that read only the limit is gone.

**Cost.** A few reads of `/proc` and `/sys` a second while a server takes writes.

**Tests.** `TestOtherProcessesUseUpALimitOfVersion2`, `TestOtherProcessesUseUpALimitOfVersion1` and `TestFirstLoadFindsTheMemoryMeasured`.
