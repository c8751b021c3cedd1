# The order of updates across serials, without a clock

**The pause without an arbiter is superseded by [format-conversion](format-conversion.md), and the single pause of a round by [pause-series](pause-series.md).**

**Problem.** The sequencer cut the journals at a timestamp of the leaders. With a clock skew above the duration of one update, a serial
could hold an update B without an update A that was acknowledged before B was sent. With the sequencer's clock an hour ahead, a scenario
gave the serial `1-first 2-second`.

Reading more often cannot fix this. If A precedes B, A is seen at most one pass after B. Under continuous load every pass therefore has an
event that may precede one of the pass before, and no finite set is closed under that relation. The writers must wait, or learn something.

## Options

| Option | Verdict |
| --- | --- |
| Each update reads an epoch from one register before its write | Not built. It is correct and pauses nothing, but adds a round trip and a common shard to every update. |
| Clocks with a measured uncertainty, and a wait before each acknowledgement | Not built. It needs a time service, and a suspended machine breaks the bound on the rate. |
| The barrier of exports | Not built. It takes four replicated rounds through the catalog, and a dead sequencer leaves it standing. |
| Delay only the acknowledgements between two markers | Not built. It would hide the pause behind the commit, but ties the proof to who acknowledges a write. |
| **Two passes over the counters** | Built. A zone without a new update in the second pass needs nothing else. |
| **Otherwise pause the leaders for one round trip** | Built. The pause is a message without a log entry. The resumption is an entry that succeeds only if the same leader appended nothing in between, so the timeout affects only liveness. |

Each such moment gets a number, and an update takes the first number that all its locks precede. The numbers replace the timestamps in
the old selection rule. The journal records lost their 8 bytes of time. The separate rule for the changes of one key became redundant,
which its mutation showed by surviving, and is gone.

## Faults found on the way

All three fail their scenario on the previous build.

- **An update of the SOA record could seal half of a transaction at the start of a generation.** The wait for the earlier transactions
  ended before their last changes were published, and those were newer than the SOA update. Nothing gets a number during the wait now,
  so all of them share the first one. The cursor also listed every awaited participant, which limited a start to about 60,000 (1 MiB at
  17 bytes each; calculated). It now has a flag, and each sequencer lists them itself.
- **One serial could name two contents after an outage.** The sequencer discarded the journals when 4 million records were unread, which a
  shard that is down for 200 s causes at 20,000 updates/s. Until a zone's next serial, its history was empty and looked sealed. A transfer
  then sent the new content with the old serial, and an SOA prerequisite held. Both now wait for that serial. The outage itself gives no
  wrong result, since both first read every shard's counter.
- **A transaction that was blocked kept the position of its first attempt,** so it could precede the update that met its prerequisite.
  The repeated lock is journaled now.
- **The sequencer never recovered from a backlog of large values** (found on real machines: 44,000 records of up to 10 KB). A round read
  1,024 records at once, which overloaded its own reader, and one failed batch discarded the round. Each transfer read the same backlog
  beside it. Batches now follow the size of the records and shrink after a failure, writes are batched too, and a transfer gives up at
  32 MiB. Publishing a backlog in parts was not built: no part could get a serial, since the order is known only at its end.
- **An IXFR could end before the serial of an earlier SOA answer,** if an older delta was available. It now waits for that seal.

## Under load

On CPU-saturated machines with 40 shards, a busy zone got 9 serials in 52 s, and at moderate load 19 of 65 pauses failed. Two changes
followed. The timeout now grows after a failed pause. And a serial needed two pauses, one for the changes and one for the new SOA record,
so a busy zone now gets its next SOA record ahead of its changes. On 3 saturated cores, 20 pauses gave 11 serials before that, and 24 gave 20
after it. The price is a serial without a change if the awaited changes cancel out, which can happen only directly after a real one.

## An arbiter instead of a wait for every leader

**Problem.** A pause held all writes until the slowest of up to 1,200 leaders had answered, and for its whole timeout if one was down.

| Option | Verdict |
| --- | --- |
| A short limit on the pause | Not built. In a large fleet some leader is always slower, so no pause would succeed. |
| A paused leader refuses the write, and the front end reads a register and sends it again | Not built. A refusal must be a log entry, so the write would take twice as long. |
| The sequencer polls each paused leader, and lets the waiting writes pass | Not built. It needs a request in flight to every shard, which the write client takes for a silent leader. |
| **The leader asks one server whether the instant has passed** | Built. A write waits for one round trip, and neither front ends nor the log change. |

Every write before a shard's cut began before the instant, and every later one is appended after it. The cut is therefore closed under causality. That
needs releases to be held too: I first wanted to exempt them, but a write could then precede the instant and depend on a transaction that follows it.

Two sequencers share the pause of one period. One whose end of the period has failed must therefore not resume the shards.
The arbiter's state is only in memory. If its machine is rolled back to a memory snapshot between the end of a period and the resumption,
it answers wrongly for that one pause. No scenario covers this.

## Several serials ahead of the journal

A transaction is published about a round after its instant, and the sequencer's own change of the serial is held with it. Only one serial
could be sealed ahead, so in a signed zone every second one became transferable two rounds late: 120 servers got 6 serials from 16 pauses, and 39 from 38
in an unsigned zone. The head now counts such seals.
