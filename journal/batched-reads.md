# One state for each batch of reads

**Problem.** In a prototype without hedging or write-backs, one state for all reads of a batch cut their bookkeeping from 1.40 to 0.36 µs. The product keeps a
state for each read, with room for five replies, and chooses members and sets a timeout for each.

## What was built

| Part | Design |
| --- | --- |
| Which reads | Those of a front end that the next `Flush` would send straight to the members. Relayed and combined reads kept their own state. |
| Batch | Up to 256 reads of one set of members. They shared the choice of members, the send time and the timeout. |
| Matching | A batch had consecutive request IDs with a marker bit, so an ID gave the position of its entry. The wire format was unchanged. |
| Entry | The key, the route, the summary and version of the replies so far, and a list of waiting lookups. The fragments of all entries shared one buffer. |
| Usual case | Three usable replies agree, and the value verifies. The entry then completed through the functions of `decide.go`. |
| Any other case | A reply that was late, unusable or different *promoted* the entry to an ordinary read with the same request ID and replies. |

The simulator ran the same path.

## Result

5 servers ran on 3 cores of a busy machine, with 1 M plain names and 2,560 lookups in flight, in three alternating runs.

| | Without batches | With them |
| --- | --- | --- |
| Share of `quorumread` in the profile, % | 7.2 / 8.4 / 7.8 | 4.0 / 4.3 / 3.9 |
| Thousands of lookups per CPU-second | 82 / 79 / 78 | 81 / 87 / 78 |

The batch halved its package's time, but the rate changed by less than the noise, because the kernel had 62% to 65%. A fleet relays nearly every read, and would gain nothing.
`TestLookupsDoNotAllocate` also failed in 2 of 16 runs. Promoted reads were the guess, but a failing run had none.

**It was not kept.** It is not under `experiments/` either: its 480 lines change the private state of `quorumread.Reader` in seven files, so it would build only
with a second copy of that package.
