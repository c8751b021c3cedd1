# One store, everything else above it

**Problem.** The design has four replicated things: stripes, the zone catalog, placement and transaction state. Each needs
restart, stale-disk detection, rebuild and replacement, and those are the parts that nobody had model-checked.

**Options.**
1. A separate state machine for the metadata group, and intents inside the shard state machine, as the design sketches.
2. Shards store opaque values, with two writes: compare-and-swap, and "run this pure function at the leader". Everything else is
   a client of that.

**Choice: 2.** The metadata group is shard 0, so it got rebuild and replacement with no code of its own, and a linearizable
catalog read is a leaderless quorum read. Intents and status records are values. The cost: a metadata value is striped like any
other, so a change first fetches fragments (one more round trip, off every hot path). Option 1 was not built.

**Keys carry the zone ID.** The design hashes zone and name into 128 bits. Deleting or exporting a zone then needs either a zone ID
in every fragment (4 bytes x 5 of a 300-byte budget) or decoding every record. With 32 bits of zone and 96 of hash a zone is one
key range. The chance of any collision among 40 M names is about 1e-14.

**Purging is local, not a log entry.** A server deletes a zone's range when its cached catalog says that the ID is dead. The trap,
found by reasoning: a member that has purged but lags in its log could reply "absent" under an old catalog version, and win.
So a purge first raises a server-wide floor on the catalog version in replies, and rebuild pages carry that floor.

**Request IDs without clocks.** A resend is safe only while the leader remembers the ID. Each request carries `Since`, an index
that the shard had applied before the first send; a leader that has forgotten anything after it answers "expired". My first plan
was to send with an old hint and retry on "expired" if no earlier attempt was open. That is wrong with duplicated datagrams: one
copy applies, a late copy expires, and the retry applies again. A cold front end now sends a probe first, which also finds the
leader. Wrong guess: that loads could use the same rule. A 2 M import on 4 busy cores failed three times on expired loads, so a
load is now sent anew with a fence that expires the copies of its first request.
