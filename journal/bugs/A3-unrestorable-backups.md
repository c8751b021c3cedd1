# A3: an accepted update made every later backup unrestorable

**Found by** the review of format 2 (two triggers), the independent check of updates (one) and the correctness review (one). Two more
turned up while those were being fixed.

**How it showed.** `backup` exited with 0. `restore` rejected the archive, and `zone rebuild` failed. A token for one subtree sufficed.

**Cause.** The compiler of zone files applied rules that updates do not apply.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `RRSIG SOA` at the apex of an unsigned zone | The compiler inferred from the records that the zone is signed. | The manifest says whether it is. Format 3 already had this. |
| A CNAME at the NSEC3 hash of a later name | NSEC3 counted as other data beside a CNAME. | It does not. Format 3 already had this. |
| 8,000 PTR records whose target is a long ancestor | Names are compressed against their stripe, so a part of a split can exceed 480 KiB although the whole does not. Updates then keep the stripe whole; the compiler always split. | The compiler keeps it whole too (`canSplit`). |
| 70,000 addresses below a name of 240 bytes | The compiler applied its memory limit, 8 MiB of uncompressed records, as if it were the limit of a stripe. | A stripe is split or refused for that only if a lower bound of its encoding exceeds 480 KiB. |
| 700 types at one name of a signed zone | All signatures of a name counted as one RRset, but the signer did not check that limit. Later deletions at the name were refused too. | Signatures count per covered type, for every writer. RFC 4035, section 2.2, says that they form no RRset. |
| A full stripe during an algorithm rollover | The restore signed it with both algorithms, for which it has no room. The rollover itself cannot pass its first stage. | The restore cancels that rollover, whose keys are not published yet, and says so. |

All fixes are in the reader, so existing archives restore.

**Rejected.** A limit on the uncompressed size, which no layout changes, would have left the existing archives unrestorable. Refusing
the 700 types would have left `zone sign` and algorithm rollovers as ways to the same state.

**Cost.** A split of a stripe with over 240 KiB of uncompressed records encodes its parts twice. One stripe of an import can be sorted in
memory above 16 MiB; its records take at most 250 MiB, with names of 255 bytes. A query of type RRSIG for a name with over 64 KiB of signatures is
truncated, as before.

**Tests.** `TestStorableStripeCompiles` failed in all four cases without the fix. So did
`TestFullStripeRestoresDuringAnAlgorithmRollover`. `TestSignedNameWithManyTypesStaysUpdatable`,
`TestDNSSECLookalikesRestore` and `TestWhateverIsAcceptedRestores` use real processes.
