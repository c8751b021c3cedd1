# N187: a slow move blocked the evacuations of its shards

**Found by** the independent check of the operator's tools. It remained of [N160](N160-abandoned-move-blocks-evacuation.md).

**How it showed.** A replacement server was copying four shards over a link of 12 Mbit/s. Three other members failed 10 s apart, and those shards lost their quorum.

**Cause.** A shard has one learner at a time, and only a silent learner gave way to an evacuation.

**Fix.** If the member of the learner's slot works, the leader invites a receiver for a failed member, and removes the learner when that receiver asks to join.
A learner whose member is suspected keeps its turn, so two evacuations do not displace each other.

**Cost.** The displaced move loses its partial copy, and starts again when the controller repeats its request.

**Limit.** A learner that restores redundancy is not displaced: an evacuation, the rebuild of a lost disk, or the move of a stopped member. Over a slow link it still delays other evacuations.
A receiver that cannot reach its sources would otherwise restart such a rebuild indefinitely. The fix of N223 has removed this limit.

**Tests.** `TestSlowMoveDelaysNoEvacuation` fails without the fix. `TestSlowEvacuationsDoNotDisplaceEachOther` covers its bound.
