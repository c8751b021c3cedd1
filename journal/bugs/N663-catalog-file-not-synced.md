# N663: a recovery after a power loss undid an acknowledged revocation

**Found by** a tester of recorded histories.

**How it showed.** With `state_dir` on its own file system, the power failed 3.5 s after `key revoke`, and three data disks were lost. After the recovery, the key updated the zone again.

**Cause.** The catalog's copy was renamed into place without a sync of its directory. The cache reported the version as persisted, so the members reduced their full copies to fragments.

**Fix.** The catalog's files are written by `secretfile.Write`, like every other durable file.

**Other renames.** The quarantine of a database syncs its directory. The link that keeps an earlier archive, and a signer's rename of another cluster's secret, are synced by the write that
replaces the original, in the same directory. `dev` repeats its rename at the next start.

**Cost.** One more sync for each write of the file, which is at most one a second.

**Test.** `TestCatalogFileSyncsItsDirectoryAfterTheRename`.
