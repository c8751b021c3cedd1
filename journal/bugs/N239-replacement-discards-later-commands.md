# N239: a replacement without the metadata group discarded later commands

**Found by** reading the second fix of [N60](N60-servers-gone.md), and reproduced on real processes.

**How it showed.** Three members of the metadata group were down, and `node replace --accept-data-loss` replaced one. The other two returned, and a zone was imported.
When the new server started, that zone got REFUSED, every command failed, and `shard recover` then dropped the zone for good.

**Cause.** The new server's catalog derives from a cached copy and has a higher version than the log. Every server installs it when the new one introduces itself.

**First fix.** Before its first start listened on any port, a server with such a version read the metadata group for 5 s, and exited if the log answered. A group that it could
not read counted as lost, which left N265, [N271](N271-rotation-hides-the-metadata-group.md) and [N273](N273-removed-replacement-passes-its-catalog-on.md).

**Fix.** The [fix of N265](N265-second-start-skips-the-check.md) replaces that check.

**Test.** `TestReplacementWithoutALogDiscardsNoLaterCommand` in `test/storage`.
