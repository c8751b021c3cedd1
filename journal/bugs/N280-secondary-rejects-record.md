# N280: further accepted updates stopped a secondary

**Found by** the independent check of the clients and connectors. It is a remainder of [N74](N74-update-that-knot-rejects.md).

**Symptom.** BIND rejected every transfer after an update added a SIG record that covers type 0. Knot DNS did so after an empty NULL record, a LOC record of version 1,
or an NSEC or RRSIG record below a DNAME record of an unsigned zone.

**Cause.** The checks of record data followed BIND's parser of each type, but BIND rejects such a SIG record while it parses the message. The check of hidden names
skipped DNSSEC records, which only a signer removes.

**Fix.** The SIG record is invalid input. A client's update with one of the others gets REFUSED. The operation tells the leader that the zone is unsigned; its flags are all in use,
so that shares the bit for opt-out, which has a meaning only in a signed zone.

**Second part.** The same check then found that BIND rejects several RESINFO records at one name. Knot DNS rejects several NSEC3PARAM records at the apex, and one whose algorithm is above 1.
Those updates now get REFUSED too. The flags of an NSEC3PARAM record had been suspected, but a single record with flags 1 or 2 stops no secondary.

**Not a bug.** The owner of an NSEC3 record counts as a name in use in prerequisites, unlike in BIND. RFC 2136, section 2.4.4, asks only whether the name owns a record.
RFC 5155 hides such owners from queries (section 7.2.8), and its rules for updates (section 7.5) do not change prerequisites.

**Cost.** Such updates were accepted before. A backup that has them still restores.

**Tests.** `TestClientCannotAddDataThatASecondaryRejects`, `TestClientCannotAnnounceAnUnknownNSEC3Algorithm` and three new pairs in `TestClientCannotCreateWhatKnotRejects` fail without the fix.
