# N157: refreshes that waited for a slot kept the follower on a cut-off server

**Found by** the independent check of the fix of N137, which caused it.

**Symptom.** The follower's server could not reach the primary of 96 zones. The move took about 5 s for each 8 zones, and all of them expired.

**Cause.** A refresh counted as work in progress before it had one of its primary's 8 slots, and each then took a timeout.

**Fix.** Only a refresh that has a slot counts. That bounds the delay by one attempt, so the exception for zones that had failed before is gone.

**Cost.** None.

**Test.** `TestRefreshThatWaitsForASlotPostponesNoMove`, in virtual time.
