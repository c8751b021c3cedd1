# N48: a blocked log at one server stopped the renewal of signatures

**Found by** the independent comparison with public failure reports.

**Symptom.** Nobody read the standard error of the metadata group's leader. Once the pipe was full, a gateway served an expired signature.

**Cause.** `logBuffer` wrote under its mutex without a timeout, so that no line was dropped. The key maintainer logs while it holds a zone's
reservation, and the storage loop logs too. Raft continued, so no other server took over.

**Fix.** The write runs in its own goroutine, and its caller waits for at most 250 ms, once. Until that write returns, lines collect in a backlog of
16 MiB and nobody waits. Further lines are dropped and counted. A queue without any wait was rejected, because a process that crashes would lose
the line that names the cause.

**Cost.** One goroutine and timer for each write, which is at most one for each 100 ms or 64 KiB of update lines. A log that stays blocked loses
lines, where it used to stop the server.

**Test.** `TestBlockedLogDelaysItsWritersOnlyOnce`, in virtual time; the earlier buffer blocks for good in its first write. The original script passes.
