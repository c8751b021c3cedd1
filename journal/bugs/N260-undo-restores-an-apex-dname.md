# N260: a front end accepted names below an apex DNAME record that `zone undo` restored

**Found by** the independent check of the fix of N74.

**How it showed.** A zone was imported with a DNAME record at its apex. Updates deleted the record and added a name, and `zone undo` reverted both. In 2 of 2 runs, the front end
that had added the name then accepted a new name below the record, while another answered REFUSED. Knot DNS rejects the transfers of such a zone (N74).

**Cause.** An import or a rebuild stores the record without the DNAME flag. The update of `zone undo` had no `KeepsTransferable`, so it did not publish the flag either.
`apexDNAMECache` therefore kept `hasDNAME` false for the zone ID.

**Fix.** From format 3 on, an update without `KeepsTransferable` that adds the record requires the DNAME flag, so `PrepareWrite` publishes it first. Under the flag, every creation of a name reads the apex.
`zone undo` itself is still not checked. A zone that has used up its 8,192 flags cannot list this one until it is rebuilt.

**Cost.** Such an undo needs every shard and the metadata group. Until a rebuild, each creation of a name in that zone is a transaction, as after a client has added the record.

**Tests.** `TestRestoredApexDNAMEExcludesNewNames`, and `TestApexDNAMEThatUndoRestoresExcludesNewNames` on real processes. Their set-up and that of `TestImportedApexDNAMEExcludesNewNames`
import the record, because an update now sets the flag.
