# N10: `node confirm` discarded an update that an intact disk held

**Found by** the independent check of the storage core.

**How it showed.** The power failed just after an update, which was on three disks. One of them lost its last sync, and a second server did
not return. After `node confirm --all`, the damaged member and the two standbys elected a leader without the update, in 5 of 5 attempts.

**Cause.** A confirmation ended the restore check, and dropped the answers that the check had collected. The operator can vouch that no machine
was restored, but cannot see a lost sync.

**Fix.** A confirmation only waives the members that do not answer during the next 2 s. The others give the term and the vote floor, as they do when
all answer. The command returns after that time. A later confirmation waives a member that has stopped answering since.

**Options that failed.** Using the answers at hand, without a wait, has two faults. A confirmation just after the start finds no answers, and an
answer from a server that has died since sets a floor that nobody can reach.

**Cost.** `node confirm` takes 2 s longer. A running member with the longest log must be confirmed too, or be restarted with `--stale` if it
was restored. One of 1,000 seeds met that case, so the simulator's operator now does that restart.

**Tests.** `TestConfirmationKeepsTheEntriesOfAnsweringMembers` and `TestConfirmationWaivesAMemberThatNoLongerAnswers`.
