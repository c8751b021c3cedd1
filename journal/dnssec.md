# DNSSEC: where the chain is stored, and who signs

**Its separate stripes for NSEC3 records are superseded by [owning-leaves](owning-leaves.md).**

## Problem

A signed answer needs signatures, and a proof of nonexistence needs the chain record that precedes a name.
Stripes are placed by a keyed hash, so they have no order. Updates must be acknowledged only when they
validate, although the shard leaders that evaluate them must not hold keys.

## Storing the chain

| Option | Result |
| --- | --- |
| Chain records only in pages | The starting design. Export, AXFR, the journal, backup and the secondary would each have to find the one copy of a record that counts, and to handle inactive chains. Not built. |
| Chain records in their owners' stripes, and pages as a derived index | Chosen. Everything else skips pages, and import rebuilds them. It costs one more value for each NSEC3 record, and about two more keys in a transaction that changes the chain. A signed zone of 2 M names under opt-out has 3.1 M values. |

| Shape of an overfull page | Result |
| --- | --- |
| A permanent marker with boundaries | Sequential names give an NSEC tree whose depth grows with their number. Reasoned, not built. |
| A B-link tree whose pages are named by height and lower bound | Chosen. It stays balanced, and a cached interior page needs no invalidation, since a reader that lands too far left follows the upper bound. `TestPagesFindEveryPredecessor` searches through outdated interior pages. |

The first run of the comparison with Knot had 2,964 equal responses out of 2,964.

## Who evaluates a signed update

| Option | Result |
| --- | --- |
| Forward the update to a signer, which commits it | A slow signer cannot be overtaken, because two might both commit. The receipt of the message would also have to travel. Not built. |
| The front end evaluates and commits; a signer only signs bytes | Chosen. A request is idempotent, so it is hedged. The sequencer, the renewal and the first signing use the same call. |

Signers are servers and not gateways, because a gateway has no peer port. A drained server serves as a dedicated one.

| Where the private keys are | Result |
| --- | --- |
| Encrypted in the catalog | Simplest, but every process would hold the ciphertext. |
| Derived from the signers' secret | Nothing to copy, but imported keys need a second mechanism. |
| Sealed files that the signers copy from each other | Chosen. A backup takes the same sealed form. |

## Signing a served zone

The first version froze the zone for the whole command, which is minutes for a registry. It now copies one
serial, follows the changelog, and freezes only for the last deltas. With 300 updates a second on 100,000 names,
on an overloaded machine, all updates were acknowledged and the longest pause was 0.67 s.

Taking over a zone that was signed elsewhere also rebuilds it. Keeping the old chain would have saved a full
transfer, but a delegation changes without a signer only if no unsigned delegation has a chain record, and
another signer need not guarantee that.

## Speed

`benchmarks/dnssec.sh`; docs/performance.md has the absolute figures.

| Target | 300,000 names, 3 cores of a busy machine, 24fb893, 3 runs | 2 M names, 8 cores of an idle machine, bfb2e74, 1 run |
| --- | --- | --- |
| Signed changes at 15% of unsigned: address | 58 / 55 / 52% | 70% |
| The same: first DS record | **11 / 11 / 11%** | 16% |
| 5 times Knot's rate: address | 5.6 / 8.7 / 8.7 | Not measured |
| The same: first DS record | **2.0 / 1.9 / 1.7** | Not measured |
| Delegation changes at 0.9 of unsigned | **0.78 / 0.80 / 0.68** | 1.17 |
| First signing at Knot's speed | **0.98 / 0.95** / 1.25 | 66.6 s, when it still ran twice; Knot not measured |
| Lookups with DO at 0.9 of Knot's per CPU-second | **0.78 / 0.75 / 0.75** | 68,000, against 111,000 unsigned; Knot not measured |

Bold figures miss the target. The Knot half of the run with 2 M names timed out. The lookup figures include segmentation, so resolvers
would see less.

- Lookups: building the answer takes 11% of the CPU time. System calls take 42%, and a proof needs a second read (1.8 quorum reads per lookup).
  A front end skips that read for a question whose last answer needed no proof. This shows no gain at saturation: the ratio to Knot
  was 0.76 in one run before it.
- A first DS record changes 4.5 keys in about 4 shards, which is about 9 replicated writes.
- The first signing spends over half of its time storing the values.
- The unsigned path allocates nothing. In the driver's microbenchmark it took 645 ns at ac01eca and 681 ns at a9d8194, which includes
  other changes. A later change removed the hashing of the apex key from it, and has not been timed on an idle machine.

### At 2 M names, with Knot

Commit 5743cff, on 3 cores of a busy machine that the load generator shared.

| Target | Three alternating runs | Verdict |
| --- | --- | --- |
| First DS record at 15% of unsigned | **14** / 18 / 16% | 2 of 3 runs |
| The same at 5 times Knot's rate | 19 / 17 / 15 | Met |
| Address changes at 15% of unsigned; at 5 times Knot's rate | 81 / 65 / 62%; 58 / 85 / 93 | Met |
| Delegation changes at 0.9 of unsigned | 1.12 / 0.98 / **0.86** | 2 of 3 runs |
| First signing at Knot's speed | **0.84 / 0.93 / 0.95** | Missed |
| Lookups with DO at 0.9 of Knot's per CPU-second | **0.82 / 0.72 / 0.78** | Missed |
| Signed p99 within 1.5 of unsigned (one machine, 500,000 names, 20,000/s) | 0.98 / 0.93 / 1.06 | Met there; not measured on a fleet |

The ratios to Knot's updates rose because of the size and not through a change here: Knot falls from about 550 a second at 300,000 names
to 70. Its earlier run at this size had stopped because its default journal cannot hold the signatures. The earlier miss for delegations was
probably the benchmark's: a first load after signing shared the cores with background work, and cost 1,100 µs per update against 350 later.
The script now waits for idle servers. The runs differ by more than the margins of the two targets that were met twice.

- A first DS record costs about 3,000 µs of CPU against 300, in a flat profile. It stores about 24 values where an unsigned change stores 3
  (counted from the protocol). Placing neighbours of the chain in one shard would cut that, but would let a flood choose its shard.
- Of the first signing's CPU time, about 28% is ECDSA in Go's library, 16% the command, and most of the rest the storage of the new copy.
  The maintainer's scan that followed each signing is now skipped; its gain was not measured by itself.
- A later profile of the first signing, with 500,000 names on 2 cores, showed both cores busy throughout: 21% ECDSA, 17% the command, 17% the
  shards' loops and 11% Pebble's compactions. No small change would gain the missing tenth, and none was made.
- A cache of proofs would spare the second read, but would serve superseded NSEC3 records. Not built.

## What went wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| Under opt-out, an empty non-terminal above an unsigned delegation had no NSEC3 record, as RFC 5155 allows. With a wildcard at the apex, NXDOMAIN below it cannot be proven. | Random updates with a concurrent reader | Such names stay in the chain. |
| A page that was read before a concurrent change could look unchanged after an edit, and so stay out of the transaction. | Reasoning | Every page that an edit visits is a condition. |
| After a rejected attempt, the next one waited for the first one's locks: 200 ms for each update. | A unit test that took 37 s | Release them first. |
| A zone that had never changed has no history, so its first signing fell back to the frozen mode and ran twice: 67 s for 2 M names. | The benchmark | Compare the serials first. The fallback is now reported, and tests forbid it. |
| Knot 3.2.6 leaves NSEC records below a delegation that an update has added. The chain check refused its zone, and the secondary stopped following. | Random updates at a signing Knot primary | Occluded NSEC records are stored but not indexed. |
| A transaction kept its locks while it waited for the end of a rebuild, which waited for a serial, which waited for those locks: 2 s of refused updates. | Counting refusals in the rebuild test | It restarts when it meets a freeze. |
| For a DS query below a parent that is also served, Unbound looks for the child's name servers at their listed addresses. | The test's log | A stub for each zone, and `do-not-query-address`. |

## Whose clock dates a signature

Every process used its own, so one wrong clock made a zone bogus, and the renewal did not repair it.

| Option | Result |
| --- | --- |
| A signer refuses a request whose time differs from its own | The front end is usually its own signer, and a process with a wrong clock could then sign nothing. Not built. |
| The median of the signers | One dedicated signer would be a single clock again. Not built. |
| The median of the metadata group, read once a minute and advanced monotonically | Chosen. With two of five servers and the command line 10 days ahead, the signed zone passed `dnssec-verify`. |

## Three tests that failed on slow processes

The failures with the race detector had been put down to a lack of CPU time. Two of them were faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Signatures of 20 s expired | Renewals took names in hash order, so concurrent ones shared pages and aborted each other. A pass over 390 names took 5.5 s after its scan, and one over 714 took 8.3 s. | Each renewal has a range of the chain: 0.9 s and 4.0 s, run beside the old build. |
| A fourth full transfer | No server ran the sequencer for 15 to 33 s after the catalog's leader was paused, because an idle group expects a heartbeat only every 15 s. Transfers then got SERVFAIL, after which a secondary asks for the whole zone. That last step is inferred: 10 runs showed the gap, and none the fourth transfer. | The catalog shard's idle heartbeat comes every second. |
| SERVFAIL during a rebuild | The last step outlasted the 5 s of an update, 11 times in one run. | None. The test resends the signed message, which its receipt makes safe. |

## Not solved

Algorithm rollovers need two ZSKs to sign at once, and are not built.

## Signatures of 20 s on 2 cores

`TestSignedZoneStaysValid` failed in about half of its runs on 2 busy cores, because signatures expired before `dnssec-verify` had read
Knot's copy. I had suspected the serials. A build that logged each stage showed two different situations.

**With too little CPU time, the verifier was the slowest stage.** `dnssec-verify` needs 0.11 s of CPU time and took up to 9 s. `dev` gives
each server its own session, and Linux divides CPU time among sessions first, so the test and all its tools share one nineteenth of the
cores beside three clusters. The tests' external programs now have their own sessions too, and it takes at most 1.2 s. The first table of
runs below was measured without that. Renewal was late too: it began with 9 s left, and ended with 1.5 to 6.6 s left.

**With slow syncs, the renewal was the slowest stage.** A serial took about 1 s in both situations.

| Cause | Cost in the traces | Change |
| --- | --- | --- |
| A signature became due only after half of its validity, and then waited for the next scan. | 1 to 2 s | It is due if it would pass the half before the next scan. Scans are half as frequent. |
| Each scan raised an export barrier, which paused the zone's updates and serials. It outlived a killed maintainer until it expired. | 5 s | A scan pins each shard at its own instant. |
| A former leader of the catalog shard finished its pass, and competed with its successor for the same keys. | 4 s | A pass ends with the leadership. |
| A renewal that had lost a race started again as the youngest transaction, waited for the updates in flight, lost to them, and was halved again. | 2.5 s | Every attempt has the priority of the first. |

The table gives the validity that the oldest signature had left in Knot's copy, as the range of the minima of the runs. The machine ran other work.

| Build | Three tests on 2 cores: passed | Left, s | Two tests, syncs of 30 ms: passed | Left, s |
| --- | --- | --- | --- | --- |
| Before | 9 of 18 | 2.4 to 6.6 | 0 of 2 | Expired |
| Earlier renewal; a barrier only in rollovers; releases in the background | 3 of 3 | 8.0 to 9.2 | 2 of 2 | 0.3 to 4.0 |
| The same with 16 concurrent renewals of 16 names (rejected) | 2 of 3 | 5.4 to 6.2 | 1 of 2 | 2.5 to 3.3 |
| The second row, and a pass ends with the leadership | Not run | | 5 of 6 | 0.2 to 2.3 |
| **All changes** | 18 of 18 | 6.0 to 9.6 | 6 of 6 | 0.8 to 3.3 |

**Slow syncs on busy cores still fail about one run in six.** With syncs of 30 ms on average and two or three tests on 2 cores, a quarter
of the renewals of 64 names lose a race with an update, and a pass lasts until its last retry. Signatures that become due meanwhile wait
for it. These attempts were measured there, with 6 to 18 runs each. The figure is the validity left in Knot's copy, at the tenth
percentile of all samples.

| Variant | Left, s | Verdict |
| --- | --- | --- |
| The changes above | 3.0 | |
| The wait for a rollover's serial runs beside the renewals | 3.7 to 4.4 | Kept |
| The same, without the priority of the first attempt | 3.3, against 4.4 beside it | The priority stays, although its gain is near the noise. |
| A lost renewal is divided into concurrent parts of 8 names | 4.0 | No gain |
| That, with 16 concurrent renewals of 64 or of 24 names | 2.8 or 3.4 | No gain |
| A signature is due earlier when passes are slow | 3.4 to 3.6 | More renewals lose more races. |
| A pass starts while the retries of the last one run | 2.3, against 4.0 beside it | Worse |

The traces also showed a fault of the [serials](serials.md#what-failed). The earlier renewal makes about 13% more signatures (calculated).
Writing pages and stripes one by one, without a transaction, would avoid the races. It was not built, because a paused maintainer could
leave an older signature in a page than in its stripe, where no scan looks.

A scan without a barrier can miss a record that a split moves, which is harmless for a renewal but not for a rollover. A rollover therefore
waits for a serial and reads that. This also closed a gap: its waits used to start even if no secondary could transfer the change yet.

One of the failures was no expiry. **A front end served an NSEC3 record whose ZSK had been removed 30 s earlier.** Its cached copy of a
shared proof was a minute old, and the refresh is an optional read, which a late reply or a lock defeats. A cached value now carries the
version of the zone's keys, which every pass raises and publishes. Limiting its age to the propagation delay was rejected: with a delay of 0,
every negative answer would then depend on the shards of the apex.

## How long a retired ZSK stays

The wait was the highest TTL in the last scans. A record whose TTL had been lowered could stay in a cache for longer, and a validator behind
that cache then got its signature without the key. `TestNoAnswerIsBogusThroughAZSKRollover` shows this with two Unbound processes. RFC 7583
gives the wait as the time to sign, the propagation delay and the highest TTL of a signature. I could retrieve that formula only as BIND's
source quotes it, and not the text of RFC 6781.

| Option | Result |
| --- | --- |
| Wait for the signature validity | Always safe and one line, but it holds back the next rollover of either key for 14 days. Not built. |
| Remember the highest TTL of all scans | It misses a TTL that is raised and lowered between two scans. Not built. |
| A configured limit, as BIND's `max-zone-ttl` | It refuses updates that are valid. Not built. |
| Record a new highest TTL in the catalog before its signature is stored | Chosen. The value never falls, and is capped by the validity, so a mistyped TTL cannot block rollovers for years. |

The first version recorded the exact TTL. The fault tests use a rising counter as the TTL, so nearly each of their updates then waited for a
command of the catalog. An update now at least doubles the value.

## What a KSK signs

At format 2, a gateway could have any bytes signed with the KSK, and I found no small restriction that held.

| Option | Result |
| --- | --- |
| Only servers may use the KSK, or a signer signs only the key records that the catalog lists | Every peer can write the catalog. A gateway would add its key there, and the maintainer would have the result signed. |
| A signer signs DNSKEY, CDS and CDNSKEY records at the apex only if it holds each of their keys | Sound against a key of the gateway's own. An offline KSK and imported retired keys are not held, so they would need a second kind of sealed file, with its replication and backup. Not built. |

Format 3 made the first option sound, because a gateway can no longer change keys in the catalog ([B1](bugs/B1-gateway-administers.md)). `Keys.AuthorizeMessage` lets a KSK sign only
the key records that the catalog lists, so the second option is not needed.
