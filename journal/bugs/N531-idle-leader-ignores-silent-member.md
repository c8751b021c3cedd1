# N531: an idle leader never rebuilt a silent member that returned empty

**Found by** seed 19210 of commit 7c2b969d. The shard kept four members until its next write.

**Cause.** A leader sends a silent server only pings, and an idle host without a failure detector sent no pings. A starting server tells its peers, which normally ends the silence.
This one had got the shard by a move, and had lost its disk, so it knew no peer.

**Fix.** A host pings once in a slow tick for as long as a partner is silent.

**Test.** `TestIdleLeaderRebuildsASilentMemberThatReturnsEmpty`.
