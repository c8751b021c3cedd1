# N147: during a rolling upgrade, an applied update got REFUSED

**Found by** the independent check of mixed releases, with a plain retransmission.

**Cause.** The new release lets an update delegate a split point of a signed zone, and did so at format 2 too. The previous release refuses
that update without looking for a receipt, so it told the client that nothing had changed. By reading, it also signs names below a split point
without locking that split point, because it relies on the refusal.

**Fix.** The update is refused below format 3, with a receipt, and the reason names `stripedns cluster upgrade`.

**Cost.** Such a delegation has to wait for the upgrade.

**Test.** `TestSplitPointIsNotDelegatedBeforeTheUpgrade`.
