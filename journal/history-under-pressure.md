# The history under disk or memory pressure

**Problem.** The sequencer copies changes from the journals into the history after they are acknowledged. When a shard refused that copy, the history was trimmed to 1 MiB, and a round above 8 KiB (third level)
or 1 MiB (second level) was dropped. A shortage of a few seconds thus cost 7 days of history (N585, N586, K23).

| Option | Result |
| --- | --- |
| Never refuse history | With several groups, the updates of the others keep arriving, and fill the disks of the full one. |
| Never trim, and let the third level refuse updates | The history would keep the disks at that level for 7 days. Not even the correction of one address would be admitted. |
| Wait for space without a limit | A backlog that does not fit twice waits for the space that its own journal holds, and no zone gets a serial. |
| Trim whole segments for each round, without a balance | A round of 2 kB deletes a segment of 256 KiB, so old history disappears a hundred times faster than new history arrives. |
| **An allowance, a balance and a timeout** | Chosen. |

The first four were rejected by reasoning, and were not built.

**Design.** A shortage lasts until a minute after the last refusal. Its first 1 MiB of history deletes nothing, which covers a short fault. After that each zone deletes as many old bytes as it adds, and a balance carries the difference between the rounds.
At the third level, 1 MiB is written in the class of the serials, which covers the updates in flight. Any further round fails and is repeated every 2 s, while the journals keep its changes. After 30 s it is dropped.
After a refusal, a round is written in batches of 1 MiB, which is the interval at which the members measure their space. Both kinds of loss are logged for each zone.

The allowance is the size at which [the earlier design](pause-series.md) dropped a round to leave room for a compaction.

**What failed.** The first timeout was 10 minutes. On overloaded cores, `TestReplacementsDoNotFillTheDisks` then failed in 1 of 17 runs: the sequencer had fallen behind, and its backlog in the journals kept the disks at the third level.
The log also showed that a refused round counted as a stalled service, which moved to another server every 5 s and began the wait anew. It now stays.
