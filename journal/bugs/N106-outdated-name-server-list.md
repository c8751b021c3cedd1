# N106: a registrar's key could change a name server of the zone long after it was added

**Found by** the independent check of clients and connectors.

**Symptom.** 10 s after a name server was added to the apex, 7 of 8 pipelined updates of its address were applied with a key that may change only delegations.

**Cause.** The first update after the cache had expired marked the entry as fresh before it read the apex. The concurrent ones used a list of any age.

**Fix.** They read the apex too. The outdated list is used without a read only while reads of the apex are failing.

**Cost.** Each such update in the round trip after an expiry reads the apex. At the start of an outage of the apex's shard, they wait for that read to fail.

**Test.** `TestUpdateBesideAReadOfTheApexUsesNoOutdatedNameServers` starts the second update inside the first one's read.
