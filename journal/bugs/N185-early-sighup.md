# N185: SIGHUP ended a process that was starting

**Found by** the independent check of the operator's tools, as a lead.

**How it showed.** A reload within about 100 ms of a start, on busy cores, ended the process.

**Cause.** The handler was installed only after the configuration, the credentials, the signing secret and the genesis file had been read and checked.

**Fix.** `server` and `gateway` install it before they read any file. A signal from that time causes a reload once the process runs.

**Limit.** A signal during the initialization of the Go runtime and the packages still ends the process. That took 10 to 20 ms on a busy machine, and no program can cover all of the time after its `exec`.
The systemd units restart the process.

**Cost.** None.

**Test.** `TestSIGHUPDuringTheStartDoesNotKill`.
