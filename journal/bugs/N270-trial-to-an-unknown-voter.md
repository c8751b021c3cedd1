# N270: a trial request was addressed to server 0

**Found by** the simulator, in 1 of 100,000 seeds, after the fix of N223 had added trials. The simulated network panicked. A real server drops a message for an unknown server.

**Cause.** `startNextTrial` addressed every slot of a joining replica's membership, also one that names no server.

**Fix.** It skips such a slot.

**Cost.** None.

**Test.** `TestTrialIsSentOnlyToKnownVoters` replays the seed, so a change of the simulator's schedule can make it miss the case.
