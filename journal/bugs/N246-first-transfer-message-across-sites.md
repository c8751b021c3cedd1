# N246: across distant sites, a full transfer began after Knot had given up

**Found by** the independent check of the clients and connectors. It is the rest of [N89](N89-silent-transfer.md) and [N171](N171-late-first-message-of-a-transfer.md).

**How it showed.** At a round trip of 180 ms with under one update a second, or at 250 ms without updates, the first message of a small zone's AXFR came after
5 to 11 s. Knot DNS waits 5 s for each message, so it never loaded the zone.

**Cause.** Nothing was sent before the end of the scan. Measured at a gateway, in seconds after the request:

| | Serial sealed | Apex read | Shards pinned | View open | End |
| --- | --- | --- | --- | --- | --- |
| 250 ms, idle | 1.0 | 1.8 | 2.9 to 3.1 | 3.7 to 3.9 | 5.1 to 5.4 |
| 180 ms, updates | 3.3 to 4.9 | 3.9 to 5.6 | 4.6 to 6.5 | 5.2 to 7.2 | 6.1 to 8.3 |

**Fix.** The view starts from the serial that the wait has found, which saves two reads. A transfer that is older than 2 s sends its SOA record in a message of
its own, either before the pins or when the view is open. Before the pins, the record is the stored one with the sealed serial. Each later attempt keeps that serial, and
the transfer fails unless the view has exactly the record that was sent. So the content is that of the serial, and holds the same acknowledged updates as before.
Knot then loaded the zone in 5 of 5 attempts in each case. Knot, BIND and NSD also accept such a first message in response to IXFR.

**Cost.** A slow transfer fails, and the secondary repeats it, if the zone is replaced, loses its history or has its SOA record changed between the seal and the pins.

**What remains.** The serial is unknown until the sequencer has sealed the acknowledged updates, which takes up to two rounds. At 250 ms with continuous updates, the first
message came after 3.1 to 6.2 s, and after more than 5 s in 2 of 6 transfers.

A rebuild lowers that distance. At 120 ms with about six updates a second, the first message came after 2.2 to 3.2 s in 10 transfers, and once after 5.4 s in 8 more on
busy cores. During one `zone sign` and two `zone rebuild`, 7 of 54 transfers began after 5.2 to 7.4 s or failed. This was not traced, but the zone gets no serial
during a freeze, and a transfer that waits for one fails when the copy replaces the zone. The next serial belongs to the copy, so no fix was attempted.

**Rejected.** An earlier serial would lack acknowledged updates. The number of the next serial does not say which updates it will hold. An empty message would restart
the client's timer, but RFC 5936, section 2.2, requires that the first message begin with the SOA record.

**Tests.** `TestSlowTransferSendsItsSOARecordEarly` and `TestTransferFailsIfItsEarlySOARecordWasWrong`.
`test/knownbugs/slow_operations_across_sites.py transfer` shows what remains.
