# N566: servers of the core that send many fills are evacuated as failed

**Found by** a tester of the recovery at full size, by inference. The core moved 59 members away from eight running servers, and 7.5% of the names then lacked a quorum.

**Cause.** Pings wait behind the pages of fills, and an answer after 1 s does not count. One slow member is tolerated for 30 s, but two are replaced at once. No source bounds the pages that it has queued.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN566SourcesOfFillsAreEvacuated` is expected to fail. It models the queue of two slow links in the simulator. The queue of the storage loop, which the report suspects at full size, has no test.
