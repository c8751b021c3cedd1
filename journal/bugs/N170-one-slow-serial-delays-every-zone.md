# N170: one zone whose apex is contended delayed the serials of every zone

**Found by** CI, where `TestSignedZoneDuringFaults` saw one serial in 2 minutes on a machine that lacked CPU time. It also fails with
`STRIPEDNS_TEST_SYNC_DELAY=300ms`.

**Cause.** A serial whose apex is locked by updates needs up to 8 writes in series. The sequencer canceled it after 3 s, and its round waited that
long. With writes of 500 ms, the test's zone with a wildcard at its apex therefore got few serials, and every round took 3.5 s and more, also for
the other zone. The failed rounds then moved the sequencer from server to server.

**Fix.** A commit has 30 s. A round waits for it only about twice as long as the fastest recent commits took, and not at all if the zone's
last one was slow. The commit then continues in the background, and a later round finds it in the journal.

In the first version, each successful round hid the failure of such a commit, so a sequencer that could not write to one shard never moved.
The independent check of the fix found that. A failure now counts until the zone's commit succeeds or is no longer retried.

**Cost.** A zone whose commit is slow has its serial sealed one round later.

**Tests.** `TestSlowCommitOfASerialCompletesAndDelaysNoOtherZone` and `TestFailingBackgroundCommitsStallTheSequencer`.
