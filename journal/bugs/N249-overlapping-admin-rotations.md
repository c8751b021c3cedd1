# N249: overlapping rotations left an invalid token in the cluster file

**Found by** the independent check of the operator's tools.

**How it showed.** Two `token rotate admin` commands exited with 0, and the token in `cluster.json` got status 401, in about 1 of 70 pairs.

**Cause.** The command locked the file only after it had changed the catalog, so the earlier secret could be written last.

**Fix.** The lock covers both changes.

**Cost.** Other commands that edit the file wait for the rotation.

**Test.** `TestRotationLocksTheClusterFileBeforeItChangesTheCatalog`.
