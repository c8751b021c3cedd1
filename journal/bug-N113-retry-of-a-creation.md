# N113: a retry with `if_version` 0.0 applied twice

**Found by** the independent check of the clients. A `PATCH` created a name on the condition of version `0.0`. Another client deleted it, and the
retry created it again.

**Cause.** A deleted stripe leaves nothing, so its version was `0.0` again. The retry was then the same request as a new creation. The two
documented statements, that an empty stripe has the version `0.0` and that a retry applies at most once, cannot both hold for such a name.

**Fix.** The first statement yields, for exactly those names. From format 3 on, an update that changes the zone on the condition that a stripe is absent
increments a count for the condition's name, atomically with its changes. The version of the absent name is `0.COUNT`. Every other absent name keeps `0.0`.
The same fault let a request apply twice without any deletion, if its condition was on a name that it left absent. The count covers that too.
`zone undo`, and `record set` without `--ttl`, read again before each attempt, so their own conditions leave no count.

| Other option, judged by reading | Why it was not built |
| --- | --- |
| Keep a tombstone for each deleted stripe | Every deletion would take space forever, and `0.0` would fail for every name that once existed. |
| Give an absent stripe the shard's index as its version | No name would have `0.0`, and unrelated deletions would fail creations. |
| Store a receipt for the request's bytes | It would swallow a real second creation, as in [J3](bug-J3-equal-conditional-updates.md). |

**What remains.** The counts belong to one import of the zone. If the zone is replaced, rebuilt or signed between the two attempts, and the name is
absent afterwards, its version is `0.0` again. The catalog version in an absent name's version would close that, but would fail every program
that creates names with a literal `0.0`. Counts outside the zone would lie in another shard than the stripe, and would never be freed.

**Cost.** A program that creates a name with a literal `0.0` for the second time gets 412. Each such name keeps one key with a value of 2 bytes. A read of
an absent name through the API takes a second round, or four if it has a count, and below a marker it needs the shards of the stripes above. The creation of
one name is still one write. Below a marker, or with such conditions on several names, it takes two rounds of reads and up to three of writes.

**Tests.** `TestRetryOfACreationIsNotAppliedAfterADeletion` and the other tests of `use_count_test.go`, and `TestVersionOfAnAbsentNameGuardsOneChange`.
`TestKnownBugN113RetryOfACreationAppliesTwice` shows what remains.
