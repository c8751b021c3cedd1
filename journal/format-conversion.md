# Writing only format 3 and later

**Problem.** Every process could still write formats 1 and 2, so that it could run beside any earlier release. That took 155 comparisons in 98 files,
a second transaction protocol, a second kind of pause and a replay cache in each front end. Half of the simulator's seeds started at format 1, and five
documented faults existed only below format 3. Stored data of every release must still open whole.

| Option | Verdict |
| --- | --- |
| A program that converts the disks offline | Not built. A disk holds fragments, so an intent can be resolved only by a running quorum. |
| Convert at the first start of the new build | Not built. No process knows whether every other one has been replaced, and `cluster upgrade` already checks that. |
| Read-only until `cluster upgrade` | Chosen. The storage layer writes format 3 from its first start, and the catalog's format only decides whether changes are accepted. |

The price is that a cluster of format 1 or 2 has no rolling upgrade to this build, and no way back once a server has started. It can roll through 2f04df9 instead.

## What had to stay

`catalog/legacy.go` is the conversion. Nine other files call `CheckConverted` or `ConfirmConverted`, and none of them learns which format the cluster has.
A cluster that 2f04df9 has upgraded can still hold everything below, so none of it could be confined to the command.

| Stored by format 1 or 2 | Handling |
| --- | --- |
| Catalog commands | `catalog/legacy.go` replays them under their own rules. |
| Log entries in CBOR | `kv/shard/legacy.go` parses them. |
| Intents and their status records | `kv/transaction/legacy.go` reads them, and the next lookup or writer removes them. No owner is alive, so nothing waits. |
| Journal events without a commit | No code of their own; see below. |
| Serials that follow the clock, zones without counters or hints | The sequencer and the migration service replace them, as before. |
| Backups | `ops/backup/legacy.go` interprets two fields of the manifest. |

**The catalog.** My first plan was to apply old commands under the present rules. That would bring back a deleted signed zone, because format 3 refuses the deletion
of a protected zone. The old rules therefore stay, as one wrapper that omits the later checks and reverts the later effects. A test replays 8,000 random commands, and
compares a digest of every intermediate state with the one that 2f04df9 computes.

**The journal.** Format 2 journaled each lock and release, and the sequencer counted them. It already handled a transaction whose commit precedes its journal: that
one waits until its status record is gone. A transaction of format 2 is now the same case, which removed the counting, and the read of uncommitted transactions.

**Intents.** A scan during `cluster upgrade` could resolve them all and record that. It would remove no code, because lookups must read them before the command has run.

## Result

Product code shrank by about 1,000 lines, which is less than the 1,150 to 2,300 that a review had estimated: the four files above keep 530. The linter refuses `kv.Format1`
to `kv.Format3` in any other product file.

`test/upgrade` kills each earlier release during transactions, and checks its records and its history under this build. The simulator no longer starts a seed below
format 3, because it cannot run the earlier code. Unit tests store intents directly instead.
