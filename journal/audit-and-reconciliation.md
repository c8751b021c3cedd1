# The author of a change, the limit on deletions, and importing a difference

A registry's operator could not tell who had changed a domain. One token deleted 30,000 delegations in 1.9 s. Importing a regenerated zone of
1 M names with one new record took 25 s, refused 572 updates, erased the history and forced a full transfer.

## The author

| Option | Result |
| --- | --- |
| The credential's name in each change | 10 to 65 bytes in each write, lock, journal event and batch. Not built. |
| The catalog version that stored the credential | 1 to 3 bytes. The credentials of a new cluster share one version, and a recovered catalog reuses versions, which would name the wrong author. Not built. |
| 32 bits of a hash of its kind and name | Chosen: 4 bytes in the journal and the history, and 5 in a write. A change of the benchmark takes 260 bytes of history. |

The catalog keeps the names of 4,096 revoked credentials. If two hashes collide, the feed prints both names. Anybody may release a transaction's
locks, so the author lies in each lock. A joint transaction merges its updates into one change, and therefore takes only those of one credential.

The feed reads the history of IXFR, and a cursor is a serial with an index. A split appears there as a deletion and additions, which cancel within their serial.
The first version waited for the latest serial before each page, which would have let a busy zone outrun its reader. Only the last page waits now.

## The limit

- **A token bucket in each front end** costs nothing, but 600 front ends allow 600 times the limit. Not built.
- **A shared token bucket** allows twice its size in one period. A shared list of 60 intervals allows the limit and no more, so that was chosen.
- **Counting the deletions in the message** needs no read, but charges every `delete DS` of a domain that has none, and each retry.
- **Counting what the update really removes** lets two concurrent updates delete one of two NS records each for free.

An update is therefore charged for each existing RRset that it may empty, once for each stripe. It is charged before its write, and refunded after a definite
refusal. Charging within its transaction would make every deletion of a credential take one lock.

## The difference

Both sides are sorted by a hash of the name in temporary files. A served name takes only a digest there, because each update reads its names again anyway.

A condition on that last read is not enough. It protects the milliseconds before the write, while the file is minutes old: a domain that was registered
after the database's dump would be deleted. So the history since a serial names what to keep. An export carries such a serial, but people raise it by habit when
they edit one. It is trusted only if the export's digest and the later changes add up to the served digest.

`zone undo` puts 64 names into one transaction. Here each name has an update of its own, which takes no lock unless it needs a signature.

One run of `NAMES=16000000 DURATION=90s REPEATS=1 benchmarks/reconcile.sh`, with all processes on 32 cores, a signed zone and 1,000 changed names:

| Figure | Result |
| --- | --- |
| Duration, and the command's peak memory | 86 s, of which 6 s read the file; 458 MiB |
| Concurrent updates | 180,000 of 180,000 acknowledged, p99 19 ms, and none overwritten |
| Concurrent lookups | 900,000 of 900,000 correct, p99 6.4 ms |
| Names that were kept | 7,506 |
| Transfers to Knot after its first | 9 incremental, and no full one |
| The feed of 181,000 changes | 3.2 s as JSON, and 1.2 s with a filter for one name |

On 2 cores with 2 M unsigned names and no load, a comparison took 7.4 s where an export took 2.9 s, with 286 MiB and temporary files of 2.3 times the file.
It applied 2,300 changes a second. The sorter holds 13 of its 1,024 buckets, which at 160 M names are about 0.5 GiB before garbage collection (calculated, not run).
