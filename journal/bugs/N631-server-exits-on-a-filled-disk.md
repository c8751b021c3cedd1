# N631: a server exited when another program filled its disk

**Found by** a tester of outages.

**How it showed.** `fallocate` took all free space, and the server exited with "pebble: fatal commit error" after about 100 updates.

**Cause.** The levels of pressure follow a measurement every 5 s or 1 MiB. Pebble cannot continue after a failed write of its log or manifest.

**Fix.** The file system below Pebble repeats a write or a file creation that fails with `ENOSPC` or `EDQUOT`, from the first unwritten byte, and raises the pressure to 4 at once. The server then behaves as with a stalled disk.
A compaction fails instead, because its own output may be what fills the disk, and the next one waits for 5 s. A stop ends the wait.

**Not chosen.** A reserve file helps once: a program that keeps writing takes the freed space too.

**Cost.** None with free space. A server still cannot start on a disk without any. It still exits if the sync itself reports the lack of space, as on NFS, because the kernel may have discarded the data.

**Tests.** `TestWritesWaitForSpace`, `TestStopEndsTheWaitForSpace`, `TestCompactionThatDoesNotFitIsAbandoned` and `TestServerSurvivesADiskThatAnotherProgramFills`. The script `disk_filled_by_other_program.py` passes.
