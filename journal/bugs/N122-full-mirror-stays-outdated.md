# N122: mirrors stayed outdated once their stripe had been at its size limit

**Found by** the independent check of the core. Updates filled an apex with a wildcard to exactly `zone.MaxStripeSize`. Later updates got
NOERROR, but during an outage of the apex's group the mirrors answered with the old wildcard.

**Cause.** Two mistakes. A mirror is one byte larger than its primary, so the leader took it for malformed and did not lock it. And
`plan.findFailure` ignored the results of the mirrors, so the transaction committed without them.

**Fix.** The limit of a lock includes the mirror's header, and a transaction fails if any of its keys could not be locked.

**Cost.** None.

**Tests.** `TestMirrorsFollowAStripeAtItsSizeLimit` and `TestUpdateFailsIfAMirrorCannotBeLocked`.
