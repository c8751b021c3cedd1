# N234: a command that another rebuild overtook reported a malformed stripe

**Found by** a check of overlapping `zone rebuild` commands, as a lead. Loops of `zone rebuild` and `zone sign` on five servers reproduced it in 16 of 59 `zone sign` commands.

**How it showed.** The command failed with "apex stripe of example. has no valid SOA record: malformed stripe". The zone was intact, and nothing was lost.

**Cause.** A rebuild that follows the updates does not freeze the zone, so another command can replace it. The servers then purge the stripes of the old zone ID,
and the first command read an empty apex. An export of one serial and a zone transfer read the apex in the same way.

**Fix.** After that error, those three read the catalog. If the ID is dead, they report that the zone was replaced or deleted meanwhile. A served zone without an apex is still reported as malformed.

**Cost.** One read of the catalog, only after that error.

**Test.** `TestPurgedApexOfAReplacedZoneIsNoCorruption` removes the apex before each read of it in turn.
