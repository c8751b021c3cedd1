# N63: a second `node replace` of one server never received its shards

**Found by** the independent check of the operator's tools.

**How it showed.** The first replacement had a wrong address and never started. The second one ran, but the shards stayed on the dead server.

**Cause.** The controller kept a replaced server's slots while any of its replacements was down.

**Fix.** It waits only while none of them runs.

**Cost.** None.

**Test.** `TestSecondReplacementReceivesTheShards`.
