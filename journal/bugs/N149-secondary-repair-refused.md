# N149: the recommended repair of a secondary zone was refused

**Found by** the independent check of the fix of [N26](N26-repeated-serial.md), which had caused it.

**How it showed.** After `shard accept-loss` of a secondary zone, the import that the command recommends failed, because it had other records under the served serial.

**Cause.** That check took the incomplete copy for the content of the serial. The advice also lacked `--follow`.

**Fix.** The check does not apply to a secondary that is copied again from one of its own primaries. The advice has the flag.

**Cost.** None.

**Test.** `TestSecondaryIsRepairedFromItsPrimaryAtTheSameSerial`.
