# N183: each move of the follower aborted a transfer from the fallback

**Found by** the independent check of the operator's tools. The fix of N157 had caused it.

**How it showed.** A zone's first primary hung, and another zone's dead primary kept moving the follower. A transfer of 20 s from the fallback was unfinished after 200 s.

**Cause.** A move spared only the request to one primary. Each new follower then waited 30 s for the first primary again.

**Fix.** A zone stays on its server from its first slot to the end of the refresh. It is given up only if it must wait for a further slot, which would repeat N157.

**Cost.** A server that is cut off from all primaries of a zone keeps that zone for one timeout of each.

**Test.** `TestRefreshReachesItsFallbackAfterAMove`.
