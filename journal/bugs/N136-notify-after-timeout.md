# N136: for 30 s after a primary's timeout, its NOTIFY was lost

**Found by** the independent check of the fix of N75, which caused it.

**Symptom.** The first primary had timed out once. Its NOTIFY started a refresh that asked only the fallback, and the zone stayed outdated until REFRESH.

**Cause.** A primary that has timed out is asked last, and for 30 s not even for its serial. The refresh does not know who sent the NOTIFY.

**Fix.** If no other primary has a new serial after a NOTIFY, the silent one is asked too. If one has, the refresh is repeated after those 30 s.

**Cost.** A NOTIFY without a new serial takes up to 1 s for each primary that is still silent.

**Test.** `TestNotifyReachesAPrimaryThatHasTimedOut`.
