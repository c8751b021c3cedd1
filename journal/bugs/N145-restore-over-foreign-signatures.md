# N145: a restore gave a zone with foreign signatures the backup's retired KSK

**Found by** the independent check of the fixes for N103 and N111.

**How it showed.** A deleted zone was replaced by a signed copy from a secondary, or a zone had moved to another signer. `restore --replace` exited with 0,
and the chain of trust was broken.

**Cause.** The import of any signed zone dropped the catalog's entry for the deleted one, and the restore did not compare its keys with the served ones.

**Fix.** Only a zone that the cluster signs drops that entry, so the first case gets its latest keys back. If the keys of the restore lack a served KSK, that
is a conflict, which `--with-keys` overrides.

**Cost.** One read for such a zone. If its apex cannot be read, its restore needs `--with-keys`.

**Test.** `TestRestoreKeepsTheKSKOfAZoneThatIsSignedElsewhere`.
