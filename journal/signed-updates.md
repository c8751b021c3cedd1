# The cost of signed updates, and the time to their serial

**Problem.** The registry mix ran at 1.15 times the rate of a6faf98, against a target of over 2, and 600 servers collapsed under 20,000 such updates a second.
Between distant sites, serials were late and updates failed. All figures are from five servers and the generator on 4 cores of a busy machine,
where an unchanged build varies by 15%.

## What each kind costs

`TestCostOfRegistryUpdates` counts the reads and writes with 10 shards.

| Kind | Reads | Writes | Signatures |
| --- | --- | --- | --- |
| Create or delete a delegation without DS records, or change NS records | 0 | 1 | 0 |
| Add the first DS record | 4.4 | 9.6 | 3 |
| Remove the last DS record | 4.5 | 9.6 | 1 |

The last two kinds are 27% of the mix. Each changes about five keys: the name, two NSEC3 records and two pages. With many shards that makes 12 writes, so a
fleet does 80,000 writes a second for 20,000 updates. Such a transaction took about 2.3 ms of CPU time, and a single write 0.25 ms.
A build that counted the log's values found 6.9 for each update, with 2.3 KB: locks 43%, the journal 22%, pages 12%, the history 10%, stripes 8%, and
participant records with their tombstones 8%. The profile is flat.

No key attracts a large share of the mix. The counters of `co` are one for each shard and 0.4% of the values, and mirrors are 0.2%. Three servers do:

- During a pause, every write of the fleet asked the arbiter. Now only those that the journal records do, which is 3.7 of a transaction's writes.
- The sequencer read 13 events for each such transaction, and now reads 4.
- The few signers make 0.55 signatures for each update.

None of this was measured on a fleet.

| Option | Result |
| --- | --- |
| Journal the commit with its number of changes, instead of each lock and release | Built. 4,060 / 4,190 updates/s against 4,440 / 3,910, so no gain in rate, and 5% fewer bytes. No serial waits for an undecided transaction any more. |
| List a small transaction's keys in its status record | Built. 4,630 / 4,690 against the row above. A crash before the status record is stored now leaves locks that only a lookup or writer releases. |
| Wait for a pending change before signing | Built. 5,400 / 4,870 against 5,060 / 4,440, which is near the noise, and 2% fewer writes. |
| Read all pages of an interval at once, and prefetch the first one | Built. 3.4 rounds of reads became 3.0, and then 2. |
| Place NSEC3 records and pages by their hash | Not built. It would halve the writes, but anyone could then compute names whose proofs lie in one group. |
| Keep NSEC3 records only in pages | Not built. It would save 4 of 12 writes, and is the next step. Exports, transfers, renewal and the journal all depend on the stripes. |
| Keep the NSEC3 record when the DS records go | Not built. It helps mostly a benchmark that toggles the same names. |
| Edit the pages after the commit, without locks | Not built. After a crash, lookups would lack their proofs for seconds. |

Together with the changes of the storage path from the same day, the rate is 4,790 / 4,640 / 4,410 against 4,030 / 4,300 / 3,950 of a6faf98. **The target is missed.**

A count never completes if a change precedes the generation, or if its lock was purged with the zone. The sequencer then reads the status record, whose
key is part of the transaction's ID. A change can also be visible before its commit, because a writer releases a lock after a mere read of the status. It holds the serial too.

## The sequencer

A round was a pause and the reads, about 8 round trips, and then the cursor, the serial and the head, about 10. In a busy zone the two halves now overlap, and the serial and
the segments do not wait for the cursor. That halved the time to a serial. Doing the latter in every zone failed `TestSuccessorCompletesTheRound`, because a failed
cursor then costs an empty serial. A signed zone stays slower: its last releases are visible about 6 round trips after the instant, which takes up to three passes.

Publishing a backlog in parts was designed and not built. A part could have no seal, and the last would need the wait of a new generation.
[Another design](serials.md#a-backlog-in-bounded-memory) later bounded the sequencer's memory.

A new serial queued behind the updates of its own process, and each attempt was the youngest transaction. In virtual time, 16 clients on the apex allowed
0 serials in 30 s. With the priority of a split there are about 60.

## Two shared names with syncs of 80 ms

Five front ends and two orders of the names make ten queues. At two writes of 160 ms each, a cycle takes 3.2 s of the deadline of 5, so no write may be wasted.
Each row includes those above it. The first column is `TestContendedUpdatesSucceed`, and the second its model in virtual time.

| Change | SERVFAIL of 192 | Failed runs of the model |
| --- | --- | --- |
| None | 63 | Not run |
| Updates join while the transaction is blocked; its priority is its admission | 72 / 82 | Not run |
| A queue of waiters in the lock | 36 / 51 | Not run |
| Updates with an earlier deadline join too; 8 rounds until a transaction is abandoned | 0 / 0 | 123 of 500 |
| A waiting transaction polls its own status, and restarts at once | Not run | 16 of 1,000 |
| 16 rounds until it is abandoned | 0 / 0 / 0 | 0 of 1,500 |

I expected the first change to suffice. A trace showed that a lock knew only one waiter, so all others raced for the two keys after each commit.
Waiting two rounds before aborting a younger transaction failed 176 of 500 runs, and a new priority for each restart 263. One home for both orders would halve the cycle, but moves the receipts.

## 250 ms between sites

The failures did not end after a stall. An update left the queue with 2 s to spare, needed 2.5 s, timed out, and so kept the window small. The reserve now follows the
mean round. The stalls themselves were shortened by warming the value cache one batch at a time, which cut the stream bytes from 450 and 570 MB in two runs to 230 MB in one.

What remained, 0.55% of the updates, were conflicts on pages of the small chain, whose retry exceeded the deadline. It now releases its locks in the background, and reads everything
in one round. That leaves 0.06% to 0.16%.
