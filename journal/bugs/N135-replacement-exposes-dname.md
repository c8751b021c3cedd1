# N135: replacing the NS records beside a hidden DNAME record deleted the delegation

**Found by** the independent check of the fix of N116, which caused it.

**Symptom.** In a promoted zone, such an update got NOERROR. The NS records were gone, and the DNAME record took effect.

**Cause.** The deletion applied, and each addition was then ignored as a conflict with the DNAME record.

**Fix.** At a name that had both types before the update, they do not conflict.

**Cost.** None.

**Test.** `TestNameServersBesideAHiddenDNAMECanBeReplaced`.
