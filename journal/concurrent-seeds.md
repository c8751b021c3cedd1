# Simulating the code that starts goroutines

**Problem.** The simulator runs tasks as coroutines, so it could not run code that blocks in a channel, a semaphore or an `errgroup`.
That left out admission, joint transactions, the catch-up of `zone sign` and every background service. Most faults of release a6faf98 lay
between those mechanisms.

| Option | Assessment |
| --- | --- |
| Pass spawning and waiting to each package as an interface | Not built. Seeds would be exactly reproducible, but every channel, semaphore and context of six packages needs a substitute. |
| Sequential entry points beside the concurrent ones | Rejected. `Execute` beside `Apply` is how joint transactions escaped the seeds. |
| `testing/synctest` on an in-memory store | The unit tests do that. It has no Raft, and none of the simulator's faults. |
| **`testing/synctest` around the simulator's world** | Built. Every 2 ms of virtual time the world advances the bubble's clock, waits until all goroutines block, and starts their reads and writes as tasks. |

The cost is reproducibility: the runtime orders the goroutines of one instant, and keys and request IDs are random. A failed seed therefore
prints all its events. A seed takes about 2 s of CPU time, against 0.1 s for a deterministic one.

**What it found.** In one of the first 60 seeds, a full transfer of a signed zone held both an old signature and its renewal. The
[early seal](ambiguous-serials.md) reorders the events of the apex, and an event repeats all signatures of its name, so the view took a
repeated signature for an older one. Events now contribute only the records that they change.

**Wrong guesses.** Renewals stopped in a quarter of the first seeds, and each cause was in the model. A paused member still answered polls
for its services. A member without datagrams could not fetch the catalog from a peer. The timeout was shorter than the lease of a killed
`zone rebuild`, which does delay renewals by 2 minutes.
