# A serial that lookups show before its changes

**Problem.** A serial named the content up to the end of the round in which the journal showed it. An update that was acknowledged after
the serial became visible could therefore join it, and a prerequisite on that serial still held. The read-modify-write of RFC 2136,
section 5.7, lost 32 of 50 acknowledged records beside a plain writer.

| Option | Verdict |
| --- | --- |
| Seal at the position of the SOA change | Not built. The updates between two instants have no known order. An update that began earlier can also become visible later. |
| Refuse the prerequisite for such a serial, and raise it only then | Not built. A zone that has been idle for a day would refuse a correct prerequisite. |
| **Read the apex after each round, and follow a serial that was already visible with another** | Built. It costs a serial without changes. |
| **Seal the sequencer's own serial in the round that raises it** | Built for format 3. Nothing can join that serial, and it can be transferred a round earlier. |

The early seal moves the SOA change ahead of other changes of the apex, so it requires that none of those has changed the SOA record or its
signatures. It also lets two sequencers compute different segments of the history, which are therefore stored by compare-and-swap now.
The gain in latency was not measured.

**Updates that cancel out** first got no serial, because the content was unchanged. That loses data too: a client reads an RRset between
the deletion and the re-addition of a record, and replaces it on the condition of the serial. Now every unit that changes a record needs
a serial. A split is one unit that changes none.

## Designs that are not built

- **The log as the journal.** Events would travel in the log entry, with only their position in the counter. Members would keep and
  transfer them like receipts, so they would leave no tombstones.
- **An order without a pause.** Each leader would delay only acknowledgements, and the sequencer would keep extending the cut of the leaders
  that have answered until the last one has. An update would then wait for the sequencer, and never for the slowest leader.
