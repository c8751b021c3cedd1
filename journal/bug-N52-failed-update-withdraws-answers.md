# N52: a failed update of the SOA record or a wildcard took away the answers of healthy groups

**Found by** the independent check of the DNS layer. With the apex's group down, an update of the SOA record got SERVFAIL, and then so did every
negative answer of the zone. After a failed update that added a wildcard, every answer did, until the group returned.

**Cause.** Such an update first withdraws the cached SOA record, or flags the apex, in the catalog. From then on lookups need the apex's
stripe. The front end did that before it knew that the publication, which needs every shard, could succeed.

**Fix.** `PrepareWrite` first reads from every shard, as an export does.

**What remains.** A group that fails between that read and the publication still has this effect. So does one that fails just after a
successful update, which is by design.

**Cost.** One read of each shard for such an update, which already writes to each.

**Test.** `TestUpdateThatCannotBePublishedLeavesTheCatalogUnchanged`.
