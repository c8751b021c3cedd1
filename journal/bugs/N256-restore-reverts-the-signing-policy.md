# N256: a restore reverted the signing policy

**Found by** the independent check of the fix of [N222](N222-standby-after-an-algorithm-rollover.md).

**How it showed.** A migrated cluster ran `zone keys policy --cds delete`. A restore of a later backup of the old cluster, which had started a rollover, reverted that without a note.

**Cause.** The command changes no key, so the cluster still counted as a standby. A `zone rebuild` that changes the chain had the same fault.

**Fix and cost.** Those of [N252](N252-restore-republishes-a-removed-zsk.md): both commands set its marker.

**Tests.** `TestPolicyCommandSurvivesARestore` and `TestChangeOfTheChainSurvivesARestore`.
