# Hints and the stable index in the store

**Problem.** A referral with sibling glue took three rounds: the delegation, the name server's stripe, and the delegation again to show that both held
at one instant. Across five sites that was a p99 of 217 ms.

## Where the hint lives

None of the rejected options was built.

| Option | Judgement |
| --- | --- |
| A field of `kv.Record` | Every page, log entry, disk record and message would need a new form. |
| A fifth kind of record | The kind has two bits in four encodings, and all four values are taken. |
| A cache at the member | It is cold for the long tail of names, which sets p99. |
| A prefix of the value, which `erasure` repeats at the end of each fragment | Chosen. A fragment stays a function of the value, so rebuild, scrub and repair did not change, and they cover the hint too. |

A member recognizes the trailer by one magic byte and a size. Ordinary fragments sometimes end that way, which costs only a useless hint. The decoder must be exact, so
it checks the decoded value's own prefix. A hint of n bytes costs 5 × (n + 2) bytes beside the value, and a value without one costs nothing.

The store treats the hint as opaque bytes. Keys would be a fixed 12 bytes each, but every writer would need the hash secret, and a value could not move to another zone ID.

## Who starts the dependent read

| Option | Judgement |
| --- | --- |
| The relay passes the read on (not built). | It saves one hop inside the site and one datagram. But the relay must route names, and a result would arrive for a request that the front end never sent. |
| The relay returns the hint early. | Chosen. The dependent read is an ordinary one, so it starts after its lookup, and pacing and combining apply unchanged. |

A front end that is a member now reads its own table before it sends its datagrams, and not after. The dependent reads then share those datagrams.

## The stable index

The first sketch kept one stable index for each shard. On a busy front end, other lookups would replace it while a lookup is in flight, and it would never be old enough.
Each route therefore keeps five, 100 ms apart. Time only spaces them; the comparison uses a counter of the Reader's own events. A new epoch starts with none,
because a recovered shard has another log.

Dropped tombstones are tracked for 128 ranges of keys, and for the auxiliary zones separately, in 1 KiB for each shard.

**How it is checked.** If a result claims to have held since an instant, the simulator records a second read with the same value at that instant. The ordinary
linearizability check then covers the claim. 5,000 seeds made 28,381 such claims for values and 6,402 for absences, and none failed. Eight mutations each fail a scenario of
`stable_index_test.go`. Random seeds find four of them within 80 seeds. 1,000 seeds miss the other four: the lowest applied index, the write-back, dropped tombstones and the restart.

The mutation for a restart survived at first. A restarted member replays the end of its log, and so drops the same tombstone again. The rule matters only once the deletion has left the log.
