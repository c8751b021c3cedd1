# N99: `backup` saved nothing while the signers were down

**Found by** the independent check of keys, commands and recovery.

**How it showed.** With the signers' group down, the command wrote no file, not even for unsigned zones. One zone that could not be exported,
or one withheld TSIG key that no server supplied, had the same effect.

**Cause.** Any error of one zone or credential ended the whole backup.

**Fix.** The manifest lists what is missing, the rest goes to `ARCHIVE.incomplete`, and the exit code is 1. After one timeout, no further zone
waits for the signers. A zone without its private keys is restored with the keys that the cluster still has. If it has none, the zone keeps its
last signatures, so that it validates until they expire, and the command says so.

A shard that loses its quorum during the backup still ends it: each further zone would wait for a timeout, and the next backup skips that shard.

**Cost.** None for a complete backup.

**Tests.** `TestBackupWithoutSignersHasTheRecords` and `TestUnexportableZoneDoesNotBlockTheBackup`.
