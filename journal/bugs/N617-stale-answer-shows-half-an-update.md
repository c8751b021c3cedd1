# N617: stale answers showed half of an update

**Found by** the tester who recorded histories.

**How it showed.** While updates pointed CNAME records to new targets, the core's servers lost their routes to the cell 0.4 s apart. 3 to 6 of 500 aliases then led to NXDOMAIN.

**Cause.** A stale read ignored invalidations. By reading, it could also mix groups that were revoked at different times, or a stale value with a current one from the core or a relay.

**Fix.** A stale read obeys invalidations, and names a [snapshot](../stale-snapshots.md) of the whole cell. A relay passes on only a value of that snapshot, and a lookup fails if the values that it uses are of different ones.

**Cost.** A name with an update in progress at the start of the outage gets SERVFAIL. So does an answer that needs a group which was revoked before the others were cut off.

**Test.** `TestSnapshotHoldsOnlyTheKeysThatHaveNotChanged`, `TestStaleReadIsMarkedAndObeysInvalidations`, `TestRelayPassesOnlyAValueOfTheRequestedSnapshot`, `TestStaleAnswerUsesOneSnapshot` and
`TestRevocationOfAnotherGroupStartsANewSnapshot`. The second replaces `TestStaleReadIgnoresInvalidationsAndIsMarked`, which asserted the bug.
