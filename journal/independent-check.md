# The check of cells under power losses, wrong clocks and distance

A model that wrote none of the product built `benchmarks/promises.sh` and ran it. **No run showed a wrong answer or a lost update.** It found
[one bug](#a-killed-import-blocked-zone-sign) that delayed commands, which is fixed.

The table adds three runs on 7 cores of one machine. Seed 4 ran on `373c8061`, which has that fix. Seed 2 ran on `35a178bc`, which had seven of the nine campaigns, for 150 s each.
Seed 3 ran on a state between the two. Rows overlap, and a full transfer counts as one operation per register.
Lookups without an answer count only for promise 4. A fault is one injection into any number of processes.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | Names that are written once, in every later lookup and AXFR, and at the end without 2 domains | 860,442 | 758 | Holds |
| 2 | Linearizability and versions of changing names, at all front ends of the core and the cells | 1,868,166 | 758 | Holds |
| 3 | Every answer and transfer against unique values, and 20,000 imported names | 4,097,661 | 758 | Holds |
| 4, at light load | Open-loop lookups from the start of each attack; a failure counts as infinite | 66,664 | 23 | Holds: the worst p99 of each run is 50, 51 and 103 ms |
| 5, never half-applied | Updates of several names, in lookups and AXFR | 819,346 | 758 | Holds |
| 5, without a quorum | Updates sent while 3 or 5 domains of the core are down | 3,461 | 493 | Holds |
| 6 | Every name is read after half of each domain of the core and of a cell has failed | 62,624 | 73 | Holds |
| Contended and repeated updates apply once | One order of all conditional updates of 4 names, their copies and their lookups | 73,145 | 758 | Holds |
| Signed answers validate | Signatures and NSEC or NSEC3 proofs of each answer | 1,091,939 | 347 | Holds |
| A serial is one content | IXFR against AXFR; `dnssec-verify` of each signed AXFR | 6,414 | 758 | Holds |
| A zone command has the effect that its exit code states | Linearizability of names and ZSK under `import --replace`, `--diff`, `sign`, `unsign` and `delete` | 523,372 | 758 | Holds |

The faults were 256 power losses, 130 pauses, 106 kills, 95 settings of wrong clocks, 82 partitions, 31 one-way partitions or losses, 18 cells removed and added,
16 zone rebuilds, 6 drains, 6 suspensions, 6 lost pairs of disks and 6 floods. The power losses changed or removed 1,402 files, and updates went on without a cut-off cell 48 times.
Clients got 101,370 acknowledgements, and 2,232 of 3,874 zone commands succeeded. The others were killed, met a fault, or did not fit the zone's state, such as `sign` of a signed zone.

**The repetition after the last fix** was seed 5 on `05aa7810`, on 14 cores with 150 s for each campaign. Every row held, with 1,563,625 operations and 299 faults, of which 92 were power losses and 33 wrong clocks. The worst p99 was 49 ms.

## Method

Each campaign has a core, two gateways and one to three cells at 2 to 300 ms, as 12 to 22 processes. One spreads the core itself over up to 100 ms, and one has a cell without leases.

- **Power.** Each process has its own ext4 file system on a loop device. After SIGKILL it is shut down without a flush and mounted again. The runtime marker and the uptime are reset.
  Each sync of a log takes 4 ms more, so that a loss can fall between a write and its sync.
- **Clocks.** A time namespace offers only fixed offsets, and none of the wall clock. A build overlay therefore adds an error, from a mapped file, to `time.Now`, `CLOCK_BOOTTIME` and the timestamps of datagrams.
  In four campaigns the cells run 1.9% slow and the core 1.9% fast, and the clocks of two domains stand still, run at up to ten times the rate, or step by up to a year.
- **Load.** Beside the fault suite's recorder, four counters are read at every front end directly after each acknowledgement. The operator of the zone commands generates each ZSK, so a signature shows which `zone sign` is in effect.

## Planted violations

`benchmarks/promises.sh --planted` reported all 14 on `b2263153`, each under its promise.

| Promise | Patched bug | Fault beyond the promise |
| --- | --- | --- |
| 1 | The log is not synced | |
| 2 | A read ignores the lease; a commit precedes the invalidation; a lease ignores a suspension | Three slow clocks in a cell |
| 3 | An address is changed after its checksum | |
| 4 | | Three domains paused |
| 5 | A lock is read as committed | An outage of two domains is recorded as one without a quorum |
| 6 | | Evacuation is turned off |
| The other four | No copy is recognized; wrong signatures; a transfer has later changes; the catalog is not published | |

The first attempt missed three. Copies within one second were still recognized, and one wrong signature in 256 reached no sampled answer, so only other rows reported those two. The third broke the set-up.

## A killed import blocked zone sign

A killed `zone import --replace` keeps its reservation for 2 minutes, and only an update of the zone aborted it earlier. In a zone without updates, `zone sign`, `zone unsign` and `zone rebuild` failed meanwhile with
"another command replaces it", as they do in `2f04df9`. They now abort it as an update does, after 2 s. `TestRebuildAbortsCrashedImports` requires that.

## Mistakes of the checks

- The first overlay left the cells silent. A timerfd followed the host's clock and so expired before its time on a slow one, and the read loop did not set it again. A real machine has one clock for both.
  The overlay now makes the loop set its timer after each wake-up.
- The contended load signed its lookups by mistake, so cells rejected them, and the `cells/` jobs read those names only in the core. They are now unsigned.
- With times of day up to 100 s off, `zone sign` and imports of signed zones failed, because three clocks must agree within a minute. That is a clear refusal, and the campaigns now stay within 25 s.

**Not checked:** promise 4 at 45% load or under a full flood, torn sectors, separate machines, the HTTP API, `max_stale_age`, key rollovers and upgrades. On ext4 any sync commits all directory changes, so a missing sync of a directory
can pass. Timers keep the host's rate on a slow clock. A cell that stays revoked for 14 s is replaced, so the longer return delays never end.

# The check after narrow zones, renewals without locks and joint updates

A model that wrote none of these changes checked those since `4aeba2a`. **No run showed a wrong answer or a lost update. One showed a
[signature that was not renewed](#a-signature-that-a-longer-validity-missed),** which is fixed.

All runs used 8 cores of one busy machine, with up to 14 tests at once. Each of the suite's 75 tests passed: 72 on `d18db0e` with the campaign
seed 123, and the 3 that run alone with seed 122, on the same code without `6ac32fa`. Rows overlap, and a snapshot counts as one operation per register.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | Lost and damaged disks; SIGKILL of all | 308,050 | 679 | Holds |
| 2 and 3 | Every scenario | 2,497,372 | 3,251 | Holds |
| 5 | Three domains down; minority partitions; groups without a quorum | 341,465 | 94 | Holds |
| 6 | Spreading failures; outdated gateways | 24,021 | 21 | Holds |
| Narrow zones are widened, and secondaries follow | Growth of both clusters to 10 servers during random faults | 38,624 | 58 | Holds |
| No update makes a renewal fail or wrong | Renewals beside contention, a rebuild and a rollover | 78,037 | 82 | Holds after the fix |
| Contended updates apply once, and continue | Random faults; front ends that fail with their locks | 124,829 | 164 | Holds |
| A backlog keeps the history | 72 MiB of changes while sequencers fail | 11,587 | 8 | Holds |
| A serial is one content, and serials continue | Splits, secondaries and failing sequencers | 390,934 | 296 | Holds |
| Signed answers validate | Rebuilds, rollovers and cached proofs | 230,725 | 395 | Holds |
| Relayed and combined reads are current | Random faults and packet loss, with up to 60 servers | 128,347 | 218 | Holds |
| Restored machines form no quorum | Lagging members; returns after an evacuation | 65,691 | 146 | Holds |
| Flooded front ends answer correctly | Random faults and packet loss | 31,461 | 58 | Holds |
| Upgrades, and a return to `a6faf98` | Random faults; contended updates | 78,022 | 101 | Holds |

On `307c8f5`, nine scenarios of relays, combiners, floods, cached proofs and growth passed again with seed 124, with 283,373 operations and 321 faults.
Nine workloads of `benchmarks/interfaces.sh` passed there too, among them those of RFC 2136 and of PATCH. Ten times the clients left at least 87% of
the usual goodput, and no process exceeded 568 MiB.

**Not checked:** separate machines, power loss, wrong clocks, distant sites, AF_XDP, the grid of 185 servers or more, the new scenarios with slow syncs or on
2 cores, a backlog of a signed zone or above 256 MiB, the widening of a large zone, and the other 14 overload workloads.

## A signature that a longer validity missed

`TestRenewalsRaceWithUpdatesDuringFaults` makes every signature due by raising the validity. In its first run, one signature kept the old validity. Its update
began with the policy change, and was acknowledged half a second later, after the kill of a server. The maintainer published the catalog before its scan only after a
change of keys, so the shards still accepted that signature. The next scan follows a fourteenth of the new validity. After a rise from 14 days to a year,
the signature would therefore have expired 12 days before that scan, without an alert.

The maintainer now publishes a new policy first. The shards are not pinned at one instant, so a scan can still miss a committed transaction, and a second
pass follows at once. That second case comes from reading the code; no run showed it. A unit test requires both steps.

The first run of the backlog scenario also failed, because the test read the metrics of a server that was starting. `findSequencer` now polls again.

## Held retries with two domains out

`bench attack` ran 20 servers on 5 cores for 8 s, with 30,000 names and 78,700 registry lookups a second, which is 45% of the capacity of `4aeba2a`. The builds of each
series ran alternately, and the cells give p99 in ms. No answer was wrong.

| Series | Build | Two domains paused | Two domains cut off |
| --- | --- | --- | --- |
| 1 | `4aeba2a` | 44 / 70 / 56 | 176 / 74 / 168 |
| 1 | `7e8bb36` | 55 / 254 / 74 | 90 / 311 / 201 |
| 2 | `4aeba2a` | 58 / 152 / 115 | 61 / 201 / 117 |
| 2 | `1106198` with the fix above | 41 / 48 / 54 | 57 / 65 / 66 |
| 2 | The same without held retries | 63 / 45 / 58 | 176 / 56 / 57 |
| 3 | `4aeba2a` | 209 / 102 / 104 | 147 / 66 / 63 |
| 3 | `307c8f5` | 32 / 59 / 76 | 96 / 279 / 90 |

The first series suggested a regression, which the others did not repeat. The new builds were faster in 11 of 18 pairs, and their medians are 55 and 90 ms, against 102 and
117 ms. They also had the three worst runs, and missed promise 4 in four runs, against two. The machine's load average was 72 to 203 on 32 cores, so these
runs cannot decide a small difference. A fourth series had 10 cores of a quieter machine, at the same rate. Paused, `4aeba2a` had 12.3 / 12.0 / 10.2 ms and `307c8f5` 10.2 / 12.8 / 12.5 ms.
Cut off, they had 15.1 / 12.5 / 11.0 and 18.9 / 13.8 / 11.5 ms. No lookup failed.

## Mutations

| Scenario | Mutation | Caught in the first run |
| --- | --- | --- |
| Growth | The rebuild stores the names that were created meanwhile under narrow keys | Yes |
| Renewal | The leader replaces the signatures of an RRset that has changed | Yes, with both kinds of chain |
| Contention | A joint transaction does not recognize a copy among its own updates | Yes |
| Backlog | The sequencer drops the last chunk | Yes |

In a traced run of the backlog scenario, three processes began the same round five times before one ended it.

# The check after the journaled commits and the lock queues

A model that wrote none of the product checked the changes since `a204acc`. **No run showed a wrong answer or a lost update, but the runs
[missed a loss of log entries](#what-the-check-missed) that a review found.** The contended scenarios [time out on slow disks](#contended-updates-on-slow-disks).

All runs used one machine, with up to 12 clusters on 13 cores. Each of the suite's 70 tests passed on `ec14efb`: 66 with the campaign seed 112, and
the 4 that run alone with seed 111. The 66 also passed on `5df6a0d` with seed 111, and the table adds those runs. Rows overlap, and a snapshot counts as one
operation per register.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | Lost and damaged disks; SIGKILL of all | 780,836 | 1,435 | Holds |
| 2 and 3 | Every scenario | 6,568,573 | 6,166 | Holds |
| 4, at flooded front ends | `test/fault/flooded-latency`, at 200,000 queries a second each | 240,000 | 4 | Holds: p99 of 10, 11, 15 and 16 ms |
| 5 | Three domains down; minority partitions; groups without a quorum | 648,773 | 188 | Holds |
| 6 | Spreading failures; outdated front ends | 193,711 | 117 | Holds |
| General congestion moves nothing | All peer traffic through a queue of 1 Mbit/s | 50,116 | 6 | Holds |
| Restored machines form no quorum | Lagging members; returns after an evacuation | 156,852 | 177 | Holds |
| Relayed and combined reads are current | Random faults and packet loss, with up to 60 servers | 241,437 | 347 | Holds |
| Flooded front ends answer correctly | Random faults and packet loss | 106,411 | 200 | Holds |
| A serial is one content, and serials continue | Splits, secondaries and failing sequencers | 2,274,235 | 1,155 | Holds |
| Contended updates apply once, and continue | Random faults; front ends that fail with their locks | 953,033 | 340 | Holds without slow syncs |
| Signed answers validate, and signatures are renewed | Rebuilds, rollovers, and two servers down for a whole validity | 743,609 | 736 | Holds |
| Upgrades from `a6faf98` and `6ad9bea`, and a return to `a6faf98` | Random faults; contended updates | 320,838 | 199 | Holds |

`test/upgrade` and 200 concurrent seeds passed on `ec14efb`, and 4,000 simulator seeds on `5df6a0d`, both from seed 700,001.

**Not checked:** promise 4 at 45% load, separate machines, power loss, wrong clocks, distant sites, AF_XDP and VLANs, the lowest rates of paced work, and whether
the socket filter sampled any of the floods. Slow syncs ran with 8 scenarios on `fdd96a5`, and with 3 on `ec14efb`.

## Contended updates on slow disks

With syncs of 30 and 80 ms, the five scenarios without contention passed. The contended ones need 40 acknowledgements, 40 rejections and 40 answered
copies within 2 minutes. A cell with numbers is a timeout before the first random fault, and gives the acknowledgements and the answered copies. Each is
one run, and the load beside it varied.

| Scenario | Sync | `a6faf98` | `a204acc` | `fdd96a5` | `ec14efb` |
| --- | --- | --- | --- | --- | --- |
| Random faults | 30 ms | | | Passed | |
| Random faults | 80 ms | 189, 23 | 204, 38 | 356, 16 | 376, 25 |
| Packet loss | 30 ms | 233, 37 | | 453, 18 | |
| Packet loss | 80 ms | 120, 12 | | 290, 16 | 385, 18 |
| Signed zone | 30 ms | **Passed** | | 192, 17 | 206, 39 |
| Signed zone | 80 ms | 62, 11 | 68, 10 | 59, 7 | 96, 10 |

Transactions on the same names run one at a time. A copy finds its receipt only in its own decision, so it queues for the names like a new update, and is
shed like one. In a scratch build, `checkRefusal` also looked for the receipt after `kv.ErrOverloaded`, and the signed zone passed at 30 ms in its one run.
That change is not in the product, because it adds a write for each shed update and I did not measure it under overload.

Four timeouts on `fdd96a5` also reported seven violations: four wrong RCODEs and three unwritten counters. A timeout skipped the final reads. Each
response came at least 5 s after the last lookup of its names, and an increment with an unknown outcome can explain it, so those histories decide
nothing. The final reads now follow a timeout too, and no later timeout reported a violation.

## What the check missed

From `9e79a1c` to `eba554d`, a log that was reset kept its list of disk keys, so a later truncation could delete acknowledged entries. The campaign
and the 4,000 seeds on `5df6a0d` passed with that fault. `eba554d` added a unit test for it.

| New scenario | Mutation | Caught |
| --- | --- | --- |
| Renewal with two servers down | No signature is due | Yes |
| Return to the previous release | Locks have several waiters at format 2 | Yes |
| Front ends that fail with their locks | No writer aborts an abandoned older transaction | No. Presumably the sweeps released the locks. |
| Saturated network | No server detects congestion | In 1 of 10 runs at 1 to 8 Mbit/s, and not at the scenario's own rate |

# The check of format 3, with the mechanisms combined

A model that wrote none of the product started from what the fault suite left out. No register needed a CNAME target or sibling glue, no
delegation was large enough to split, no scenario took one of several groups out under recorded load, and no front end was busy enough to
use its page cache. `test/fault/combined_test.go` adds those. **No run showed a wrong answer or a lost update of this build.** Four faults
of availability were fixed, and two runs [timed out under overload](#two-timeouts).

All runs used one machine, on 6 cores that up to seven clusters and other work shared. Commit A is `9d4d4f3`, with seeds 31 to 33, and B is
`402d7b0`, with seeds 41 to 43. A snapshot counts as one operation per register.

| Promise | How checked | Commit | Operations | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | Two domains down, then two other disks lost | B | 109,625 | 86 | Holds |
| 2, 3, and one instant for a CNAME record or sibling glue | Packet loss; relays during evacuations | A, B | 115,383 | 64 | Holds |
| 2 and 3 through mirrors; `zone undo` | One of three groups down, with rebuilds and 109 undos | A, B | 348,046 | 68 | Holds |
| 5 | Three domains down; minority partitions | B | 103,472 | 43 | Holds |
| 6, and former members | Evacuations; restored machines in a signed zone | A, B | 89,330 | 51 | Holds |
| A serial is one content, also in a secondary | Two sequencers killed or paused | A, B | 187,297 | 34 | Holds |
| The same, and serials continue | A partitioned sequencer; SIGKILL of all; lost disks | A, B | 245,065 | 84 | Contents hold; 1 of 3 runs timed out |
| Contended updates apply once | Random faults, packet loss, a signed zone | A, B | 349,562 | 152 | Holds in 3 runs; 1 timed out, undecided |
| Cached proofs validate | 3,000 signed negative answers a second beside the load | A, B | 24,573 | 25 | Holds |
| An encrypted backup is one valid state | Each is restored into a second cluster | A | 34,184 | 127 | Holds |
| The upgrade from `a6faf98` | A signed primary and its secondary | A, B | 86,378 | 75 | Holds |
| A return to `a6faf98` before the format rises | One scratch run, with a signed zone | `070beed` | 60,506 | 30 | Holds |
| Answers through AF_XDP | One scratch run of `record` over veth devices | `070beed` | 13,013 | 21 | Holds |

**Not checked:** promise 4, separate machines, power loss, wrong clocks, and the renewal of signatures with two faulty servers.

## Findings

1. **An update could disable the mirrors.** The leaders repeat a change of an unsigned mirrored stripe, so the front end locked all three
   copies without a read. With the primary's group down, the status record was unreadable, and every name below an apex wildcard got SERVFAIL
   until the update's deadline. Such an update now reads the home shard first. Other updates of several names still lock without a read.
1. **A new process split delegations at format 2.** The processes of the previous release then refused to delete such a domain from a signed zone.
   Delegations are now split only at format 3.
1. **A rebuild could not follow a zone cut at a split point.** It started again, and after three restarts it refused updates. Split
   delegations had made that reachable by ordinary registry updates. It now signs the stripes below the split point.
1. **The parent of a listed split point without a stripe could not be delegated** in a signed zone. The counters include that child and no
   scan finds it, so the update ran until its deadline. The test of the previous finding showed this.

Two reports were no faults of this build. My first CNAME register repeated its data every third value, so a prerequisite held for another
value. And a dangling CNAME record during the upgrade from format 1 came from `6ad9bea`, which gives it without any fault; this build did not, at any format.

## Two timeouts

Both happened on B while the most clusters ran, and the median lookup took 39 and 66 ms.

- `TestSerialsDuringPartitionsAndTotalCrashes` got no further transfer in 2 minutes. The faulty server had been evacuated within 8 s. The
  sequencer then kept losing the apex of the zone whose wildcard is updated most, and moved four times. The same seed passed with fewer clusters beside it.
- `TestContendedUpdatesOfSignedZone` got 17 of its 40 answered copies before any fault. That skipped the final reads, and the checker then
  reported a counter that "was never 1". Increments with an unknown outcome were in progress after the last lookup of that counter, so the
  history decides nothing. The same seed passed on `b3eb401`, with fewer clusters beside it.

## Can the new checks fail?

| Mutation | Caught |
| --- | --- |
| Every value counts as stable | Yes, as an invalid response for a CNAME record |
| The leaders of the mirrors ignore a change | Yes in a campaign run, as an invalid response below a split point. Not in one short run. |

# The check with contended updates and 60 servers

A model that wrote none of the product added scenarios for what the previous check had left out, and repeated the check on the code of
commit `ee3d1bc`. **No run showed a wrong answer or lost data.** The campaigns and the run on machines passed at their first attempt. One test of
the default suite [still fails on slow disks](#failures-of-the-suite-on-2-cores).

The rows for one machine are the campaign seeds 1605770601 and 2549604872: 118 scenario runs on 20 oversubscribed cores, none skipped. The run on
machines had 20 servers and 2 gateways on 10 virtual machines of one core, and the clients on another. Rows overlap. A fault is one injection
on any number of processes, and a snapshot counts as one operation per register.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1. An acknowledged update survives 2 failures | One machine: lost and damaged disks, SIGKILL of all | 552,903 | 1,333 | Holds |
| 2 and 3. Lookups are current, and return only written data | One machine: every scenario | 3,766,482 | 5,554 | Holds |
| 5. Without a quorum nothing is half-applied | One machine: 3 domains down, minority partitions | 149,680 | 86 | Holds |
| 1, 2, 3 and 5 through power loss | Machines: 3 zones, 475 serials, 4 rebuilds of the signed one | 108,054, and 3,688 contended updates | 5 power losses of all and 3 of a domain; 2 partitions; restored machines and disks; slow and full disks | Holds |
| Contended updates apply once and wholly, with the right RCODE | One machine, also with loss and in a signed zone | 6,624 messages, of which 2,940 acknowledged and 1,331 rejected; 1,757 answered copies | 305 | Holds |
| Combined and relayed reads are current | One machine: 60 servers, also with loss | 113,811 | 174 | Holds |
| Relays among 20 servers, and floods | One machine, also with the default budget | 157,260 | 345 | Holds |
| The kernel filter causes no wrong answer, and passes new names | One machine, with loss | 29,335 | 35 | Holds |
| An old ZSK outlasts its cached signatures | One machine | 42,614 signatures against 1,981 DNSKEY RRsets | 70 | Holds |
| Signed zones validate through rebuilds and rollovers | One machine | 464,714 | 388 | Holds |
| Splits keep values; a serial is one content | One machine | 270,116 | 265 | Holds |
| Restored machines form no quorum with lagging members | One machine | 60,395 | 130 | Holds |
| The upgrade from `6ad9bea` loses nothing | One machine | 48,174 | 81 | Holds |
| 4 at flooded front ends, on the earlier commit `a5d31be` | `test/fault/flooded-latency`, 6 times on an idle machine | 719,996 lookups by `dnsperf` | 12 floods of 2 of 5 servers, 200,000 queries a second each | Holds: p99 of 3 to 42 ms, and at least 99.85% within 200 ms |

The floods of the last row arrive over loopback, so their senders do the kernel's work of receiving, and the ordinary load is only 6,000 lookups a
second. On the machines, a fifth rebuild began during the last faults, and my script ended it after 30 s.

**Not checked on this code:** wrong clocks and the upgrade on separate machines; promise 4 at 45% load or on separate machines; the kernel
filter on a network card; and more than 60 servers.

## New scenarios

Each ran with a mutation of the product, to show that it can fail.

| Scenario | Mutation | Caught |
| --- | --- | --- |
| Contended updates | A joint transaction stores only one receipt; loses the earlier operations; skips one stripe of one update; ignores a failed prerequisite | All four, at the first run |
| Removal of an old ZSK | The wait is a quarter of the highest TTL | Yes |
| Kernel filter | The program has a wrong zone ID | Yes |
| Kernel filter | The program misses later split points, or has a wrong zone ID for them | No. Splits by updates never reach the program, so these changed nothing. |
| Combiners, 60 servers | A combiner shares a read that it has sent already | **No,** in two runs. Presumably the read is in flight too briefly on one machine, whose kernel could not delay packets. The simulator has this mutation. |

**Contended updates need their own checker.** The search for a linearization is exponential in the concurrent updates of a register, and
an overwritten value leaves no evidence of a loss. So each update adds its ID to an RRset, whose TTL names the last writer. A lookup
then states which updates precede it, and the check is a topological sort with the real times as bounds.

I lowered the load of two new scenarios before they were in use, and a non-author accepted both changes:

- The contended updates were first sent in an open loop beside the usual load. On 2 cores only a sixth got a response in time, which leaves
  little to check. A front end now gets a burst once it has answered most of the last, and the scenario waits for one further result of each
  kind, where it waited for 40. That collapse was real, and led to the [congestion windows](transactions.md).
- The combiners first had 40 servers on 2 cores, with 30,000 unrecorded queries a second. All servers reported each other as unavailable. On
  4 cores the 3,500 `nft` rules for the packet loss still left too little CPU time. There was no violation in either run. The scenario now sends 6,000
  queries a second, and one rule drops only the datagrams to the servers.

**The exception to "one version, one value"** covered every lookup of a register with a split point. It now covers only a referral from a
split point above the name, which is what the docs exclude.

## Failures of the suite on 2 cores

**`TestConcurrentZoneCommandsWithTwoDomainsDown`** failed in 2 of 2 runs beside three other clusters. Linux divides CPU time among sessions, and
each server has its own, so the test and its 32 commands together got about a fortieth. A session for each command was worse: the servers
starved, and dozens of commands failed. The scenario now runs alone in its package, with the same limits and load, and a command waits 12 s for the
catalog. It has passed all 10 runs since, 8 of them with slow syncs or on 2 cores. I first blamed a read timeout of 1 s, but commands already had 10 s.

**`TestSignedZoneDuringFaults` still fails on slow disks.** With syncs of 20 to 30 ms it timed out waiting for serials in 6 of 8 runs, once
alone on 2 cores. Two more runs failed on a busy CPU, both before the fix of the TTL regression below. No answer was wrong. Its
150 signed updates a second then overload the cluster, and almost half of them hold locks until their deadline. A serial waits for those, so each
AXFR took 5 to 14 s, and the test's follower gives up after 5 s. I did not change that timeout.

| Guess or change | Result with slow syncs |
| --- | --- |
| The transfer resolves locks one by one | Wrong. Its owner measured that nearly all of the time is the wait for the serial. |
| The load's TTLs rise, so each update raised the zone's highest TTL in the catalog | A real regression, and fixed, but the test still failed. |
| A window of 8 updates in each front end | Failed, in one run |
| A window of 3 | Passed, in one run, with 14 instead of 20 decided updates a second |
| A timeout multiplies the window by 0.75, or by 0.5 | Failed, and passed, in one run each |

# The check of commit 0f118f8

A second model that wrote none of the product repeated the check on commit `0f118f8`, after the last change of code. **No run showed a wrong
answer or lost data, and each passed at its first attempt.**

The rows for one machine are the campaign seeds 1281358792 and 67723144: 102 scenario runs on 14 oversubscribed cores, none skipped. The rows
for machines use the 12 machines and the fault plans of [the earlier check](#real-machines). Rows overlap. A fault is one injection on any
number of processes, and a snapshot counts as one operation per register.

| Promise | How checked | Operations | Faults | Result | Commit |
| --- | --- | --- | --- | --- | --- |
| 1. An acknowledged update survives 2 failures | One machine: lost and damaged disks, SIGKILL of all | 460,651 | 1,278 | Holds | `0f118f8` |
| 2 and 3. Lookups are current, and return only written data | One machine: linearizability and versions, in every scenario | 2,892,253 | 4,856 | Holds | `0f118f8` |
| 1, 2, 3 and 5 through power loss | Machines: 3 zones, with 830 serials and 2 rebuilds of the signed one | 124,613 | 5 power losses of all and 3 of a domain; partitions; restored machines; slow and full disks | Holds | `0f118f8` |
| The same with wrong clocks; signed answers validate | Machines: 2 zones, with 610 serials | 128,297 | Skews up to 120 s; steps of a day, a month and a year; loss; a partition; a pause; a power loss | Holds | `0f118f8` |
| 4. p99 within 200 ms | `benchmarks/attacks.sh`, once: 2 cores a server, 143,256 lookups/s (45% of capacity), 10 s per attack | 8,638,367 | 6 attacks on 2 of 5 servers: kill, pause, 10% and 100% loss, delay, flood | Holds: p99 of 7 to 28 ms, none failed | `0f118f8` |
| 5. Without a quorum nothing is half-applied | One machine: 3 domains down, minority partitions | 152,793 | 86 | Holds | `0f118f8` |
| Restored machines form no quorum with lagging members | One machine, with `node confirm` | 54,537 | 133 | Holds | `0f118f8` |
| The same, and the shard heals (finding 18) | Seed 20270108, once | 24,199 | 53 | Holds | `0f118f8` |
| Busy and flooded front ends answer correctly | Machines | 125,919 | 2 machines destroyed and replaced; loss; a partition; a pause | Holds | `0f118f8` |
| Relayed reads and floods | One machine, also with packet loss | 123,768 | 318 | Holds | `0f118f8` |
| The upgrade from `6ad9bea` loses nothing | Machines: mixed builds, then a rebuild | 108,323 | 4 power losses of all and 1 of a domain; an emptied domain; a partition; loss | Holds | `0f118f8` |
| The same | One machine | 34,973 | 78 | Holds | `0f118f8` |
| Splits keep values; a serial is one content of whole updates | One machine | 221,999 | 272 | Holds | `0f118f8` |
| Exports and transfers are current and whole | One machine | 713,790 | 428 | Holds | `0f118f8` |
| Signed zones validate through rebuilds and rollovers | One machine: NSEC, NSEC3, opt-out | 308,279 | 366 | Holds | `0f118f8` |
| A secondary follows, expires and is promoted | One machine | 77,929 | 193 | Holds | `0f118f8` |
| A message applies once, and a late one is dropped | One machine | 27,948 | 36 | Holds | `0f118f8` |
| `shard recover` gives no wrong answer | One machine | 20,866 | 60 | Holds | `0f118f8` |
| Zone commands, the API, backups and withdrawn keys | One machine | 293,411 | 540 | Holds | `0f118f8` |
| Moves and old maps give no wrong answer | One machine | 129,754 | 221 | Holds | `0f118f8` |
| Overload kills no process and corrupts nothing | `benchmarks/interfaces.sh`, once | 16 workloads | Ten times the usual clients | Holds; every concurrent lookup was correct | `0f118f8` |

Three results are slower than one might expect:

- In the campaigns, at a load average above 100, lookups with two domains down had a p99 of 117 and 146 ms with one seed, and of **232 and
  216 ms** with the other. None failed. That load is outside promise 4.
- During the overload of the monitoring endpoints, lookups had a p99 of 336 ms. One overloaded import ended with an unknown outcome.
- In the run with wrong clocks, nothing was answered for the 20 s between the reboot of all machines and the correction of the clocks.
  One domain was a month behind and rejected its certificates, and the others waited for it, as documented.

**Not checked:** promise 4 on separate machines and for a flooded front end itself, where only the authors' benchmarks apply; the kernel
filter; the removal of an old ZSK; the number of relayed reads on the machines, which I failed to read; and more than 20 servers.

## Two acknowledgements of one increment

`TestRegroupUnderLoad` [once counted](regression-tests.md#two-acknowledgements-of-one-increment) 55 acknowledgements for a value of 54, and its
author numbered the messages. **The new test is as strict, and I found no other cause.** In the code, a canceled or blocked write stores no
receipt, a rejection stores its RCODE, and a commit succeeds only from the pending phase. That test's updates change three names, so they
never use a lease. A copy of the same bytes fails its prerequisite, finds the first copy's receipt, and gets NOERROR, as the docs say.

The test passed 46 of 46 runs, with 20,299 increments. A temporary variant then recorded the message of each acknowledgement, with three
workers per counter and continuous regrouping:

| Update | Message IDs | Regroupings | Increments | Second acknowledgements of an identical message | Of a different message |
| --- | --- | --- | --- | --- | --- |
| 3 names | Distinct | 58 | 2,901 | 0 | 0 |
| 3 names | 4 values | 57 | 2,629 | 377 | 0 |
| 1 name, often under a lease | Distinct | 52 | 5,405 | 0 | 0 |
| 1 name, often under a lease | 4 values | 77 | 7,392 | 3,282 | 0 |

The cause of the original failure remains inferred, because its IDs were not recorded. These runs cannot exclude a fault that is rarer than
about one in 10,000 increments.

# The independent check

A model that wrote none of the product recorded histories on real machines, and added scenarios for the cases that the third check had
left out. It found two kinds of wrong answer, one unsafe default and two permanent outages. The runs are on commits from `45a534f` to
`69bd818`, so they do not cover later changes.

## Real machines

20 servers ran on 10 virtual machines of one core, two gateways on an eleventh, and `record` on a twelfth, with an MTU of 1500. The tunnels
between the machines use the same cores, so about 1,000 lookups and 200 updates a second saturated them. These runs say nothing about
promise 4. Each row is one run, with up to five recorders on zones of their own.

| Run | Faults | Operations | Result |
| --- | --- | --- | --- |
| Upgrade from `6ad9bea`, then a rebuild | 4 power losses of all, one of them a second after `cluster upgrade`; 1 of a domain; an emptied domain; a partition; 5% loss | 165,367 | Holds |
| Power and disks, overloaded by mistake | 5 power losses of all, and 1 each of two and three domains; two-way and one-way partitions; restored machines with and without a reboot; an older disk; slow disks; 3 domains with full disks | 320,735 | **Finding 12**, and finding 10; no other wrong lookup, and no transfer to check |
| The same at a third of the load, with 4 rebuilds of a signed zone | The same | 133,007 | Holds in two zones; 893 serials. The third failed by finding 10, whose fix had not landed, and I read only the start of its report. |
| Clocks | Skews of 0.3, 5 and 120 s; steps of a day, a month and a year; loss; a partial partition; a pause; a power loss | 94,389 | **Finding 14** in the signed zone. No violation in the other, but its final read timed out (see below). |
| Relays and floods | 2 machines destroyed and replaced; 3% loss, duplication and reordering; over 1.1 million relayed reads, and 848,000 dropped queries | 66,932 | Holds |
| Backlog | Skews of 0.3 and 120 s; one group without a quorum for 45 s under overload; a power loss of all | 89,221 | Holds, with findings 10 and 12 fixed |
| Clocks again | Skews of 100 s and 1 s | 17,052 | Holds; 75 serials |

A server whose clock was a month behind refused to start, because its certificate was not yet valid. All had rebooted, so the others waited
for that domain, as documented, and my script did not start it again.

Two things were slow, and I did not trace them. On saturated machines a busy zone got 9 serials in 52 s, and at a moderate load 19 of the
sequencer's 65 pauses failed. In the last run 35 of 91 unconditional updates of an NSEC zone timed out, against 7 of 1,870 unsigned ones.

## One machine

Each new scenario ran with seed 1 and four times the rounds, and failed with its mutation or with the build before the fix.

| Scenario | Operations | Faults | Caught |
| --- | --- | --- | --- |
| Emptied split points, and wildcards and cuts at one | 34,328 | 12 | The build before the fix of finding 10 |
| Repeated updates across sign, rebuild and unsign | 15,262 | 8 | The build before the fix of finding 9 |
| Late updates at a paused front end | 11,952 | 5 | The build without deadlines |
| KSK and ZSK rollovers with NSEC, NSEC3 and opt-out | 50,050 | 126 | No proof of a wildcard match; none of an insecure cut; a ZSK that signs before its TTL has passed |
| Damaged database files beside lagging members | 19,803 | 55 | No comparison with the marker, and the restore check of the first release |
| `node confirm` | 9,783 | 13 | The restore check of the first release |
| `shard recover` | 6,540 | 17 | Finding 13; these counts are of the run that found it |
| Expiry and promotion of a secondary | 11,192 | 33 | An expiry that lapses |
| Relays, and floods, under 3% loss | 45,962 | 80 | No new check |

Two scenarios first missed their mutation. A front end already dropped UDP requests that had waited 100 ms, so late updates need TCP. With a
DNSKEY TTL of 2 s, the validator's keys expired before the early ZSK signed anything, so the TTL is now 15 s.

**Not checked:** the removal of an old ZSK, which waits for the load's high TTLs; the kernel filter; promise 4.

## Findings

12. **Fixed: the sequencer never recovered from a backlog.** Three minutes after the load had ended, no serial had risen and every transfer
    got SERVFAIL. A round read all 44,000 records at once, and any failure discarded it; see [the order of serials](serial-order.md).
13. **Fixed: `shard recover` served outdated values.** Only absent names got SERVFAIL. If the two remaining disks had missed updates, their
    old values were served, and versions went backwards. No disk can show that it missed nothing, so every name of a recovered shard now
    gets SERVFAIL until the zone is restored or its loss is accepted. That costs the few names that were still served; most of such a shard
    cannot be decoded anyway.
14. **One wrong clock made a signed zone bogus.** With a domain a day ahead, the SOA record's signature was not yet valid, and negative
    answers failed validation. Signatures now use the agreed time of the metadata group. The check of the final code confirmed that on real machines.
15. **Fixed: `zone promote` lost changes by default.** If no primary answered, it promoted the zone as it was. It now needs `--serial` then.
16. **Fixed: a full disk could end a server with a stack trace** from Pebble, instead of an error message. Nothing was lost.
17. **The docs said that one version never shows two values.** A referral from a split point above a name can change while the version
    of the name's stripe stays. The answers were current, and the docs are corrected.
18. **Two restored machines could stop a shard until an operator confirmed.** Once the peers had detected the restores, those servers were no
    witnesses for two lagging members that had rebooted. `TestRestoredMachinesBesideLaggingMembers` timed out with seed 20270108 on
    `69bd818`, without a wrong answer. That seed passes on the final code. Eleven other scenario runs with it passed at the time.

# The third check, on one machine

A model that wrote none of the product listed the promises and the exclusions of the docs, read the new protocols, added nine
scenarios to `test/fault`, and ran the suite on one machine. Reading found two safety faults, which are fixed. **The recorded runs on the
final code had no violation.**

## Result

The table is campaign seed 3601007728 on `c717f3b`: 38 scenario runs, all passed at the first attempt, on 15 oversubscribed cores. A
fault is one injection on any number of processes, and a snapshot counts as one operation per register. The rows overlap.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1. An acknowledged update survives 2 failures | Five kinds of disk loss; 2 down, then 2 other disks lost; SIGKILL of all | 392,987 | 576 | Holds |
| 2 and 3. Lookups are current, versions never decrease, only written data | Linearizability and versions of each register, in every scenario | 2,226,167 | 2,011 | Holds |
| 4. p99 within 200 ms with 2 of 5 down | Lookups through live front ends, each pair of domains | 5,467 | 22 | None failed; p99 159 ms killed, **225 ms paused**, at a load average above 100 |
| 5. Without a quorum nothing is answered or half-applied | 3 domains down; minority partitions | 94,105 | 43 | Holds |
| A restored machine forms no quorum with lagging members | One or two restored without `--stale`; reboots | 26,714 | 54 | Holds |
| Relayed reads are current | 20 servers; at least 86,839 relayed reads, with the unrecorded load | 17,036 | 54 | Holds |
| A flood causes no wrong answer | 3 front ends, each sent up to 5,000 random names a second | 12,571 | 22 | Holds |
| Splits keep values and versions; a signed message applies once; shared locks exclude | 100 growing subtrees; every update sent twice; 708 races of 3 updates | 275,531 | 103 | Holds |
| One serial is one content, of whole updates, in order | 282 serials by IXFR and AXFR; 157 compared with another transfer | 638,921 | 283 | Holds |
| A secondary has its primary's content under each serial | A second cluster follows; 130 transfers from it | 32,290 | 59 | Holds |
| A signed zone validates through updates and rebuilds | Signatures and NSEC3 proofs of every response; 23 transfers by `dnssec-verify`; 4 rebuilds | 310,605 | 83 | Holds |
| The upgrade from `6ad9bea` loses nothing | Mixed builds fail together; SIGKILL of all before the format rises | 20,495 | 38 | Holds after finding 7 |
| Exports and full transfers are current and whole | Each is a read of every register, also under packet loss | 498,958 | 202 | Holds |
| Zone commands are visible at once, and work with 2 of 5 down | Killed commands; 32 concurrent loops | 128,628 | 145 | Holds |
| The API, the Go client and backups mean what they say | The same registers through each | 64,793 | 113 | Holds |
| A withdrawn key or token fails | Requests queued at paused front ends | 17,502 | 17 | Holds |
| Moves and old maps give no wrong answer | Drains during faults | 140,405 | 103 | Holds |

The new scenarios and three old ones then passed with seed 1 on `59997dc`: 12 runs, 238 faults, 135,188 operations. Before that, 31 runs
with seeds 1, 986709112, 1536422949, 1395677800 and 2038986246 had 959 faults and 1,183,442 operations. Three of them failed, and
none through the product:

- The checker took two documented kinds of REFUSED for invalid: no signer, and the end of a rebuild. They now count as not applied, so a
  value of such an update must never be read.
- Two runs lost a paused process in the second in which their starting shell ended (finding 3). Their seed passed in the foreground.

**Not checked:** real machines and power loss; promise 4 at 45% load or under a flood, which the benchmarks measure; clock skew, on which
the order of updates across serials depends; NSEC, opt-out and key rollovers under a recorded history; a wildcard or zone cut at a
split point; expiry and promotion of a secondary; `node confirm`; the kernel filter; corrupt disks and `shard recover`. The relayed and
flooded scenarios have no packet loss.

## Findings

7. **Fixed: the upgrade could lose an acknowledged update.** A front end that died after committing a transaction of format 1 left its
   intents, which no sweep finds. A transfer at format 2 took their old values, and so did `zone rebuild` and `zone sign`, which then
   deleted the original. On real processes the name got NXDOMAIN after a rebuild. A first fix had the transfer finish the intents and
   start again, but a lookup could still resolve one between the seal and the pin. Such a transaction now counts by its status record, is
   never journaled, and cannot commit once the format is published.
8. **Fixed: the first serial of a generation could hold half of a transaction** whose lock preceded the generation. This remained of
   the half-applied transfer in [serials](serials.md), whose trigger, a counter visible before its record, `3f912db` had fixed. The
   sequencer now waits for the participants that existed at the start. A transfer before the first generation also had no journal to undo
   from, and now starts one. By reading, an update of the SOA record during that wait could still seal too early; this is not reproduced.
9. **Documented, not fixed: signing or rebuilding a zone forgets its receipts,** as a replacement does, because the zone's ID selects
   the shard. A copy of a signed update that crosses the switch applies again. Found by reading.
10. **An emptied split point gets NODATA instead of NXDOMAIN,** and hides a wildcard above it. The docs stated this, but splits now need
    no operator, so the default reaches it. It was passed on, and no fix of it is part of this check.
11. **The docs promised too much twice, and are corrected.** The end of a rebuild can refuse updates, and a catch-up also sends the history.

## Can the new checks fail?

Each mutation was built into a scratch binary and run on seed 1. All six were caught.

| Mutation | Caught as |
| --- | --- |
| The sequencer holds nothing back | A serial with part of an update |
| A full transfer undoes address records wrongly | A delta that does not fit its serial |
| Receipts are never found | Not linearizable; value was not written |
| A prerequisite takes no lock | Three NOERROR in one race |
| A rebooted member skips the restore check | A response without a quorum; version went backwards |
| A contradicting proof is not read again | NXDOMAIN that its NSEC3 records do not prove |

## Tests that their authors changed

No existing scenario of `test/fault` changed its limits, timing, workload or seed.

| Test | Verdict |
| --- | --- |
| `TestCatchUpBytesFollowTheChanges` | **Was weaker:** its bound rose 31 times for the history. The former bound is back at format 1, and in a simulator scenario. |
| The simulator's check for records of dead zones | Narrower, since it ignores the retained Raft log. Accepted: a purge never rewrites the log. |
| `TestPeersDetectRestoredMachine`, `TestRestoredSpareKeepsItsLaterID` | As strict, together with the new restore scenarios. |
| `TestRecoveryAfterThreeLostDisks`, `TestRecoveryUsesAnOlderDisk` | As strict. The second expects exactly 2 lost names, since the apex now holds the serial. |
| `TestSlotsLeaveADeadOrFloodedServer` | The expected count follows a change of the placement; its timeout is the same. |
| Scenarios without the value cache; a repeated write as an unknown outcome | Sound: the first keeps the fetch path covered, and a separate check requires that copies are recognized. |
| The mutation of the export barrier | Stricter: it now has a scripted scenario. |
| The limit on packages that start clusters at once | Changes no test, and `6ad9bea` ran one package at a time. |
| `TestStartOfAGenerationIsNotTransferred` | Changed by the checker: its straddling transaction moved to the test of finding 8. |

Changed unit tests of parsers, the API and the read path were judged only from their authors' descriptions, or not at all.

# The first check, before `6ad9bea`

A model that wrote none of the product listed the promises of the design and of `docs/`, recorded what clients
sent and received while real processes failed, and checked the record (`test/fault`). All of it ran on one
machine, on 6 to 8 cores that other work kept oversubscribed (load average 100 to 300 on 32 cores).

## Result

Five campaign seeds (3112048665, 3189646846, 1727897972, 3813499942, 382843113) on successive commits: 144
scenario runs, 8,254 faults, 5,428,093 operations, and **no safety violation**. Five runs failed on liveness
(findings 1 to 4). A fault is one injection on any number of processes; a lost disk counts twice, as a kill and
as the loss. A snapshot counts as one operation per register, 1,210,073 in all. The rows overlap.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1. An acknowledged update survives 2 failures | Five kinds of disk loss; 2 down, then 2 other disks lost; SIGKILL of all in a burst; every name read again without 2 domains | 1,518,054 | 3,078 | Holds |
| 2. Lookups are current, and versions never go backwards | Linearizability of each register, and the EDNS version, in every scenario | 5,428,093 | 8,254 | Holds |
| 3. Only written data, also from parity | Unique values, whole records compared; each pair of domains down after reduction, with the parity counter rising | 5,428,093; 141,903 for the pairs | 8,254; 110 | Holds |
| 4. p99 within 200 ms, 2 of 5 flooded | `record` during `bench flood` (345,000 to 388,000 datagrams/s on each port; flooded servers on their own cores), other front ends, 3 runs | 59,207 lookups | 3 | None failed; p99 3.4, 4.6 and 4.0 ms |
| 4. The same, 2 of 5 killed or paused | Live front ends, from the start of each outage, 10 runs | 25,218 lookups | 100 | None failed; p99 22 to 314 ms, **over 200 ms in 4 runs** on the oversubscribed cores |
| 5. No quorum: refused, never half-applied; service resumes with any one server | 3 domains down; minority partitions; three-name updates in every scenario | 546,584 | 215 | Holds |
| Exports, AXFR and backups are current and whole | Each snapshot is a read of every register, under random faults and packet loss | 1,758,306 | 1,668 | Holds |
| An import, deletion, SOA or wildcard change is visible at once, or as its error says | Three registers per zone; random faults and killed commands | 241,817 | 537 | Holds |
| HTTP statuses, `if_version` and the Go client's errors mean what they say | The same registers through all three interfaces | 263,622 | 535 | Holds |
| A revoked key or token fails, even on a paused front end | Requests queued at paused and restarting front ends | 80,734 | 85 | Holds |
| Moves and old maps give no wrong answer | Drains during random faults; front ends paused across moves and catalog changes | 365,509 | 536 | Holds |
| Zone commands work with 2 of 5 down | 32 concurrent loops of import, export and delete | 117,994 | 88 | **Failed in 4 of 5 seeds**: findings 1, 2 and 4 |

The recorder's load is light and skips a request at its concurrency limits, so the rows for promise 4 do not
replace the benchmarks. Not checked here: power loss and real machines (SIGKILL keeps the page cache), and the SOA
serial. Corrupt disks, recovery from 3 lost disks, rolling upgrades and certificates have tests in `test/storage`
and `test/cli`, but no recorded history.

## Findings

1. **An export failed when one metadata write took over 2 s.** The barrier's release used the cleanup timeout on
   the success path too. Fixed.
2. **An export failed although no more than 2 servers were ever down at once.** Pins live in memory and a rebuilding
   member takes none, so the next outage left 2 holders. Fixed for exports that have read at most 1 MiB, which now
   take a new snapshot; `docs/zones.md` states the limit for larger ones. The checker wrote this fix, and another
   model reviewed it. Of the two seeds that had failed, one then passed, and the other ended early on finding 4.
3. **A paused server exited with no log line.** The first guess, a benchmark script that signalled reused process
   IDs, was wrong. The suite had been started in the background, and stopped processes were killed when the
   starting shell ended; two `sleep` processes reproduce that. Run the suite in the foreground.
4. **Since fixed (see the second check): a zone command gave up after one timeout of the metadata group** (1 s for a read, 5 s for a write), although
   a quorum exists. It appeared in 3 runs, each while 600 or 1,000 other servers shared the cores. The error is
   truthful. Commands should retry reads and publications, and resolve an unknown append by reading the log.

Two tests were wrong. `TestSlotMovesDuringFaults` waited for health while its own drains kept moves pending; its
replacement requires a completed drain in each round, and was reviewed. `TestEveryPairOfDomainsDown` misnamed a metric.

## Can the checker fail?

Each mutation was built into a scratch binary, and run with `STRIPEDNS_BINARY` on seed 1. Most are the simulator's patches.

| Mutation | Caught by | As |
| --- | --- | --- |
| Acknowledge at commit | Random kills and pauses; minority partition | Not linearizable |
| No write-back | Packet loss | Version went backwards |
| No deduplication of resent writes | Random partitions | Value was not written |
| A stale disk keeps its Raft IDs | 2 down, 2 other disks lost | Not linearizable |
| Reduce to fragments with members away | 2 down, 2 other disks lost | A name never answers again |
| One wrong bit from parity, no checksum | Each pair of domains down | Invalid response |
| An intent is read as committed | Random kills and pauses | Value was not written |
| Transactions ignore an export's barrier | Packet loss | Half-applied snapshot |
| A catalog change is not published | Zone changes | Invalid response |
| Revocation is not checked | Withdrawn credentials | Update and PATCH accepted |
| A restarted member serves before it catches up | **Not caught**; only the simulator's scenario finds it | |

The kill, pause and partition scenarios that were tried caught neither the missing write-back nor the missing
barrier: on loopback, members apply and shards pin at nearly the same instant. The packet loss scenario was added for that.

# The second check, of the first release

Another model, which wrote neither the product nor the suite, repeated the check and added virtual machines. There was **no safety
violation**, and one violation of promise 4 (finding 5), which is fixed. No campaign or recorder run failed, and none was repeated.
The server code of `d883980` and `f43d134` differs only by that fix. Finding 4 did not recur after reads were given 10 s.

## One machine

Seeds 3625137659, 1284339413 and 1878455077 on `d883980`, 1418387572 on `d5677fa`, and 1307491872 on `f43d134`, on 16 cores: 145
scenario runs. The last seed has 1,368,148 of the operations and 1,729 of the faults. The methods are those of the first table.

| Promise | Operations | Faults | Result |
| --- | --- | --- | --- |
| 1 | 1,597,543 | 3,092 | Holds |
| 2 and 3 | 6,612,186 | 8,606 | Holds |
| 4, with a distant quorum (`bench attack`) | 45,000 lookups a run | 1 a run | **Failed on `d883980`**; holds on `f43d134` |
| 5 | 554,113 | 215 | Holds |
| Exports and transfers | 2,232,355 | 1,171 | Holds |
| Zone changes | 250,808 | 573 | Holds |
| HTTP API, Go client and backups | 328,820 | 575 | Holds |
| Revocation | 83,475 | 85 | Holds |
| Moves and old maps | 395,595 | 568 | Holds |
| Zone commands with 2 of 5 down | 214,680 | 165 | Holds |

## Virtual machines

10 servers on 10 machines of 2 cores, MTU 1500, and `record` on an eleventh. Three runs used `d883980`. The fourth used `f43d134`,
with 196,376 operations and 23 faults, and every kind of fault but the pause. A power loss drops the unsynced writes.

The 68 faults: 22 power losses of all servers and 7 of one; 5 times the disks of 2 domains emptied; 3 machines destroyed and
replaced; 15 partitions (two-way, one-way, three-way, and one with a domain on both sides); 5 settings of delay, loss up to 20%,
reordering and duplication; 3 slow disks; 7 clock jumps, from seconds to a year; 1 pause.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | Every name read again after each run | 131,860 updates | 37 power, disk and machine losses | Holds |
| 2 and 3 | The history check | 702,906 | 68 | Holds |
| 4 | `bench run` at 30,000 lookups/s, far below 45% of capacity, while 2 domains are cut off; `f43d134`, one run | 420,000 | 1 | None failed; p99 38 ms |
| 4 | 5,000 lookups/s, the same partition, and 60 ms added to all that servers send; `f43d134`, one run | 50,000 | 2 | None failed; p99 213 ms, of which 180 ms is the added delay |
| 5 | Requests to front ends without a quorum, from 1.5 to 4 s after the partition until its end | 5,091 | 9 | None succeeded before the end |
| An import that exits 0 is saved | Power loss of all, then an export, compared with the file by name, type and data below the apex | 11 imports of 1 M records, 15 exports | 19 power losses of all | All equal, at the first attempt |

The power losses were aimed at the newest code. They came directly after an import, also one made with 2 domains cut off and followed
by the loss of the disks of 2 others; during an import; during the replay after a restart; and during a rebuild. Twice all 10 servers were
stopped while they reopened an idle database on a slow disk, before and after the switch to the new MANIFEST, and then lost power.

In the first run a mistake in the checker's script left the emptied servers stopped, twice, for 17 and 100 s. One wait for health
timed out for that reason. Floods were not repeated in this check.

## Findings

5. **The congestion window took distance for congestion.** It shrank whenever quorums took over 100 ms. With 3 domains 120 ms away
   and nothing overloaded, 40,549 of 45,000 lookups failed; at 80 ms none did. Found by reading, and fixed (`real-machines.md`). On
   `f43d134` none fails at 120 or 180 ms (p99 135 and 197 ms). Beyond the promise, a step to 200 or 250 ms sheds most lookups for 3 to 4 s,
   and then 0.15% or 5% of 4,500 a second. The limit of 1,024 requests per server probably causes the remainder; that is not verified.
6. **A partial partition delayed updates.** A follower now relays them; that was not checked again on machines.
   Two pairs of domains could not reach each other, and the
   fifth domain reached all. Every lookup succeeded, and so did every update through the fifth domain. Of 557 updates through the others,
   170 ended with an unknown outcome. Their front ends probably could not reach the shard's leader, which kept its quorum.

## A false violation in the last CI run

`TestZoneChangesDuringFaults` reported "value was not written". The import had printed its success, but the test recorded it as not
applied: its random kill timer ended as the command exited with 0, and `os/exec` then returns the context's error. The test now
decides by the exit code, so that import must be visible.

## Offloading, foreign fills, renewal on the shards and the faster takeover

A model that wrote none of these ran 14 scenarios on real processes with the fault suite's recorder. Commit 30d47efb passed with 1,104,827 operations and 252 faults, and commit 48332e4a with 637,131 and 207.
No update was lost and no answer was wrong. The scenarios covered starved servers, stale answers, withdrawn keys, fills after the loss of whole cells, a catalog from a neighbor, resent and contended updates,
killed imports, a rolling upgrade from 2f04df9, signing, renewal beside a rollover, killed sequencers, and backlogs on both sides of 256 MiB. The checks caught five of five planted violations.

With the race detector on saturated cores, the renewal exceeded its 2 minutes and the fills did not end in 8. Neither was traced, and no race was reported.
Not checked: lost unsynced writes, distance, and imports on nearly full disks. From reading only, a record that moves to another page after a renewal's pin keeps its old signature until the next scan.
