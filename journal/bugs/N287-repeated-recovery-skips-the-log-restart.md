# N287: a repeated recovery did not restart the catalog log

**Found by** interrupting `shard recover --gone` and then killing every process, as a check of the fix of [N265](N265-second-start-skips-the-check.md).

**How it showed.** In 2 of 30 runs, commands still failed with "the metadata group has lost part of its log" after the repeated command. The one whose result was recorded had exited with 0.

**Cause.** A forced interleaving gives the same result: the first run has restarted three members of shard 0, which then reboot and wait for the frozen two. The second run looked for the marker
of the first while the group had no quorum, and ended that wait only afterwards.

**Fix.** It looks again after it has ended the wait.

**Cost.** None.

**Test.** `TestRepeatedRecoveryRestartsTheLogAfterTheWaitForFrozenMembers` in `test/storage`.
