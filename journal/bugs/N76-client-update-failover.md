# N76: a Go client that only sent updates never avoided a failed front end across sites

**Found by** the independent check of clients.

**Symptom.** At a round trip of 80 ms, 17% of the updates still went to a front end that had been paused for 15 s.

**Cause.** Only lookups fed the estimate by which an update or a probe counts as late. Every healthy front end reached the highest penalty, and tied with the failed one.

**Fix.** Updates with a definite result have an estimator of their own, which also times their probes. One that is in time lowers its front end's penalty.

**Cost.** None.

**Test.** `TestSlowUpdatesAvoidAFailedServer`, in virtual time.
