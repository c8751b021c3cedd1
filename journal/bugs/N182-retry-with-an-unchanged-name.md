# N182: a retry applied twice if its `if_version` was on a name that it left unchanged

**Found by** the attempt to fix the rest of [N18](N18-true-condition-fails.md), and reproduced on real processes at the apex. A `PATCH` set one name to its present
records on the condition of its version, and changed a second name. Its retry passed the condition, and overwrote a later change of the second name.

**Cause.** Only storing a key plainly after its lock raised the version of an unchanged stripe. A retry that arrived before that release, as after the crash of a front end,
took over the lock with the old version. At the apex, a condition ignores every rise while the last change of the stripe is that of the serial.

**Fix.** The release of a committed exclusive lock raises the version also within a lock. An update that the front end evaluates locks such a stripe exclusively, and
clears the apex's note that only its serial has changed. It does both only if it changes the zone, so that an update without a change raises no serial.

**Cost.** An update of several stripes with a condition on the apex is evaluated by the front end, which takes a round of reads.

**Tests.** `TestRetryIsNotAppliedIfItsConditionIsOnAnUnchangedName` and `TestRetryIsNotAppliedIfItsConditionIsOnAnUnchangedApex`.
