# Storage format 3 on virtual machines

**Result.** Promises 1, 2, 3, 5 and 6 held in 1,078,989 recorded operations, on `c2f6203` and again on `307c8f5`. All 13 histories passed
at their first attempt. **Promise 4 was missed** on machines of one core. The author of the check wrote none of the code.

| Promise | How checked | `c2f6203` | `307c8f5` | Result |
| --- | --- | --- | --- | --- |
| 1 | Every name is read again after the faults. | 36,811 acknowledged updates | 21,267 | Holds |
| 2, 3, and atomicity in 5 | The history check of `record` | 674,186 operations | 404,803 | Holds |
| 2 | `nsupdate` at each server, then `dig` at all | 125 lookups | 125 | All current |
| 4 | [45% of the capacity](#promise-4), with two domains paused, on `6ac32fa` | | | Missed |
| 5 | Requests to front ends without a quorum, from 0.2 s after a partition until its end | 653 updates, 7,286 lookups | 254 and 2,742 | None succeeded before the end |
| 6 | Five of ten servers fail in turn; lookups at the five others | 32,846 lookups; failures 15 s apart | 32,267; 12 s apart | None failed |
| A zone command that exits with 0 is saved. | All servers lose power about a second after an import, `zone sign` and `zone rebuild` of 100,000 names. The export is compared with the file, and a signed one goes through `dnssec-verify`. | 3 commands | 3 | Equal and valid |
| A serial has one content, and whole updates. | IXFR and AXFR during the faults | 2,499 serials | 631 | Holds |
| Signed responses validate. | Every response and full transfer of a zone with a signature validity of 90 s | 4 histories | 2 | Holds |
| Growth keeps the records of narrow zones. | Growth from 5 to 10 servers under load, then the histories and exports | 5 zones | 3 | Holds |

## Method

Each of 5 or 10 servers had a machine of one core, with MTU 1500. `init` created the default 120 shards. The clients had a machine of four cores.
A power loss drops the unsynced writes. The runtime marker was deleted before each start, as a reboot does.

One `record` sent 600 lookups and 60 updates a second to an unsigned zone, with `--resends --splits --contended-rate 10 --transfers`. A second sent
300 and 25 to a signed zone, with `--signed --transfers`. During the growth, a third sent 200 and 25 to a signed zone of 100,000 names.
Five servers were 70% to 99% busy under that load.

Narrow zones were the default on `c2f6203`. On `307c8f5` only the cluster that grew had `narrow_zones = true`.

| Fault | `c2f6203` | `307c8f5` |
| --- | --- | --- |
| Power loss of all servers | 11 | 9 |
| Power loss of one server | 4 | 4 |
| Two domains miss updates, and then two others lose their disks | 2 | 1 |
| A server is restored without `--stale`, and reaches only the two that missed the updates | 0 | 1 |
| Partition: two-way, one-way or three-way | 5 | 3 |
| Disks limited to 150 operations a second, with a power loss | 1 | 1 |
| Loss of 10% or 3%, with delay, reordering and duplication | 1 | 1 |
| Clocks of two servers at +30 days and -200 s, with a power loss | 1 | 1 |
| Five sites at round trips of 25 to 70 ms, with a partition, a power loss and the spreading failure | 1 | 0 |
| Paused server | 2 | 2 |

On `c2f6203` the power failed 2 s after the moves had ended, and again just after the large zone had switched to its new copy. On `307c8f5` it failed
during the moves, 6 s after them, with half of the new copy stored, and just after the last switch. The rebuilds completed without an operator.

**Not checked:** floods, relayed reads, gateways, the grid, the HTTP API, secondary zones, key rollovers, upgrades, full disks and replaced machines.

## Promise 4

Ten servers served the signed registry zone of 100,000 names. Their capacity was 73,300 lookups/s with 2,048 lookups outstanding, and 100,900 with
4,096. Two domains were then paused, and the load went to the six other servers for 8 or 10 s. No answer was wrong.

| Sites | Lookups/s | Updates/s | p99, ms | Lost lookups |
| --- | --- | --- | --- | --- |
| 1 | 45,400 | 450 | Infinite in 4 runs | 4.2% / 3.0% / 5.6% / 1.6% |
| 1 | 45,400 | 0 | 135 / 262 / 311 | 0 |
| 1 | 33,000 | 330 | 524 | 5 |
| 1 | 20,000 | 200 | 135 | 0 |
| 5 | 45,400 | 450 | Infinite in 3 runs | 10.8% / 11.2% / 11.4% |
| 5 | 45,400 | 0 | 279 | 1 |
| 5 | 33,000 | 330 | 754 | 3 |
| 5 | 20,000 | 200 | 258 | 0 |

The machines lacked CPU time. In the last run of the first row, five of the six were 0% to 6% idle. Their host withheld 20% to 25% of the time, and the
server process got 33% to 36%. The rest is probably the tunnel that carries each machine's traffic. The 450 updates alone kept the
machines 38% to 68% busy, and the capacity is measured without updates. `sizing.md` asks for at least three cores, and counts the updates.
A later run on ten machines of 3 cores, at the same rates, lost no lookup. Its p99 was 22 / 19 / 28 ms at one site, and 111 / 100 / 113 ms at five. There each
machine ran its own generator, so no query passed through a tunnel, and the capacity was not measured again.

## Other findings

- **A new signed zone sheds updates.** It starts with three records, so its updates share the few pages of its chain. Without a fault or other load, 4 of 476
  updates failed. Beside the other `record`, half to four fifths failed in the first seconds. In the last run that share took
  over two minutes to vanish, during moves and rebuilds. The usual reason was "too many earlier updates wait for the same names".
- **Contended names shed updates between sites.** At five sites, up to 30% of the unsigned zone's updates failed without any fault, mostly for the same reason.
- **TCP queries timed out at the server that ran the rebuild.** For 14 s, 147 lookups over TCP got no response within 3 s. No lookup over UDP failed, and none
  at another server. All clients had one address, so the likely cause is the cost quota of that network on a server without spare CPU time. That is not verified.
  One renewal failed on that server meanwhile, and no signature expired.

## Mistakes of the check

- The first latency runs failed 11% to 13% of 35,000 lookups a second, also before the pause. The response rate limit had hit the generator's one address,
  as `stripedns_dns_rate_limited_total` showed. The table above has that address in `limits.exempt_networks`, which also exempts it from most load shedding.
- In the first growth, the added servers started 155 s late, because their directories had not been copied. Two of the power losses fell in that time.
- One export seemed to differ from its file. The difference was 544 records of `record` that the filter had missed.
