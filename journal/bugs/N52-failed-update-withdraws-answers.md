# N52: a failed update of the SOA record or a wildcard took away the answers of healthy groups

**Found by** the independent check of the DNS layer. With the apex's group down, an update of the SOA record got SERVFAIL, and then so did every
negative answer of the zone. After a failed update that added a wildcard, every answer did, until the group returned.

**Cause.** Such an update first withdraws the cached SOA record, or flags the apex, in the catalog. From then on lookups need the apex's
stripe. The front end did that before it knew that the publication, which needs every shard, could succeed.

**Fix.** `PrepareWrite` first reads from every shard, as an export does.

**What remains.** A group that fails between that read and the publication still has this effect. So does one that fails just after a
successful update, which is by design.

**Failed attempt at the remainder.** The update first listed the apex for mirrors and wrote them, so that lookups could read those instead. The test below then passed.
With 150 ms between sites, however, the first wildcard of 4 of 4 zones got status 503 after its 5 s, where it takes 3.2 to 3.8 s without the change. It was left out.
Reverting the catalog command is not safe: without the apex's group, no process can tell whether another front end has completed the publication and written the record.

**Cost.** One read of each shard for such an update, which already writes to each.

**Tests.** `TestUpdateThatCannotBePublishedLeavesTheCatalogUnchanged`. `TestKnownBugN52FailedUpdateFailsTheAnswersOfOtherShards` shows the remainder, and is expected to fail.
