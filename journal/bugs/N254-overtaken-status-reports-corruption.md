# N254: `zone status` and `zone changes` still reported a malformed stripe

**Found by** the independent check of the fix for N234.

**How it showed.** A rebuild, an import or a deletion overtook the command, which failed with "has no valid SOA record: malformed stripe". Nothing was lost.

**Cause.** That of N234: the servers had purged the apex of the old zone ID. That fix covered only rebuilds, exports and transfers.

**Fix.** The commands that start from a served zone's entry pass their error through the same check.

**Cost.** One read of the catalog, only after that error.

**Test.** The case "status" of `TestPurgedApexOfAReplacedZoneIsNoCorruption`.
