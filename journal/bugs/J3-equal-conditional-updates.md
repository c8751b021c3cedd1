# J3: two clients got NOERROR for one conditional update

**Found by** `TestRegroupUnderLoad`, which once counted 55 acknowledgements for a counter of 54, and reproduced by the independent check of the
suspected faults. Two clients share a key, increment a counter from the same value in the same second, and draw the same message ID.

**Cause.** Their messages are the same bytes, so the second is taken for a copy of the first and gets its result. A copy within 3 s already
got SERVFAIL if it would have changed something, but not if its prerequisite failed.

**Fix.** Such a copy gets NOERROR only if a new update would get NOERROR too and change nothing. Otherwise it gets SERVFAIL, which is true
both for a retransmission and for another client.

The first version missed the updates that the front end evaluates, such as those of a signed zone, because their rejection reaches the
shard only as the code for the receipt. The independent check of the fix found that (N148).

**No complete fix exists.** Take two runs. In the first, one client loses the response and sends its message again from a new socket. In the second, another
process on that host signs the same bytes, and sends them at the same moment from the same port. The cluster's inputs are equal, so its response is too.
The promise that a copy gets the first result demands NOERROR in the first run, and linearizability forbids it in the second. Only the delay tells the runs
apart, and only by probability: equal messages are signed in the same second, and `nsupdate` retransmits after 3 s.

So two clients still both get NOERROR if the second message arrives 3 s or more after the first, or if that client resends it then.
A client avoids this with its own key or a nonce, and the Go client sends one. `TestKnownBugJ3DelayedEqualUpdateIsAcknowledged` is the second run.

**Cost.** Within the 3 s, the first run gets SERVFAIL, which breaks that promise and is listed as [N178](N178-early-copy-gets-servfail.md).
`TestCopyOfAnUpdateIsNotAppliedByAnyFrontEnd` and `TestRepeatedTransactionAppliesOnce` required NOERROR for an immediate
copy, which is exactly the wrong answer of this bug. They now require it after 3 s.

**Tests.** `TestEqualConditionalUpdatesAreNotBothAcknowledged`.
