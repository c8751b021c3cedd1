# N160: an abandoned move blocked the evacuations of its shards

**Found by** the independent check of the fix of [N50](N50-move-to-a-full-disk.md), which had caused it.

**How it showed.** A receiver ran short of space and gave four moves up. Three other members then failed 10 s apart, and those four shards lost their quorum.

**Cause.** The receiver stayed their learner for a minute. A leader started no evacuation beside a learner whose server answered pings.

**Fix.** It also starts one if the learner has answered no heartbeat for 3 s, after which a new learner already displaced it.

**Cost.** None.

**Test.** `TestAbandonedMoveDelaysNoEvacuation`.
