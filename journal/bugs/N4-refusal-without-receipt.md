# N4: an update that got REFUSED was applied later

**Found by** the independent check of the recorded history.

**How it showed.** During `zone import --replace`, one copy of an update waited in a paused gateway, and another got REFUSED from a server.
After the import a later update was acknowledged. The gateway resumed, and applied the refused one over it.

**Cause.** Only the verdicts of shards had receipts. A refusal by the front end looked for a receipt and stored none, although most of
its causes end: a freeze, a secondary zone, an address list, a missing signer, a limit, or a zone that is not served yet.

**Fix.** `checkRefusal` stores every such RCODE as a receipt before it answers, and answers SERVFAIL if it cannot. The write is an empty
operation on the home stripe, so the leader confirms the route and the catalog version in the same log entry. A copy that arrives after a
replacement finds the receipt under the zone's former ID, as it finds that of an applied update.

A zone that is not served has no ID. Its receipts lie with its key in `kv.ProbeZone`, and the creation of the zone retires that ID. This
part needs format 3.

A malformed message, and one that its key does not permit, still get no receipt. No copy can pass with that key, and a read-only key
must not be able to fill a shard with receipts.

Writing the receipt to every shard that could be the home would need no confirmed route, but was rejected. If one of them already had the
receipt of a success, the others would keep a refusal that contradicts it.

**Cost.** Such a refusal takes one replicated write. After a zone is created, messages that were signed no later than the newest earlier
update of the cluster take one more write, as they do after a replacement.

**Tests.** `TestUpdateThatAFrozenZoneRefusedIsNeverApplied`, `TestRefusalWithoutAReceiptIsAnUnknownOutcome`,
`TestUpdateOfAZoneThatWasNotServedIsNeverApplied` and `TestRefusalOfAZoneThatIsCreatedMeanwhileFindsTheAppliedCopy`.
