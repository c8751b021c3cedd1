# N15: `shard accept-loss` left a zone without an SOA record

**Found by** the independent check of the operator's tools.

**How it showed.** After the loss of the apex's group, SOA queries got SERVFAIL, and `zone export`, `zone rebuild` and the backup of the whole cluster failed.

**Cause.** The command restored a lost apex only from its copy in the history. A zone without updates has none, and the copy can be lost too.

**Fix.** The command [imports the zone again](J7-accepted-loss-wrong-answers.md). It takes a lost apex from a mirror or from that copy, and otherwise takes the
SOA record from the catalog and says that the NS records are missing.

**Cost.** None beyond that of the import.

**Tests.** `TestAcceptedLossRestoresTheSOARecord` in `internal/dns/zoneio`.
