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
| Store a receipt for the request's bytes | It would swallow a real second creation, as in [J3](J3-equal-conditional-updates.md). |

**Cost.** A program that creates a name with a literal `0.0` for the second time gets 412. Each such name keeps one key with a value of 2 bytes. A read of
an absent name through the API takes a second round, or four if it has a count, and below a marker it needs the shards of the stripes above. The creation of
one name is still one write. Below a marker, or with such conditions on several names, it takes two rounds of reads and up to three of writes.

## Across imports

The counts belonged to one import, so the version was `0.0` again after `zone rebuild`, `sign`, `unsign` or a replacement. Their keys are hashes that differ in
each import, so they could not be copied without the names.

**Fix.** Each shard lists the names that have a count, in the log entry of the first use. An import reads those lists, and gives each name a count that it
has never had: the new zone ID times 2^32. Later increments then need no copy, and the catch-up of a rebuild reads only the ends of the lists. On real processes with
four clients that created and deleted names during the commands, 1,821 of 1,827 retries had applied after a rebuild or signing. None of 1,602 does now, also after `unsign` and a replacement.

| Other option | Why it was not kept |
| --- | --- |
| Give every listed name a count | It was built first. A transaction lists its name when it locks, so one that a rebuild restarted got 412 in the new zone: twice in one run. The import now reads each listed count. |
| Collect the counts in the rebuild's scan, and follow the deltas | No delta has a name that is created and deleted within one serial, or one that stays absent. |
| Put the catalog version into the version of an absent name | Every program that creates names with a literal `0.0` would fail. |
| Keep the counts outside the zone | A creation would need a second shard, and nothing would ever free them. |

**What remains.** The counts are deleted with the zone, and no backup or secondary has them. The version is `0.0` again if the zone is deleted and imported again, restored
into another cluster, or made a secondary and promoted, and for the names whose shard lost three disks. To survive a deletion, a count must lie outside the zone, which is the last row.

**Cost.** The first use of a name stores 16 bytes and the name once more, with no further write. First uses in one shard do not share a log entry.
A replacement reads one more key in every shard, and reads and writes one for each listed name. A rebuild repeats the first read during its freeze, concurrently with its other steps.
Only the deletion of the zone frees the counts.

## Tests

`TestRetryOfACreationIsNotAppliedAfterADeletion` and the other tests of `use_count_test.go`, and `TestVersionOfAnAbsentNameGuardsOneChange`.
`TestRetryOfACreationIsNotAppliedAfterAnImport` and the other tests of `use_counts_test.go` in `internal/dns/zoneio`. `TestKnownBugN113RetryOfACreationAppliesTwice` shows what remains.

## Why the rest stays

The request has no ID, so a retry has the same bytes as a new creation. After a zone is deleted and created again, a client that fills it sends exactly that request, and
must succeed. No stored state can accept the one and refuse the other. Counts that outlive their zone would refuse both, and could never be freed. A restore into another
cluster and a promotion have the same limit: the creation may follow the backup, or have happened at another primary, so this cluster has no trace of it.
Only an ID that the client chooses tells them apart, as the signature of an RFC 2136 update does. The PowerDNS API, whose clients send these requests, has none.
