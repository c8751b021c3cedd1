# N179: on slow disks, the return of a leadership failed and paused the shard

**Found by** the tracing of [N171](N171-late-first-message-of-a-transfer.md). With syncs of 300 ms, writes timed out after 4 s without any fault.

**Cause.** A leadership transfer has no pre-votes, and only pre-votes made the members wait for the syncs of an election. The candidate and its
voters therefore campaigned again after 300 ms, while their votes were still waiting for the disks. Raft also ends a transfer after a fixed
time, so the old leader could append an entry before the candidate had asked for votes. Several terms passed, and if another member won, the
next attempt followed 10 s later.

**Fix.** A member that has voted waits for four of its syncs before it campaigns or supports another candidate. The old leader proposes nothing for
two syncs more. The first version failed when only the candidate's disk was fast, so the candidate of a transfer now waits 2 s longer.

**Cost.** On slow disks, a failed election is repeated up to four syncs later, and at most 4 s later.

**Tests.** `TestLeadershipReturnsInOneTermOnSlowDisks`. The new wait also covers the scenarios of two older rules, so each of those has a scenario that fails without
that rule alone: `TestElectionBacksOffAfterFailedTerms` for the backoff, and `TestResignedLeaderWaitsForASlowElection` for `getElectionDelay`.
