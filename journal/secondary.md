# Applying a primary's changes

**Problem.** A migration needs the cluster to follow the old primary at the registry's rate, 60,000 changes a second in a backlog, without
ever showing part of a serial.

**Design.** The deltas that are waiting become one transaction of up to about 32,000 records, which includes the SOA record. That record is
the condition, so a second follower or a repeated attempt fails on it, and the follower needs no lease.

The follower reads the stripes, edits them, and swaps them. The alternative is to send operations that the leaders evaluate, which needs no
read. It was rejected because an update ignores the deletion of an absent record, while a secondary must notice it and transfer the whole
zone, and because the pages of a signed zone need the old values anyway.

| Change | Read | Edit | Commit | Changes/s |
| --- | --- | --- | --- | --- |
| First version | 480 ms | 70 ms | 230 ms | 42,000 |
| Six parts of the read in flight | 200 ms | 80 ms | 210 ms | 63,000 |

The times are those of a typical transaction of 33,000 new names, on 5 servers and 7 cores of a busy machine, one run each. I had expected
the commit to dominate. The client's `Read` sends 512 keys at a time and waits for each part, so the read took 64 round trips. Reading the
next transaction during the commit of the last would gain more, and is not built.

Knot was the first primary of the benchmark. It took 0.4 s for each update of 1,000 names, so BIND builds the backlog now.

**Expiry** is a flag in the catalog, which the follower sets. A time in each front end's cache would have worked without the metadata
group, but puts a clock comparison and a refreshed value on the path of every lookup.

**Promotion** reuses the freeze of a replacement as its fence. A separate paused state would have stayed behind after a crash of the command.

**Primaries that deviate.** A list of RCODEs decided the fallback to AXFR, and missed SERVFAIL, REFUSED, an empty answer and a closed
connection. Now any IXFR that delivers no delta is followed by an SOA query, and by AXFR if the serial is newer. One that has delivered a
delta is repeated instead, so that a brief fault does not transfer a large zone. The first test of expiry passed on the old build too,
because it matched a label of `zone status`. It now requires SERVFAIL.
