# N281: a restore overwrote a credential that was created meanwhile

**Found by** the independent check of the operator's tools.

**How it showed.** `token create` ran while a restore without `--replace` imported its zones. Both succeeded, but the new token got 401, and the archived one could write.

**Cause.** The restore checked the credentials before its imports, but chose between creation and replacement after them.

**Fix.** It creates a credential that was absent at the check, and otherwise replaces only the version that it has checked. One that has changed since stays,
the others are restored, and the exit code is 1. Below format 3 only the command compares the version, just before its write.

**Cost.** None.

**Test.** `TestRestoreKeepsACredentialThatChangesMeanwhile`.
