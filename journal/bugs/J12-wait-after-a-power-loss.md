# J12: after a power loss that one server does not survive, four intact ones wait

**Found by** the review of this journal, and reproduced by the independent check of suspected faults. It is not fixed.

**How it shows.** All five servers lose power, and four return. Their shards answer SERVFAIL until the fifth returns or an operator runs `node confirm`.
A fifth server that is still rebuilding a lost disk counts as absent.

**Cause.** The [restore check](../restore-check.md) needs the answers of all four other members, or a commit without the waiting one.

**Why the wait cannot end by itself.** Take a second history. A, B and the absent E acknowledge an update that C and D miss. A and B are restored from a
snapshot of the moment before, all five lose power, and E is slow to return. The four disks then equal those after a plain power loss before that update. If the four resume in one
history, they do in the other, and lose an update that the intact E holds.

| Evidence against a restore | Why it is not used |
| --- | --- |
| A timeout | E can be slower than any. |
| Assuming that at most one of the four is restored | It would allow the four to resume, as a confirmation now does. But it gives up two restored machines beside a server that is only late, which `TestTwoRestoredMachinesWaitForTheThirdMember` requires. |
| The generation counter of a virtual machine | It tells a resumed memory image. Writing an old image to the disk of a stopped machine need not change it, and physical machines have none. |
| A monotonic counter in a TPM | It would have to rise with each sync, which is too slow and wears it out. A virtual TPM is restored with its machine. |
| A setting for machines that are never restored | It is the operator's confirmation, given in advance and for good. |

Only the second row needs no hardware or operator, and it is a weaker promise. [N10](N10-confirmation-after-lost-sync.md) made the confirmation itself safe against one restored or damaged disk.

**No other protocol avoids it.** The argument uses only that A, B and E acknowledge updates while C and D are down, which promises 1 and 4 require. The update is then on no other disk, so whatever C and D store,
and whatever A and B stored before it, is equal in both histories. A lease does not help, because C and D can lose power longer before the others than any lease lasts. Serving only lookups does not help either, because they would return the old value.

**Attempt.** The check was changed to accept the answers of three other members. `TestTwoRestoredMachinesWaitForTheThirdMember` then recorded a history that is not linearizable, and 2 of the simulator's first
1,000 seeds violated durability. The change was discarded.

**Tests.** `TestOperatorConfirmsRebootedServers` shows the wait and its end.
