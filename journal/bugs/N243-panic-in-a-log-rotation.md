# N243: a disk error in a log rotation ended the process with a panic

**Found by** the independent check of the storage core, which saw it once.

**How it showed.** The process ended with a panic and `fatal error: sync: unlock of unlocked mutex`, which hid the disk error. Nothing was lost.

**Cause.** Pebble panics if it cannot close its log or create the next. Commits recovered from that, but the release of idle write buffers and a compaction also rotate the log.
Their panic cannot be recovered, because Pebble's deferred unlock then fails.

**Fix.** The file system wrapper reports these errors itself and does not return, as for any other failed write. A failure that is reported while the server stops now ends
the stop too, which could otherwise have waited for the blocked call.

**Cost.** None.

**Test.** `TestFailedLogRotationReportsTheFailure`.
