# Cells in the simulator

The model behind the [protocol of cells](cells.md) omits restarts in the core, coding, relays, publications and `shard recover`, and shares no code with the
servers. The simulator now runs the production code of cells in every third seed, beside all faults of the core.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| Which seeds have cells | Those divisible by 3, so `--cells` can skip the others and a seed alone still selects the run | A further test with seeds of its own would have added its whole time to CI. The 400 quick seeds took 51 s of CPU time afterwards, and 200 had taken 25 s before. |
| The catalog of cells | A list of versions, which each process installs late, and may find older at a start | The real catalog fixes the cells at `init`, so it would have exercised no replacement and no deactivation. |
| What is checked | The tables: no three members of any generation would answer from before a version that a client has seen | A checker of the reports on the wire would find a forgotten invalidation at one member, but would repeat the protocol and change with it. |

## What the seeds found

1. **A stale answer after a forced deactivation,** in 4 of the first 1,500 seeds. The members were stopped, and restarted with the catalog that ends their
   generation. A leader with an older catalog still fenced them for it. It then got the new catalog and stopped waiting, and a front end with the old one
   read outdated values. A member now serves only generations that its own catalog has listed since its start. `TestRestartedMemberServesNoEndedGeneration` scripts it.
2. **A pending value above 16 KiB could not be read 200 ms from the core,** in 1 of the next 10,000. A relay took two round trips to fetch it, and could not return
   it. The front end ignored that refusal because it had asked a second relay, and its own two round trips then ended after the timeout. It now reads directly at
   the first refusal, which still takes four round trips in all. `TestFarCellReadsALargePendingValue` scripts it.
3. **A fill copies a corrupt fragment** from the home member of its slot, since one fragment cannot be verified. The core's scrub repairs its own copy, and a cell had
   none. No answer is wrong, and a lookup or the [scrub](cell-fills.md#repair-and-scrub) now repairs it. The scrub is slow, so the final comparison with the core skips the bytes
   of a fragment that the seed has corrupted.

After both fixes, 10,000 further seeds with cells passed at bef000ad, in 2,360 s of CPU time, and 7,000 at cdbdd93a, where cells also fill each other.
A run of 100,000 at 48845bf5 stopped at its tenth failure, after 69,363. All ten lose availability, and none safety: [N318](bugs/N318-repairs-stop-a-cell-group.md) and [N319](bugs/N319-far-cell-fails-a-large-value.md).

## The first 100,000 seeds that passed

Commit 7c2b969d failed five of about 95,000 seeds, after which that run was stopped. None gave a wrong answer or lost data.

| Seeds | Cause |
| --- | --- |
| 9264, 16704, 19983 | [An honest fill missed the core's digest](bugs/N530-false-digest-mismatch.md), for two reasons. |
| 19210 | [An idle leader did not ping a silent member](bugs/N531-idle-leader-ignores-silent-member.md). |
| 72816 | [The drawn window was too slow for the timeout](bugs/N532-window-counts-empty-entries.md). That is only mitigated. |

With those fixes and that of [N410](bugs/N410-large-value-in-a-far-cell.md), seeds 1 to 100,000 passed at 06f703be, and again at b82c1939. No check, limit or workload was changed.
Both ran as `simulate --seed N --count 500` or `250` in parallel processes, the second in 14 minutes on 32 shared cores. A change of the protocol gives most seeds another run, so a pass proves no
fix: each has a test of its own. The profile is flat, and profile-guided optimization saved 2% in one run of 80 seeds.

## The first faults were too weak

With crashes, pauses and partitions of random members, 150 seeds detected 16 of 26 mutations, and missed the removal of the whole fence.
One forgetful member is harmless unless two others are outdated at that moment, and the window ends with the next message of values. Three changes helped:

- Faults of several steps first keep the core's messages from two members, and then hold an entry back while a third is filled again.
- Three seeds in ten have a single kind of fault, so that its steps are not disturbed.
- The check for a stale quorum also runs whenever a member has handled a message.

Rules 6 and 8 needed phases of their own, because healing restarted the cell and updated every catalog before anything could go wrong.

| Rule | Mutation that CI requires the seeds to detect | Seeds with cells until one failed |
| --- | --- | --- |
| 1 | Two reports suffice | 2 |
| 2 | The leader streams what it alone has applied | 11 |
| 3 | A reader ignores the pending flag | 3 |
| 4 | No fence | 27 |
| 5 | A member answers for any generation | 3 |
| 6 | A forced deactivation releases no earlier entry | 15 |
| 7 | A deletion leaves no index | 2 |
| 8 | An older catalog activates its generation after a recovery | 13 |

Each of the 26 mutations in `cell_rules_test.go` fails its scenario. Searches of 150 to 300 seeds did not detect four of those for the rules: a report of an earlier term, positions ordered by
index alone, a fence at the end of a deposed leader's log, and a second activation by an older catalog. Two more were dropped. A quorum of two changed no result of its
scenario, and no seed failed without the gate of an uncommitted activation, probably because a new member's fence follows that activation.

The seeds' tables fit one page of a fill, so `TestFillCopiesATableThatChanges` covers growth, deletions and a purge during a scan. Sockets, the real catalog of cells and
the forwarding of updates do not run here.
