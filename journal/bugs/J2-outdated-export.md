# J2: an outdated export replaced a zone without a question, once the zone's ID had changed

**Found by** the check of the suspected faults.

**How it showed.** A zone was exported, then rebuilt, signed or replaced, and then updated. `zone import --replace` of the edited export exited
with 0, and the acknowledged name got NXDOMAIN.

**Cause.** The export's last line identified the zone by its ID, so the import took the file for that of another cluster and compared nothing.

**Fix.** The line identifies the cluster and the zone's name. Its digest leaves out the DNSSEC records of a zone that the cluster signs, so signing and renewals do not outdate an export.

That alone would have refused the second import of one edited export, which has always worked. From format 3 on, the zone's catalog entry
therefore holds the export's ID and the digest of the edited content. The same export passes again while the zone still has that content.
[N139](N139-equal-exports.md) says why the export's own digest does not suffice.

An export of an earlier build is recognized as before, only while the zone's ID is unchanged.

**Cost.** The import of an export reads its compiled content once more.

**Tests.** `TestOutdatedExportIsRecognizedUnderANewZoneID` and `TestExportIsOutdatedAfterTheImportOfALaterOne`.
