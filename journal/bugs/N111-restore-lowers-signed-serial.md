# N111: a restore lowered the serial of a zone that is signed elsewhere

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** `restore --replace` took the serial from 20 to 10 and reverted the DNSKEY records, with exit code 0 and no note.

**Cause.** The cluster cannot raise a serial that another signer has signed, and the restore skipped the check that an import makes.

**Fix.** That is a conflict, and the restore changes nothing. `--with-keys` allows it, with a note. A damaged zone is always
restored. N129 is the same fault for a secondary zone.

**Cost.** One read for each such zone. The operator imports it from its signer, or leaves it out with `--zone`.

**Test.** `TestRestoreDoesNotLowerASignedSerial`.
