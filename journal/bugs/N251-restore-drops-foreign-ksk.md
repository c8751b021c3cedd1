# N251: a restore took the KSK from a zone that is signed elsewhere

**Found by** the independent check of the operator's tools.

**How it showed.** After a change to a signer with a lower serial, `restore --replace` exited with 0, and the zone was bogus.

**Cause.** If the saved zone was signed elsewhere too, the restore compared only the serials.

**Fix.** Each KSK of the served or deleted zone must sign the saved DNSKEY RRset. If the apex is lost, the serials must be equal. `--with-keys` overrides both, with a note.

**Cost.** One more pass over a saved zone that is signed elsewhere. A later backup that follows a KSK rollover at the signer needs `--with-keys` too.

**Test.** `TestRestoreRevertsAZoneThatIsSignedElsewhereOnlyWithKeys`.
