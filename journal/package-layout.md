# Packages by layer

The 42 directories under `internal/` became 11, by a type-aware rewrite of imports and qualifiers in one commit. It came before the
fault fixes, and not after them, so that concurrent work did not have to be moved later.

Only three imports pointed upward. `pki` needed one function of `config`, now `base/secretfile`. The store's client imported the catalog,
and now takes a `Topology`. The transport imports the root of `kv` for `ServerID`, which depguard allows.

What went wrong: the rewrite of package names in comments also matched `//` inside URL strings, in two places. The compiler found both.
`cmd/simulate` kept its name, because the docs name it. The benchmark tools stay in the one binary for the same reason.

## The parts of a replica

`shard.replica` had about 100 methods, and `leader` embedded it, so any file could write any field. A first attempt had only moved fields
into embedded structs, which hid nothing. The parts now hold named references to the layers below them, and none to the replica or the
`Host`: the compiler enforces the table in `kv/shard/doc.go`. The replica has 30 methods, the leader 23, and the largest part, the store, 33.
The change was mechanical, and the simulator's traces of 24 seeds were identical before and after it.

## One job for each package, and one meaning for each word

| From | To | What stayed |
| --- | --- | --- |
| `dns/zone` | `dns/nsec`: the chain, and the format, search, building and editing of pages | The conversion between records and entries, and the choice of an answer's proofs |
| `catalog` | `catalog/zonekeys`, `catalog/access` and their common `catalog/schema` | The commands, because each changes the one `State` |
| `kv/shard` | `kv/evacuation`: offers, their rounds and the receiver's share | The messages and the conditions that read the replicas |

*Follower* now means a Raft follower, *marker* a disk's marker, and *lease* a cell's lease. The others became refresher, poller, joined update, split record, placeholder,
reservation and cached lock. The stored field names stay through CBOR tags, and so do the service name `follower` and the metric `update_leased_writes_total`.

Seven hand-written readers of varints became `wire.Reader`, and fourteen doublings `timeutil.DoubleDelay`. The three congestion windows share `ratelimit.Window` for their
bounds and their test of use. Each keeps its own steps, because they control bytes, transactions and reads by different laws.

The traces of 18 simulator seeds were identical before and after all of this. They missed one mistake, a reused record that kept its old data, which a unit test found.
The medians of the 14 benchmarks of answers and lookups changed by -10 to +8%, and twelve by at most 3%.
