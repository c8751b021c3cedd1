# The freeze at the end of a rebuild

On a slow machine the last step of a rebuild outlasted the 5 s of an update, and the tests had been loosened to accept that.

| Option | Result |
| --- | --- |
| Cancel the step at a deadline | A cancelled write can still apply later, so the whole copy would be lost. Not built. |
| A timer in the command ends the freeze | It does not run if the command is paused. Not built. |
| An update that has waited 2 s ends the freeze | Chosen. The catalog then rejects the commit, and the command catches up and freezes again. |

## Slow disks

With syncs of 80 ms, a round of writes takes 165 ms, and `TestRebuildKeepsConcurrentUpdates` failed 4 of 4 runs. Updates waited about 2 s for each switch,
and then queued for one page of the new chain until they were shed.

| Cause | Cost in the traces | Change |
| --- | --- | --- |
| The last step waited for a serial. | 690 to 840 ms | It reads the journals once the committed transactions are released. |
| The last changes and the SOA record were written separately. | 160 ms | They share a round. |
| Waiting front ends published the change themselves after 200 ms, and ended after its author. | 300 ms | They wait a second. |
| The proposal compacted the catalog's log. | About 330 ms, inferred from the duration of some commits | The next command compacts it. |
| An update kept its keys of the old zone until it had ended in the new one. | 1 s for those behind it | It releases them. |
| The faster command froze the zone again before the updates of the last freeze had ended. | A second wait | A busy zone is frozen no earlier than 3 s after the start. |

The copy takes the next serial, so the sequencer must not raise the old zone's serial during the step. A gap in the serials would avoid that rule, but a
paused command could exceed any gap. The controller ends the freeze of a crashed command after 5 s.

| Build, with one to three clusters on each core | Failed runs |
| --- | --- |
| Before | 4 of 4 |
| The first two changes | 4 of 7 |
| The first three, and contended transactions that take two rounds each | 3 of 12 |
| All | 0 of 15 |

With five clusters and other tests on one core, 4 of 5 runs still failed. The step and the commit then took over 3 s. Ending the freeze by the age of
an update, instead of its wait, might save those. It was not built, because a zone whose updates always queue could then never be signed.
