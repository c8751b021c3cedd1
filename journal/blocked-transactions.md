# Contended signed updates held back the serial

**Its journal event is superseded by [signed-updates](signed-updates.md).**

**Problem.** With syncs of 30 ms, the creations in `TestSignedZoneDuringFaults` exceed what the few pages of its chain can take. They waited at
the shards for their whole 5 s, with locks on their other keys. A serial waited for every transaction that had a lock, and each transfer for a serial.

Each row is one run with `STRIPEDNS_TEST_SYNC_DELAY` on a busy machine, and includes the rows above it.

| Change | Median transfer at 30 ms | At 80 ms |
| --- | --- | --- |
| None | 3.2 s; the test took 106 s | Not run |
| An attempt ends when a blocker that it waited for has committed, and each round renews its place in the key queue | 2.9 s; 85 s | 4.8 s; failed |
| The journal records that a transaction is blocked, and no serial waits for such a one | 1.4 s; 40 s | 2.5 s; passed |

I expected the first change to be enough, because an earlier version of it had passed 6 of 6 runs. It only shortens the attempts, and some
transaction is still waiting at every moment. The second removes the dependency: a blocked transaction must lock again before it commits, so
it is later than every instant that the sequencer knows. The earlier version of the first change gave up before it had released the lock of a
crashed front end, and so met that lock forever. It now gives up only after a wait for a pending blocker.

A transfer's view must still see the events of blocked transactions. Only the wait for a serial may ignore them.

## The abandon timeout between distant sites

With 250 ms between sites, a transaction's two rounds take 1.5 s, and the sweeps aborted it after 1 s. The timeout now grows by four times the
mean round of its front end. In virtual time, 10 of 10 transactions restarted without that, and at most the first does with it.
A faster growth of the admission window at long round trips changed nothing in virtual time, and was dropped.

The event for blocked transactions was later replaced by one for the commit; see [signed-updates](signed-updates.md).
