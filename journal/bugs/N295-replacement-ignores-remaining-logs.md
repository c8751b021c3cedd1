# N295: a recovery with replacements ignored the logs on the remaining disks

**Found by** the independent check of the fix of N265.

**Symptom.** Every process was killed just after an import and the revocation of a token. Three machines were replaced with `node replace --accept-data-loss`.
After `shard recover --gone` the zone was missing and the token worked, although both remaining disks had both commands.

**Cause.** The recovery added the replacements to the newest cached catalog, under a version beyond the log. It therefore never applied the rest of that log.

**Fix.** Once the metadata group is frozen, the recovery reads the log from the frozen replicas, applies it to the cached catalog, and only then adds the replacements.
If one of those commands conflicts with a replacement, as when it has assigned the same ID, the recovery gives the servers the catalog without the replacements
and fails. The operator can then create another replacement and repeat it.

**Cost.** One more read of the log during such a recovery.

**Tests.** `TestRecoveryWithReplacementsKeepsACommandThatNoServerHasCached` and `TestRecoveryContinuesAfterAReplacementConflictsWithTheLog` in `test/storage`.
