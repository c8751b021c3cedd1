# N25: a restore froze a zone that the first release held with DNSSEC records

**Found by** the independent check of the operator's tools.

**How it showed.** After `restore --replace` of the backup from before the upgrade, the serial fell from 307 to 5, and updates were refused.

**Cause.** The restore inferred from the records that the zone was signed elsewhere. It had been served as unsigned.

**Fix.** The manifest says which it was. The work on format 3 had added that, but left the existing archives to the inference. Now a zone in an
archive of the first release is unsigned. In one of format 2, it is signed only if a signature matches its SOA record: the cluster raises the
serial of an unsigned zone, which invalidates that signature. A key that Go cannot verify counts as matching.

**Cost.** One verification for each such zone. In an archive of format 2, a zone that was signed elsewhere with a wrong SOA signature is restored
unsigned, with a note.

**Test.** `TestOldArchiveRestoresAZoneAsItWasServed`.
