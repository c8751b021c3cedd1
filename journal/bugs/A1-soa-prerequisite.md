# A1: an SOA prerequisite passed after the zone had changed

**Found by** the review of format 2. The read-modify-write of RFC 2136, section 5.7, lost 32 of 50 acknowledged records beside a plain writer.

**Cause.** A serial named the content up to the end of the sequencer's round, so an update that was acknowledged after the serial had
become visible could join it.

**Fix.** The work on format 3 had fixed it, as [ambiguous-serials.md](../ambiguous-serials.md) describes: such a serial is followed by another,
and a prerequisite waits for that one. This was verified by reading, and with both original reproductions on real processes. The same cause
had a second consequence, which that fix left open: [N86](N86-update-after-promotion.md).

**Cost.** An occasional serial without changes.

**Tests.** `TestSOAPrerequisiteFailsAfterALaterUpdate` and `TestSOAPrerequisiteFailsAfterUpdatesThatCancelOut`.
