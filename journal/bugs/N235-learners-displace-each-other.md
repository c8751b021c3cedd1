# N235: two learners displaced each other indefinitely

**Found by** reading the fix of [N187](N187-slow-move-blocks-evacuation.md), and reproduced in the simulator.

**How it showed.** A server on an empty disk reached only two sources, and a healthy member of the same shard was to move. The move never finished.
With two learners on links of 15 kB/s, neither finished.

**Cause.** A learner that answered no heartbeat for 3 s made room for any other, and then displaced that one in turn. On a slow link the heartbeats wait behind the
pages, so a learner that made progress also seemed silent.

**Fix.** A learner that receives pages says so without being asked, and that counts as an answer. The 3 s double with each removal of a server.
A server that was removed as silent displaces a move again only after it has fetched a page from three members.

**Cost.** A server that fails repeatedly as a learner can delay a waiting move by up to a minute. A faster rebuild still displaces it ([N223](N223-slow-move-blocks-rebuild-of-its-source.md)).

**Tests.** `TestLearnerWithoutSourcesStarvesNoMove`, `TestSlowReceiverAndMoveDoNotDisplaceEachOther` and `TestLearnersWithLateHeartbeatsFinish` fail without the fix.
