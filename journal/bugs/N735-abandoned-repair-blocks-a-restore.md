# N735: after an abandoned repair, `restore --replace` reverted nothing and exited with 0

**Found by** a tester of the recovery, by reading. A `restore --replace` of a damaged zone was interrupted, and the operator ran `shard accept-loss` or imported the zone instead.
The next `restore --replace` of that archive, at any later time, only noted that the zone was not damaged.

**Cause.** Only a successful restore removed its entry of `State.PendingRepairs`, which [N685](N685-repeated-restore-reverts-intact-shards.md) had added.

**Fix.** The entry lists the IDs of its damaged zones, and `shard accept-loss` or an import removes it before it replaces one of them. If damage is left, the repetition of the restore stores the entry again.
Removing every entry would be simpler, but the acceptance of an unrelated zone would then make a repetition revert zones.

**Cost.** An entry takes a few bytes for each damaged zone. After the other command has ended the last damage, `--replace` reverts the zones, as its confirmation says.
A deletion or a `restore --repair` of the damaged zone keeps the entry, so the next run of the interrupted command still counts as its repetition.

**Test.** `TestRestoreRevertsAfterAnAbandonedRepair`.
