# N633: the documented restore failed on a new cluster that has cells

**Found by** a tester of the fleet's operations, and by a tester who followed the manual. `restore` said that a key "may have been revoked or rotated since the backup".

**Cause.** A cluster counted as new only at the first version of its catalog, and the first witness set raises that version.

**Fix.** A cluster is new if it serves no zone, has never revoked, rotated or limited a credential, and did not make the archive. The first condition keeps an older archive from bringing back a key that
a later one, which was restored before, no longer has. The last covers a revocation that the recovery of the catalog has lost.

**Cost.** None.

**Test.** `TestOnlyANewClusterTakesCredentialsWithoutAnOption`.
