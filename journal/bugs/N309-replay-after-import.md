# N309: after three lost disks, an imported zone applied the copy of an earlier update

**Cause.** The recovered shards lose receipts, but only `restore` and `shard accept-loss` refused the older signatures.

**Fix.** `shard recover` refuses them, which also covers a zone that was deleted just before the loss. That step needs every shard and can be interrupted, so the replacement
and the deletion of a damaged zone repeat it. A gateway may not, because a compromised one could then block every update.

**Cost.** `shard recover` takes 3 s longer. Each replacement and deletion reads one more key in every shard.

**Why a part stayed at first.** A client's clock may be up to 300 s ahead. If the repair ends sooner after its update than that lead, the copy has the signing time of a new message,
and the only record that told them apart was on the lost disks. These options were judged by reading:

| Option | Cost |
| --- | --- |
| Refuse every signature up to 300 s after the recovery | No signed update of any zone succeeds for 5 minutes after each recovery, although all clocks are usually right. |
| Record the greatest lead in the catalog before such an update is applied | Those updates then depend on the metadata group, and one wrong clock causes the same outage for every client. |
| Refuse a message whose signing time is in the future | RFC 8945 allows it, so working clients would fail. |

**Final fix.** The first option, limited to the recovered shards and enforced by them; see [N680](N680-recovery-skips-the-refusal-of-copies.md).

**Tests.** `TestRecoveredShardsRefuseCopiesFromAClockThatIsAhead`, `TestRecoveryRefusesTheUpdatesOfADeletedZone` and `TestSuccessorOfADamagedZoneRefusesEarlierUpdates`.
