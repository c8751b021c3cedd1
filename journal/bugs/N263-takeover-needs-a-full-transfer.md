# N263: an IXFR after `zone sign --key` gets the whole zone (open)

**Found by** the comparison of the documents with the promises. The steps of a migration say that the old primary continues from its serial by IXFR, and they include `zone sign --key`.
After that command, an IXFR from the old primary's serial gets the whole zone. The content is right. Release a6faf98 makes the same promise, and also sent Knot DNS the whole zone.

**Cause.** A takeover is a rebuild. It stores the zone under a new ID with new signatures and a new chain, and the history of a zone ID begins empty.
[dnssec.md](../dnssec.md) explains why the old chain is not kept.

**Failed attempt.** The takeover began the new history with one delta, which removed the old DNSSEC records and added the new ones, up to the 256 MiB that an IXFR can deliver.
Knot DNS and BIND followed small zones by IXFR. These figures are for NSEC3 and ECDSA, on 3 cores:

| Names | Full transfer | IXFR | History | Result |
| --- | --- | --- | --- | --- |
| 20,000 | 6.2 MB | 9.8 MB | 12 MiB | Both followed. Knot fell back to AXFR if its journal was too small. |
| 150,000 | 46 MB | 74 MB | 90 MiB | BIND took 14 s, against 6 s for the full transfer. |
| 400,000 | 124 MB | Not completed | 239 MiB | The front end took 13 s to read and decode the delta. Knot timed out after 5 s, and did not fall back to AXFR. |

The last case would leave a secondary at the old serial, which is worse than the bug. A lower limit would help only zones whose full transfer is smaller and faster than the delta.
RFC 1995, section 5, advises a full transfer in that case. The change was left out.

**Test.** `TestKnownBugN263TakeoverDiscardsTheHistory` is expected to fail.
