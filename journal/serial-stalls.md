# What stopped the serials

**Problem.** With two domains paused, 54% to 94% of 20,000 updates a second had their serial within 2 s on 600 servers (commit 7c2b969d). At 40,000 a second, and on 1,200 servers,
there was at most one serial in 9 s. A new Knot secondary completed no transfer under overload. [core-and-one-cell](core-and-one-cell.md) also suspected a regression.

The local runs shared 4 cores of a busy machine. Unless noted, they had 10 servers, 70 ms between domains, 1,500 uniform registry updates a second, and a history in parts. Builds alternated.

## The takeover was not the cause

In each machine run of that entry, one machine has all counters of the sequencer, so it did not move. Nor did the regression reproduce. With one cell, no distance, and two surviving servers stopped for
55% of the time, commit 16420adb had 85 / 84 / 77% within 2 s, and 7c2b969d had 100% in all three runs. The timeout of 0.75 s stays.

**The metric exaggerated.** It counted each update from its shard's previous resumption, so a gap in the pauses put all updates of that gap into one bucket. One machine run had 1,000 updates
between 1.75 and 2 s, and 30,000 between 2 and 2.5 s. Leaders now send the age of an acknowledgement for every 25 ms. **That raises the reported share without making a serial sooner,** so
shares from before this change do not compare with later ones. Both sides of the next table have it.

## Causes

| Cause | Change | Virtual time, before and after | Processes: within 2 s, before and after |
| --- | --- | --- | --- |
| A front end was paused between a commit and its releases. Every later update waited for the sweep: 1 s, plus 16 rounds of writes up to 4 s, plus up to 2 s. | The sequencer releases the locks of an overdue committed transaction. | Longest delay, with a sweep after 8 s: 10.0 s, 2.4 s | 65 / 68 / 58%, 93 / 94 / 86% |
| A round gave up on its serial's commit during a stall. That serial and the next then passed through the journal. | It waits until a later resumption has overtaken the commit, and keeps the head and the apex cached. | Longest delay, with stalls of 0.9 s: 3.8 s, 2.6 s | 78 / 65 / 60%, 83 / 90 / 74% |
| A backlog above 64 MiB was read again from the leaders, which left another as large. | A reading ends at an earlier pause if it would exceed 48 MiB. | Longest delay after a round of 12 s: 16.5 s, 13.3 s | Not measured |
| A zone whose changes were held back was not delegated. | Unpublished changes count too. | Bytes through the sequencer: 2.6 MB, 0.6 MB | Not measured |

The first row sends another 100 updates a second to a server that is then paused. Its longest gap between two serials fell from 4.9 / 6.6 / 7.0 s to 1.8 / 1.2 / 2.0 s, the last with a takeover. A profile shared the cores of the first run. Earlier runs had missed this cause,
because their updates went only to servers that were not attacked. Cells forward to all. With all changes, that load had 89 / 87 / 91%, and two of those runs included a takeover.
The second row stops two surviving servers for 40% of the time, for 100 ms on average. Its later build has the last two changes as well.

On 600 servers, the runs with 12 swept participants had the worst shares, and those on 1,200 servers had 88 and 108. That the last two causes made the cliff at 40,000 a second is an inference from the code.

## The roofline

A write takes 3 round trips at 70 ms: to the leader and back, the append, and the apply. In a trace, that was 215 to 235 ms.

| Step of one update | Round trips in series | Mean, s | Waits for the slowest shard |
| --- | --- | --- | --- |
| The next instant, counted from the acknowledgement | Up to 2, beside the update's own write | about 0 | Yes |
| Its resumption | 3.5 | 0.25 | Yes |
| A further resumption, which has the releases | Overlaps | 0.2 to 0.4 | Yes, twice |
| The rest of the running round | 3 | 0.22 | Yes |
| The cursor, the serial and the parts, and then the head | 6 | 0.45 | Yes |

That sums to 1.1 to 1.3 s, and the measured medians were 1.0 to 1.2 s. A steady round has no read on its path. In `TestSerialsOfABusyFleet` at 20,000 updates a second,
the goroutine of the rounds takes 24 ms of CPU time for each serial, or 3.2 µs for each update.

## What stands in the way of 99%

- **The pause itself.** Elections take 1.0 s, and a takeover and its catching up take 3.0 to 3.9 s. The longest delays of the fixed builds under the first row's load were 2.6 to 3.8 s. Such a pause makes 6% to 14% of 20 s late.
- **Leadership transfers.** Each stops its shard for about 0.5 s at 70 ms, and so stops the serials. A step on machines had 2 to 45 of them.
- **Six maxima over the fleet.** If a tenth of the writes stall for up to 0.6 s, the model has a median of 2.0 s and 52% within 2 s, with or without these changes. Without stalls it has 99% at 4,000 updates a second.
  Letting the next round start beside the parts would gain 0.1 s (calculated), and was not built.

A slow leader therefore still delays every serial by its own delay.

## Knot

Five servers were offered 12,000 updates a second, and acknowledged about two thirds. Knot's log showed the failure: the SOA record came after 4 s, and then **nothing for 5 s,**
while the view waited for the sequencer a second time. A transfer that is silent for 3 s now sends one NS, DNSKEY or RRSIG record of the apex ahead, and fails at its end if the scan lacks that record.
That bridges 3 s for each such record. Empty messages would be simpler, but dig 9.18 reported a failed transfer after one.

| Three runs each | 7c2b969d | Now |
| --- | --- | --- |
| Timeouts after the first message | 2 / 3 / 3 | 0 / 0 / 0 |
| Timeouts before it | 0 / 0 / 1 | 0 / 1 / 0 |
| Duration of the full transfer under load, s | None completed | 10 / 23 / 29 |
| Incremental transfers within 30 s (20 s in the first old run) | 0 / 0 / 0 | 2 / 0 / 0 |

**Catching up at 20,000 updates a second is not shown,** since no run had the cores for it. Six further runs at 7,000 a second met a busier machine, where a serial took 2.4 to 5.7 s on average. They showed no gain:
Knot timed out 0 / 3 / 5 times before, and 0 / 4 / 2 times now. Once a serial takes over about 4.5 s, the first message is late, which is [N246](bugs/N246-first-transfer-message-across-sites.md).
Announcing a future serial would avoid that, but would fail the transfer whenever the updates stop before that serial. It was not built.

`limits/history_limit.py` passes, with no restart and no refused update.
