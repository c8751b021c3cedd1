# B5: backups held TSIG secrets unencrypted, and a removed signer could open every later one

**Found by** the review of format 2.

**How it showed.** `unzip` showed the secrets, and the signing secret could not be changed.

**Cause.** Only the DNSSEC keys were sealed, with a secret that was fixed at `init`.

**Fix.** The work on format 3 encrypts the archive with age, and adds `cluster rotate-signing-secret`. [N102](N102-overlapping-secret-rotations.md) was a fault of that command.

**Cost.** A restore needs the signing secret or an age key, and a script that unzips the archive needs `--unencrypted`.

**Tests.** `TestBackupIsEncrypted` and `TestRotationOfTheSigningSecret`.
