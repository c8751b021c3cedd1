# A zone without one of its groups

**Problem.** With three members of the apex's group paused, DNSKEY got SERVFAIL, and Unbound resolved no name of any group. The same held for
the page with the apex's NSEC3 record, the root page of an NSEC chain, and any flagged anchor. With any group down, the key maintainer
could not pin every shard, so no signature was renewed.

## Where the shared values live

None of the rejected options was built.

| Option | Judgement |
| --- | --- |
| Serve the front end's cached copy | A front end cannot tell a dead group from its own partition, so it could serve old records. A restarted one has no copy. |
| Keep the values in the catalog | Each change and each new signature would need the metadata group, whose servers also form a data group, and a publication in every shard. |
| A copy in every shard | Any unavailable shard would stop the updates of the apex, and each would be a transaction over thousands of shards. |
| A flag in the primary that makes its leader refuse a write without the mirror | It needs no list of writers. But setting the flag changes the apex's version a second after an update, which fails conditional updates. |
| Two mirrors at fixed offsets, written by the same transaction | Chosen. |

One mirror would do while the groups are as `placement.Plan` made them. After moves they are arbitrary, and the chance that three servers
hold a quorum of all copies falls from about 1/G to 1/G² for G groups. The price is that a change needs three groups.

## Renewal

A renewal by name writes the stripe, its pages and its mirrors, and so fails if any of them is unavailable. The NSEC3 record of the apex has its
own stripe, in yet another group. During an outage each value is therefore renewed alone, since signatures change no record. Copies of one chain record can
then have different signatures, which the comparison of proofs had to allow. A scan now also reads pages and mirrors, so that a rollover waits for them too.

## What went wrong

- The first version removed the mirror's tag from the read's result. Concurrent lookups of one key share that result, so all but the first
  saw no mirror. Only the test on real processes, with 50 concurrent queries, found it: 37 of 150 names resolved instead of about 100.
- The front end at first evaluated every change of a mirrored stripe, as in a signed zone. Replacements of an unsigned zone's wildcard by 16 clients
  fell from 1,091 to 45 a second. The leaders of the mirrors now repeat the operation, so the updates share transactions again. That gave 547 a second against 2,229
  without mirrors, and 101 against 672 for one client. Each figure is from one run on a busy machine.
- A mirror that is written before its format or flag is published can be outdated by a writer with an older catalog. Writers therefore wait for that publication.
