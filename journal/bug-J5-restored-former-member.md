# J5: a restored former member counted as a third failure

**Found by** the review of this journal, which had called the case undetectable. It was then reproduced on real processes.

**How it showed.** Servers 4 and 5 were down while server 6 replaced server 1, and an update was acknowledged. The machines 1, 2 and 3 were restored without
`--stale` to a time before the move, and the first five servers started together. They served the old value for good, in 3 of 3 attempts, and `status` was
healthy. Server 6 ran throughout with the update, so only two present members had failed.

**Cause.** All five members of the old membership answered each other, and none knew of the move. Server 6 could have told them, but they resumed within
milliseconds. It also sent its membership only when asked, and their catalogs [lacked its address](bug-N61-reinstalled-server-knows-no-peer.md).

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

**Cost.** A group of which three or more machines have rebooted together resumes 2 s later.

**Tests.** `TestPresentMemberHasTimeToReportAMove` and `TestRestoredMemberPassesOnAMove`. `TestKnownBugJ5RestoredMembershipResumes` shows what remains.
