# J3: two clients got NOERROR for one conditional update

**Found by** `TestRegroupUnderLoad`, which once counted 55 acknowledgements for a counter of 54, and reproduced by the independent check of the
suspected faults. Two clients share a key, increment a counter from the same value in the same second, and draw the same message ID.

**Cause.** Their messages are the same bytes, so the second is taken for a copy of the first and gets its result. A copy within 3 s already
got SERVFAIL if it would have changed something, but not if its prerequisite failed.

**Fix.** Such a copy gets NOERROR only if a new update would get NOERROR too and change nothing. Otherwise it gets SERVFAIL, which is true
both for a retransmission and for another client.

The first version missed the updates that the front end evaluates, such as those of a signed zone, because their rejection reaches the
shard only as the code for the receipt. The independent check of the fix found that (N148).

**What cannot be fixed.** A server sees the same bytes, and the same kind of source, whether one client retransmits from a new socket or a
second client sends an equal message. The first must get NOERROR at some time, or no lost response could be recovered. The second must never
get it. Only the delay tells them apart, and only by probability. So two clients still both get NOERROR if the second message arrives
3 s or more after the first, or if that client resends it then. A client avoids this with its own key or a nonce, and the Go client sends one.

A hash of the source in the receipt was considered. It would keep NOERROR for an early copy from the same socket, and would close nothing.

**Cost.** A retransmission of a conditional update within 3 s gets SERVFAIL, and no longer the first result. `nsupdate` waits 3 s before it
retransmits. `TestCopyOfAnUpdateIsNotAppliedByAnyFrontEnd` and `TestRepeatedTransactionAppliesOnce` required NOERROR for an immediate
copy, which is exactly the wrong answer of this bug. They now require it after 3 s.

**Tests.** `TestEqualConditionalUpdatesAreNotBothAcknowledged`. `TestKnownBugJ3DelayedEqualUpdateIsAcknowledged` shows what remains.
