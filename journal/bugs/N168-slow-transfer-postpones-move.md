# N168: a slow transfer kept the follower on a cut-off server

**Found by** a developer, from an untried lead of the independent checks. The fixes of N115 and N137 had caused it.

**How it showed.** One primary sent a record a second for 130 s. The follower's server lost its path to the primary of another zone, which expired after its 100 s
although four servers could reach that primary.

**Cause.** A move waited for the transfers in progress, and only each message of a transfer has a timeout.

**Fix.** The service moves at once. The old member finishes its transfers and starts no other. It lists their zones in its state, and the new member leaves those alone until then.

**Rejected.** A time limit for the wait, or a minimum rate: one dead primary would then abort every longer or slower transfer again, as in N115.

**Cost.** The members of the metadata group exchange the names of the zones in transfer, at most 8 for each primary. They learn them up to a second late, so
a transfer that begins during a move can run twice. Only one of the two commits.

**Tests.** `TestWorkDoesNotPostponeAMove`, `TestMovesNeitherAbortNorRepeatWork`, `TestIncrementalTransferOutlastsAMove` and `TestZoneIsLeftToTheServerThatTransfersIt`.
