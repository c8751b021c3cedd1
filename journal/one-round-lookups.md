# One round trip for a registry lookup

**Its cache of leaves is superseded by [N275](bugs/N275-cached-covering-record.md).**

**Problem.** At five sites the registry workload had a p99 of 217 ms without an attack. [stable-index.md](stable-index.md) describes the two mechanisms
in the store. This file describes their use for DNS, and what else set the tail.

## Who adds the hint

| Option | Judgement |
| --- | --- |
| Each writer of a stripe, with readers that tolerate a hint | Begun and dropped. Imports, updates, signing, splits and the journal all compare or parse values. |
| The leader when it stores a value; every reader of whole values removes it | Chosen. No DNS code changed, and locks got hints too. |

The risk of the second is that a lost hint breaks no answer. A rewrite of the leader's log entries did drop them, and only the count of round trips in
`test/reads` showed it.

Zones of format 2 get their hints in place. A rebuild would have been five lines, but it needs room for a second copy of the zone, and signs it again.

In the registry zone of 1 M names, 29% of the stripes have a hint, which adds 8.7 bytes to the mean fragment. An entry of the table takes about 24 bytes besides its
fragment. By that calculation the signed zone grows by 12%, and the unsigned one by 19%. Leaving the hint out of the coded part would save a quarter of that.

## What set the tail

A temporary log of every slow lookup, with the rounds of each of its reads, found these causes. The runs had 5 servers at five emulated sites, two of them paused,
and 2,000 to 3,000 updates a second, so that the popular names changed about as often as in a fleet. The figures are from one or two runs each.

| Cause | Change | p99 with two sites paused, ms |
| --- | --- | --- |
| A write-back to the local member took no time. The loop concluded that it was not across sites, and stopped asking all members. | Only reads measure the distance. | First second: 303 before; 126 to 42 in the unit test |
| A locked name took three round trips, and a locked page four. | The lock's hint names the status record. The history of versions also covers the queried name. | 295 to 147; this run also had a larger zone |
| The near members are asked before the far one, so their replies are older, and need a write-back. | Their replies to other reads show that they have applied the version. | Plain workload: 116 to 82 |
| A second round used most of the 100 ms for sibling glue. | The wait grows with the usual round. | On 120 machines, late glue fell from 23,000 to 2,000 referrals, together with the row above. |

The wrong guess was that hints and the stable index would suffice. They did for names that do not change. With Zipf traffic, the names that are asked most also change most.

A tenth of the proofs had taken a second round. The likely cause is the shared values: they expired after a second, and the lookups of the next round trip
waited for them after their first read. They are now read ahead at 0.7 s. That cause was not isolated by a measurement, but cold names of every kind now take one round.

## What remains

A name that changed within the last round trip needs its sibling read again, which is 0.7% of the lookups on 120 machines. Both reads are in flight together, so nothing shows
that the change took effect before the sibling was read. Lookups of one name could share the first second read that any of them starts. That would halve the delay, and was not built.

## Two absent stripes

The simulator found a wildcard loop that had never existed: each of its two names was absent when it was read, but never together. The earlier rule had
accepted that on purpose, because absences had no version. The stable index gives them one, so they are now validated like values.

## The page of a proof

| Design | Result |
| --- | --- |
| Cache the pages of an opt-out chain | Built. With the other changes, quorum reads per lookup fell from 2.3 to 1.7, and datagrams from 1.8 to 1.5 times those of a plain lookup. The target was 1.3. |
| Choose a stripe's shard by its page | Not built. A key would depend on the zone's chain, and anyone could aim distinct names at one group. |
| Cache pages at their relay | Not built. It would save the quorum read but not the datagrams to the relay, which are two thirds of all. |

A front end cannot hit the cache for random absent names, which are 30% of the workload. Sibling glue adds 0.2 reads.
