# N227: a restore reverted a zone that is signed elsewhere without `--with-keys`

**Found by** the independent check of the operator's tools.

**How it showed.** The serial fell from 20 to 10 and the zone was bogus, with exit code 0 and no note: after an import that overlapped the restore, after a deletion, and in `restore --repair`.

**Cause.** The checks ran only before the freeze, and only for a served zone without damage.

**Fix.** The checks run again on the frozen zone. If that is not the zone from which the restore chose its options, the import starts again from the present catalog,
at most three times. A deletion records the zone's SOA record and KSKs, and a damaged zone has its serial in the catalog. A damaged zone that fails the check does
not stop the repair of the others, since `--with-keys` for all of them would revert their keys too.

**Cost.** A deletion makes one more read, and a restore up to four more for each zone. Such a zone needs `--with-keys` or an import from its signer if it has changed since the backup.
A deletion by an earlier build records only the serial.

**Test.** `TestRestoreRevertsAZoneThatIsSignedElsewhereOnlyWithKeys`, `TestRepairOmitsOnlyAnOutdatedZoneThatIsSignedElsewhere` and `TestRepairKeepsAZoneThatIsImportedMeanwhile`.
