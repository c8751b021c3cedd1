# N54: queries for a failed group displaced a third of a healthy group's

**Found by** the independent check of a front end under stress.

**Symptom.** With three servers of one group killed and 25,000 queries a second for its names, 34% of the other group's lookups were shed at the same gateway.

**Cause.** The window of reads applies to a shard, but a group fails, and it had 60 shards. Each of their reads waited its whole second, and together they filled the read loop.

**Fix.** Once a quarter of the loop's lookups are in use, a read fails at once if three members of its group have ignored requests for 400 ms. The first version had no
exception, so a load that kept the loop above that quarter would never have asked the group again. One read for each shard now passes.

**Cost.** Under that load, a lookup no longer waits up to a second for a quorum to return.

**Test.** `TestFailedGroupDisplacesNoLookupOfAnother`, in virtual time. Without the fix, 8,784 of about 37,500 lookups of the healthy group fail.
