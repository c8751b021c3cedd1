# N58: one damaged zone stopped the serials and transfers of every restored zone

**Found by** the independent check of the operator's tools.

**How it showed.** A restored zone took updates, but kept its serial and refused AXFR until another, damaged zone was deleted.

**Cause.** A lost journal starts a generation, which waits for every earlier transaction. One of a damaged zone cannot release its locks in the recovered shard.

**Fix.** The generation does not wait for the transactions of damaged zones, which are not transferred. `shard recover` starts a generation itself, so that
the sequencer also stops holding the events that follow such a transaction.

**Cost.** While a generation waits, each round reads one key in every shard for each zone with an unfinished transaction, up to the first that is not damaged.

**Tests.** `TestDamagedZoneDelaysNoOtherSerial` in `internal/dns/changelog`; `TestDisasterRunbook` in `test/storage`.
