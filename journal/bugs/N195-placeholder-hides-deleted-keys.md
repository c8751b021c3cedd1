# N195: a backup from before the signing was restored unsigned over a placeholder

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** A zone was backed up, signed, deleted and created again without keys. `restore --replace` left it unsigned, although the parent has a DS record. Without the placeholder it got its keys back.

**Cause.** The keys of the deleted zone were consulted for a served zone only if the archive had keys too.

**Fix.** They are consulted whenever the served zone has no signatures. If the signers have lost them, `--with-keys` restores the zone unsigned, as the error message says; it used to have no effect for such an archive.

**Cost.** None.

**Test.** `TestBackupFromBeforeSigningGetsTheKeysOfTheDeletedZone`.
