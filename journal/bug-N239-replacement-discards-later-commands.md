# N239: a replacement without the metadata group discarded later commands

**Found by** reading the second fix of [N60](bug-N60-servers-gone.md), and reproduced on real processes.

**How it showed.** Three members of the metadata group were down, and `node replace --accept-data-loss` replaced one. The other two returned, and a zone was imported.
When the new server started, that zone got REFUSED, every command failed, and `shard recover` then dropped the zone for good.

**Cause.** The new server's catalog derives from a cached copy and has a higher version than the log. Every server installs it when the new one introduces itself.

**Fix.** Before its first start listens on any port, a server with such a version reads the metadata group. If the log answers, is behind it and has not been recovered, the server exits
and asks for a new `node replace`. That command now replaces the unused entry in `cluster.json`.

**Cost.** While the metadata group is lost, the first start of a replacement takes 5 s longer. The next replacement waits 15 s for it instead of 10 s.

**Limit.** A group that the new server cannot reach within those 5 s counts as lost, as the operator has declared.

**Test.** `TestReplacementWithoutALogDiscardsNoLaterCommand` in `test/storage`.
