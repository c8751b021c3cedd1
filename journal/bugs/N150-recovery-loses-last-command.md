# N150: `shard recover` lost the last command

**Found by** the independent check of the operator's tools, as a lead, and then reproduced on real processes.

**How it showed.** A zone was replaced and a key created. Every process was then killed, and three disks of the metadata group were erased. After
`shard recover` the key was missing in all four runs with a kill within 50 ms of the command. In one of them the replacement was lost too, so the
intact group served the earlier zone.

**Cause.** The recovery restarts the catalog from what is left of its log, and from the newest copy in any `state_dir`. That file is written at most once a second.
Until then, three things could keep a command from the two remaining disks:

1. The two were standbys, and had not synced the entry.
2. They had the entry, but had not stored that it was committed, and the recovery discarded their Raft logs.
3. They had reduced the value to two fragments, which happens about 0.4 s after the write.

**Fix.**

1. The catalog's shard has no standbys, and its followers sync every entry at once.
2. The recovery applies the whole log that would win an election among the remaining members. Its last entries may never have been committed, but each is a command that
   somebody submitted, and the catalog validates it when it applies it. Data shards are unchanged, because their recovery marks the zones as damaged.
3. A member reduces a record of the catalog only when its own cached copy includes it. A failed write of that file is now repeated.

| Rejected option | Why |
| --- | --- |
| Each command waits until several servers have written their copy. | It adds an encoding of all zones to every change. |
| The catalog's shard is never reduced. | Catch-up and the scrub assume that full copies are temporary. |
| A zone is purged only when the cached copy records its deletion. | On a full disk, deleting a zone would then free no space. |

**What remains by design.** Three members acknowledge a command. If the other two were down or had not finished their sync, and exactly those three disks are lost,
only the copies in `state_dir` have it.

**Cost.** A catalog command takes five syncs in place of three, and waits for three as before. Each member of the metadata group reads the log once more after a change,
and keeps the full copy about a second longer. Updates are unaffected.

**Tests.** `TestEveryDiskOfTheCatalogShardRecoversTheLastWrite` (1 and 2), `TestCatalogRecoveryAppliesTheNewestLog` and `TestRecoveryKeepsACommandThatNoServerHasCached` (3).
The original script lost the key in 3 of 3 runs before the fix, and in none of 3 after it.
