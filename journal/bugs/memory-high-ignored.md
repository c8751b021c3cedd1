# memory-high: the memory guard ignored the cgroup's `memory.high`

**Found by** a reviewer, by reading.

**How it showed.** With the files of a cgroup that has only `memory.high`, as systemd's `MemoryHigh=` makes, the guard returned the machine's free memory. It was not shown on a throttled process.

**Cause.** Only `memory.max` was read. Above `memory.high` the kernel ends no process, but throttles its allocations, and the server's memory cannot be reclaimed.

**Fix.** The lower of both limits counts, in every ancestor.

**Cost.** One more file read for each ancestor and measurement. A server near `memory.high` now refuses imports and updates.

**Test.** `TestThrottlingLimitOfVersion2Counts`.
