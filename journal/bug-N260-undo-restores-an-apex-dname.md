# N260: a front end accepts names below an apex DNAME record that `zone undo` restored (open)

**Found by** the independent check of the fix of N74.

**How it showed.** A zone was imported with a DNAME record at its apex. Updates deleted the record and added a name, and `zone undo` reverted both. In 2 of 2 runs, the front end
that had added the name then accepted a new name below the record, while another answered REFUSED. Knot DNS rejects the transfers of such a zone (N74).

**Cause.** An import or a rebuild stores the record without the DNAME flag. The update of `zone undo` has no `KeepsTransferable`, so it does not publish the flag either.
`apexDNAMECache` therefore keeps `hasDNAME` false for the zone ID.

**No fix has been attempted.** A candidate is to publish the flag before any update adds the record, also one without `KeepsTransferable`.

**Test.** `TestKnownBugN260RestoredApexDNAMEAllowsNewNames` is expected to fail.
