# J15: a rolling restart failed a running export, backup or AXFR

**Found by** the check of the suspected faults.

**How it showed.** After three servers had restarted one after another, all three ended with "the member does not hold the pinned state".

**Cause.** Pins are only in memory, and an export could not start again once it had written something.

**Fix.** An AXFR or export pins the shards again, and continues after the last key that it has passed on. The history says what each key held at its serial, whichever
pin it comes from. A backup reads the zone again, since it spools it.

`GET /zones/ZONE` first reads one instant, as before, and holds the records back. If they exceed 1 MiB or a second, it waits for the serial of the acknowledged updates and
reads that serial instead. Always doing so would have made each read of a small zone after an update wait for the sequencer.
The independent check of this fix saw a `serial` field below that of the SOA record in the same response. It now comes from that record (`TestZoneReadDescribesTheSerialOfItsRecords`).

**Not removed.** A rebuild that freezes its zone fails without an effect, and can be repeated. If no serial comes within 8 s, the API reads one instant, which needs its pins.

**Cost.** After a new pin, an unfinished shard is read from its start, and the changes since the serial are held in memory. The API reads the first MiB of
a large zone twice, and waits for a serial if the zone has just changed.

**Tests.** `TestTransferContinuesAfterItsPinsAreLost`, `TestBackupReadsAZoneAgainAfterItsPinsAreLost`, `TestZoneReadSurvivesLostPins` and
`TestResumableExportHoldsEveryAcknowledgedUpdate`. Each fails when its part of the fix is removed. The last one's case with a sequencer at first did not, because its
sequencer ran before the export's first scan.
