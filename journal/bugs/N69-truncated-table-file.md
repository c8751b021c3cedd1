# N69: a truncated table file stopped a running server

**Found by** the independent check of the storage core.

**How it showed.** After its table files were truncated, a server exited with "storage: EOF" at the next scrub or rebuild.

**Cause.** Pebble checks the size of a table file only when it opens it. A later read beyond the end returns a plain EOF, which counted as a failed disk.

**Fix.** A short read in a scan or a compaction counts as corruption, so the server [rewrites its database](N17-corrupt-block-discards-the-disk.md).
That includes the reads of an export, which run outside the storage loop.

**Cost.** None.

**Test.** `TestDamagedDatabaseIsRewrittenFromMemory`, with a truncated file.
