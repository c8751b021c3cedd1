# K7: `zone changes` omits an update that changes only the serial (open)

**Found by** a review of the known faults.

**How it showed.** An update that sets a new serial in the SOA record, and changes nothing else, has no entry in `zone changes`. One that also changes a timer has one.

**Cause.** By reading, `Change.removeSerialChange` in `changelog` drops the SOA records of a change if they differ only in the serial, also if an update has set it.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugK7UpdateOfOnlyTheSerialIsOmitted` in `internal/ops/changefeed` is expected to fail.
