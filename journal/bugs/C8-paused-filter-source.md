# C8: a flooded front end dropped existing names while the source of its name filter was paused

**Found by** the independent review of the release.

**How it showed.** For 60 s, 33% to 46% of the queries for existing names were dropped.

**Cause.** The fetch of a filter had only one long timeout, because building a filter can take long. A paused member held the fetch for all of it.

**Fix.** A fetch polls its member, and ends once a poll fails (`cancelIfSilent`). The follower then changes to another member.

**Cost.** Those polls, during a fetch.

**Tests.** `TestFollowerLeavesAMemberThatPausesDuringAFetch`, which fails without the polls.
