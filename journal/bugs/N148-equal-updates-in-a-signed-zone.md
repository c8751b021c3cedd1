# N148: equal conditional updates of a signed zone both got NOERROR

**Found by** the independent check of the fix of [J3](J3-equal-conditional-updates.md).

**Cause.** That fix asked the shard whether an early copy would be rejected. If the front end evaluates the update, as in a signed zone or with
an SOA prerequisite, the shard sees only conditions that hold, and the rejection travels as the code for the receipt.

**Fix.** The front end counts its own rejection when it learns of the earlier copy.

**Cost.** That of J3.

**Test.** `TestEqualConditionalUpdatesOfASignedZoneAreNotBothAcknowledged`.
