# NSEC3 records only in their pages

**Problem.** A quarter of a registry's updates change the NSEC3 chain. Each changed five keys: the name, two stripes of NSEC3 records, and the pages that repeated those.
That took 11.5 writes in three rounds, and every cell had to invalidate each key twice. [update-packets](update-packets.md) has the counts.

## The limit

An update needs one log entry, and a change of the chain also needs two signatures on average. On five saturated servers the signatures are 4% to 6% of the profile,
and no function has more. The time follows the number of stored versions, so the limit is **one write for each update, with 1.5 keys**. Colocation comes within 5% of that count
on five servers, and the mix then still takes 0.35 to 0.39 ms, against 0.54 at 2f04df9. Removing writes alone therefore cannot triple the rate on five servers.

## Each change by itself

`TestCostOfRegistryUpdates` counts the first DS record of a delegation, with 10 shards. With more shards, fewer keys share a write.

| Step | Keys | Reads | Rounds of reads | Writes |
| --- | --- | --- | --- | --- |
| 2f04df9 | 4.4 | 4.4 | 2.0 | 9.6 |
| Leaves own their records; four entries for each root | 2.5 | 2.4 | 1.4 | 6.6 |
| Two entries for each root, which makes lookups cheaper | 3 | 2.9 | 1.7 | 7.2 |
| Eight adjacent roots share a shard, and the first round reads both neighbours there | 3 | 3.9 | 1.1 | 6.0 |
| [Colocation](colocation.md) | 3 | 4.1 | 1.1 | 1 |

The second row was run beside 2f04df9 with a script that is not in the repository (five servers and the generator on 10 idle cores, 500,000 names, three alternating runs):

| Build | Updates/s | CPU ms | Disk KB | Network KB |
| --- | --- | --- | --- | --- |
| 2f04df9 | 14,100 / 15,300 / 15,800 | 0.58 / 0.54 / 0.52 | 29 | 12.2 |
| Leaves own their records | 16,800 / 18,500 / 16,800 | 0.48 / 0.43 / 0.49 | 24 | 10.3 |

I expected a third. A process joins its releases when it has only ten shards to write to, so five servers had already saved most of those writes.

Blocks let an attacker name 8 pages of one group in place of one. Relays merge the reads of a key, so that multiplies a small constant.
The stripes keep their secret placement.

## A tag for each leaf, not a flag for the zone

The first design converted a zone by a rebuild, which needs a second copy, restarts the history and costs every secondary an AXFR. A leaf that states its own
range needs no catalog: the leader finds the owned entries that differ, and journals them as it does the records of a stripe. A zone can then hold both kinds of leaves,
and the conversion is a series of transactions that move records between keys, as a split does. The sequencer already gave such moves no serial.

The moves do enter the history. In a zone without updates, the next delta holds the whole chain twice, and may exceed the memory of an IXFR. Leaving them out
was rejected, because an AXFR beside the conversion would miss or repeat records. A converted zone keeps the names of its roots, so it gets blocks only by `zone rebuild`.

A leaf that an edit has only read must still be a condition. It may predate the stripe that was read with it, and then lacks the record that the edit should remove.

## Not built

| Option | Reason |
| --- | --- |
| A lock that stores the new page as a difference | Cells get a marker and no bytes for a lock. In the core it saves about a tenth of a transaction's bytes (calculated). |
| No invalidation for a release | It is safe, since the key is a marker in every cell. But the entry would still commit behind the held entries of other updates. |
| The stripe as the status record | It saves two writes, but readers, sweeps, exports and the journal would all need a second kind of decision. |
| The deletion of the status record in another write | A front end deletes about one record a second in each of 120 shards, so few would share a write. |
| Reading before the deletion of a name, which the leader refuses if it has DS records | It saves that write, and costs every other deletion a read. |
| Reads at the leader | A write's response holds 128 bytes. The reads now take one round, in the datagrams of two groups. |
