# N734: with mixed builds, `shard recover` announced a refusal of copies that did not hold

**Found by** a tester of the recovery. Three of five servers ran f74660f3 during the recovery. In 5 of 7 runs, 11 to 26 of 60 copies from a clock 280 s ahead
were applied again, even after `cluster upgrade`.

**Cause.** A server of f74660f3 ignores the [receipt floor](../receipt-floor.md) in the restart request, so it lacks the floor whenever it leads, also after its upgrade.
The command checked the builds only in a cluster with cells.

**Fix.** The plan of every recovery of a data shard fails, before any change, if one of its servers runs an earlier release. A server that the status has missed, or that was
downgraded after the plan, is detected by its answer to the freeze, and the shard is not restarted.

**Cost.** The servers of the lost shards need this build before their recovery. They start with it without a quorum. The command of f74660f3 still recovers without the floor.

**Test.** `TestRecoveryRefusesAServerOfAnEarlierRelease`. The tester's script requires a successful recovery, so its adapted copy installs the new build after the refusal and repeats the command.
