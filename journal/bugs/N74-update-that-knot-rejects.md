# N74: one accepted update stopped every Knot secondary

**Found by** the independent check of transfers. After an update added a DNAME record above an existing name, or a
KEY record beside a CNAME record, Knot DNS rejected every transfer until the record was deleted. BIND and NSD followed.

**Cause.** The RFCs allow both (RFC 5936, section 3.5; RFC 4035, section 2.5), and Knot's mandatory semantic checks do not. Any credential for one subtree could thus expire the zone there.

**Fix.** A client's update gets REFUSED if it would give a stripe either, in whichever order the records are added. At a split point, the mark for an
empty split point shows whether it has children, and the transaction that adds the first child changes that mark, so the check needs no further lock or read.
A stripe that already has such records can still be changed.
Leaving the records out of transfers was rejected: it would give the secondaries other data under the same serial.

**The apex.** The first fix left a DNAME record at the apex unchecked, because the apex has no count of its children. A count would add a shared key to the creation of
every name, and refusing each such record would stop its main use, which is the alias of a whole domain. From format 3 on, the rare update pays instead:

- An update that adds the record scans the zone, and is refused at the first other name. Otherwise it publishes a flag in the catalog, which fences earlier updates, and scans again.
- Under the flag, an update that creates a name requires an apex without the record, and overwrites a token. The first update requires the token that it read before its scan.
- The flag is an entry for the apex's wildcard in `FlaggedMarkers`, and the token is the use count of the apex. Neither had a meaning, so no format or command changes.
- An import, a rebuild or a primary stores the record without the flag. Each front end therefore reads an apex that has had a wildcard or a DNAME record, once for each zone ID.

The version of the apex cannot replace the token: a lock that passes directly to a waiter keeps its version. Reading the apex for each update was rejected, because every zone with a wildcard would pay.

**Undo.** `zone undo` can bring back a DNAME record above a later name, or the reverse. Giving its updates the same check failed, and was reverted: it caused [N740](N740-undo-refuses-many-types.md)
and [N741](N741-undo-exposes-hidden-names.md), which are worse. The check would have to refuse only a conflict with a later update. `TestKnownBugN74UndoCreatesWhatKnotRejects` is expected to fail.

**Open.** An import and a primary can still store such records. A secondary zone must equal its primary, and RFC 5936 requires that a transfer keeps the names below a DNAME record.
Refusing an import would also refuse the export and the backup of such a zone. A rebuild only copies what the zone has, so it needs no check.

**Not changed.** The apex is not checked before `cluster upgrade`, or by a front end of an earlier build. A split point of format 1 has no counters, so a DNAME record there is refused until the zone is rebuilt, even if it is empty.

**Cost.** Such updates were accepted before. Each evaluation makes one more pass over the records of its stripe. The first DNAME record at an apex met the 5 s of an update
with syncs of 300 ms, but not with 400 ms. The flag stays, so a repetition does less. Until a rebuild, each creation of a name in that zone is a transaction that locks the token.

**Tests.** `TestClientCannotCreateWhatKnotRejects`, `TestClientCannotHideTheChildrenOfASplitPoint`, `TestApexDNAMEExcludesOtherNames`, `TestImportedApexDNAMEExcludesNewNames`,
`TestApexDNAMEAndConcurrentCreationExcludeEachOther` and `TestApexWildcardCostsOneReadOfTheApex`. The conformance case `late-wildcard` added the record above other names, and now has none.
`apex-dname-hides-names` checks the hidden names (N268).
