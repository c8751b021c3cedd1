# C5: a secondary zone expired or stopped following while its primary answered

**Found by** the comparison with BIND, Knot and NSD against a mock primary.

**Symptom.** The zone stayed at its serial if the primary failed or refused IXFR, sent an empty message, or had a record that the cluster refuses as input. It
expired if the primary answered every IXFR with the whole zone.

**Cause.** Only a few kinds of failure led to AXFR, and a transfer had to pass the rules for new input.

**Fix.** Any incremental transfer that delivers no change falls back to a full one if the primary's serial is newer. A whole zone with the present serial is a
successful refresh, and a secondary zone stores whatever is well formed. N105 and N116 were two remaining cases.

**Cost.** A failed IXFR costs an SOA query, and possibly a full transfer.

**Test.** `TestClusterFollowsDeviatingPrimaries`. Every subtest fails with the binary of a6faf98.
