# N47: a closed log pipe killed the process, and so did SIGHUP

**Found by** the independent comparison with public failure reports, and by the independent code review.

**Symptom.** Three servers had standard error on a pipe. After its reader had exited, one update each killed them, and lookups got SERVFAIL.

**Cause.** The Go runtime ends a process that gets EPIPE on descriptor 1 or 2, unless SIGPIPE is caught or ignored (`os/signal`, "SIGPIPE").

**Fix.** `daemon.Run` ignores SIGPIPE, and `stripedns_log_dropped_lines_total` counts the lines whose write fails. Other commands keep the default,
so that `zone export | head` ends quietly. SIGHUP reloads the configuration.

**Cost.** None.

**Tests.** `TestProcessSurvivesClosedLogPipe`, in which the process dies of the signal without the fix, and `TestSIGHUPReloadsAndSIGTERMDrains`.
Both original scripts pass.
