# N146: `--stale` applied again after a rewrite from memory

**Found by** the independent check of the fix of [N17](N17-corrupt-block-discards-the-disk.md).

**How it showed.** Two servers had been started with `--stale` and had rebuilt. When their table files were truncated later, they rewrote their databases and then
retired them, beside a third server with an empty disk.

**Cause.** Every opening of the database within one process got the flag.

**Fix.** Only the openings up to the first successful one do.

**Cost.** None.

**Test.** `TestStaleFlagDoesNotApplyToARewrittenDatabase`.
