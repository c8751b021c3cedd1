# N277: a suspended `shard recover` froze the shard that another had recovered

**Found by** the independent check of the operator's tools.

**Symptom.** The command was suspended after its assessment, and resumed after a second run and `restore --repair`. It froze the serving members, so their names got SERVFAIL.
Another pass of the runbook then reverted every update since the repair.

**Cause.** The calls that freeze, rewrite and restart a replica had no condition.

**Fix.** A freeze names the Raft ID that the assessment saw on that server, and a replica with another ID refuses. It also names the run, and only the last run that has frozen
a replica can write to it or restart it. One limit on the epoch for all five servers was rejected without a trial: an assessment is not atomic, and can see a part of another run's restart.

**Cost.** The call `node.freeze.assessed` is new. Servers of the release get the call without a condition, so the fix needs the new build on the group and in the command.
A recovery during which a server restarts always fails, and must be repeated.

**Tests.** `TestSuspendedRecoveryLeavesARecoveredShardServing` suspends the command before each call up to the first restart, and `TestSuspendedRecoveryCannotChangeTheReplicasOfAnother`
checks the writes and the restart. Each fails without its condition. The finder's script passes.
