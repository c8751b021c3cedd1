# J5: a restored former member counted as a third failure

**Found by** the review of this journal, which had called the case undetectable. It was then reproduced on real processes.

**How it showed.** Servers 4 and 5 were down while server 6 replaced server 1, and an update was acknowledged. The machines 1, 2 and 3 were restored without
`--stale` to a time before the move, and the first five servers started together. They served the old value for good, in 3 of 3 attempts, and `status` was
healthy. Server 6 ran throughout with the update, so only two present members had failed.

**Cause.** All five members of the old membership answered each other, and none knew of the move. Server 6 could have told them, but they resumed within
milliseconds. It also sent its membership only when asked, and their catalogs [lacked its address](N61-reinstalled-server-knows-no-peer.md).

**Fix.** A member that has seen a move and finds no leader announces its membership every second. A waiting member passes that on in its answers.
Where at least three members may be restored, complete answers count only after 2 s, except at a cluster's first start. The same steps then lost nothing in 3 of 3 attempts.

**What cannot be fixed.** If no later member reaches the five within those 2 s, they still resume. With server 6 cut off for 10 s, they served the old value in 3 of 3
attempts, and its return did not repair every shard. They then see exactly what they see after a power loss without any move, after which they must resume by themselves. In that
experiment three present members have failed. But after further moves the present members can all be healthy, and have no reason to contact the five.

| Option | Result |
| --- | --- |
| End a move only when 3 of the 4 remaining members know of it | It covers one move but not two, and stops a drain while two members are down. |
| Wait for every server of the failure domain | The restored catalog does not list the new server, and one dead spare would stop a large fleet after a power loss. |
| Require `node confirm` after every power loss | The operator who forgets `--stale` confirms too, and every power loss would need one. |

**Attempt.** The third proof was refused whenever three or more members may be restored, which is the last row. `TestKnownBugJ5RestoredMembershipResumes` then passed, but no cluster resumed after a power loss:
`TestClusterResumesAfterAPowerLoss` and three other scenarios never got a leader. The change was discarded.

**No other protocol avoids it.** A move must end while two members are down, or two failed members could never be replaced. The move and every later update are then known only to the three others and to servers outside the old
membership. Restore those three, and the five disks are exactly those after a power loss before the move. Only a server outside can tell, and the five cannot wait for one: they may know of none, or it may be down for good. A group must therefore
either resume in both histories or in neither. Once the five have acknowledged an update, the two memberships cannot be merged either, because each has updates that the other lacks.

**Cost.** A group of which three or more machines have rebooted together resumes 2 s later.

**Tests.** `TestPresentMemberHasTimeToReportAMove` and `TestRestoredMemberPassesOnAMove`. `TestKnownBugJ5RestoredMembershipResumes` shows what remains.
