# N124: a rotation wrote back an outdated scope

**Found by** the independent check of the clients, and the audit for [N1](N1-overlapping-zone-commands.md).

**How it showed.** `token rotate` overlapped a revocation and the creation of a read-only token of that name. The rotated token had the old, full scope.

**Cause.** The command read the scope, and replaced whichever credential then had the name.

**Fix.** From format 3 on, the rotation carries the version that it has read, and fails if the stored one differs. The fault remains until `cluster upgrade`.

**Cost.** Of two concurrent rotations, one can fail.

**Test.** `TestRotationDoesNotRestoreAnOutdatedScope`.
