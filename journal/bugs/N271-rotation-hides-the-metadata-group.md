# N271: after a rotation of the datagram secret, a replacement discarded later commands

**Found by** the independent check of the fix of [N239](N239-replacement-discards-later-commands.md).

**How it showed.** The metadata group returned after `node replace --accept-data-loss`, accepted commands, and rotated the datagram secret. The new server then started, and those commands were lost.

**Cause.** Its check read the group with the old secret, and could not fetch the new one, because its own catalog had the higher version. It took the failure for the loss of the group.

**Fix and cost.** Those of [N265](N265-second-start-skips-the-check.md). The server has an ordinary catalog, so it also fetches the new secret.

**Test.** `TestReplacementWithAnOldDatagramSecretDiscardsNoLaterCommand` in `test/storage`.
