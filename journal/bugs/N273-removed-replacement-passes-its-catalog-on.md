# N273: a replacement whose ID was removed passed its catalog on

**Found by** the independent check of the fix of [N239](N239-replacement-discards-later-commands.md).

**How it showed.** A server from `node replace --accept-data-loss` started after the metadata group had returned, and `node remove` had retired its ID. A server that had missed that ID
adopted its catalog, which lacked the later commands.

**Cause.** The other servers rejected its certificate, and its check took that for the loss of the group.

**Fix and cost.** Those of [N265](N265-second-start-skips-the-check.md).

**Test.** `TestReplacementWithARemovedIDDiscardsNoLaterCommand` in `test/storage`.
