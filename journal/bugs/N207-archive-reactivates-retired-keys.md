# N207: a later archive made retired keys active again

**Found by** the independent check of the attempt at [N196](N196-standby-keeps-outdated-ksk.md).

**How it showed.** A migrated cluster rolled its ZSK, and rolled to the zone's standby KSK. The restore of a later backup of the old cluster, whose keys had not changed, made the retired keys active and dropped the served ZSK.

**Cause.** That attempt took any difference between the KSKs for a rollover in the archive's cluster, if all served KSKs came from an earlier archive. A standby KSK does.

**Fix.** The attempt is reverted. Requiring a new KSK in the archive would still drop the served keys if both clusters have rolled.

**Cost.** None.

**Test.** `TestLaterArchiveDoesNotReactivateRetiredKeys`.
