# N172: fault scenarios got less CPU time than their load needs

**Found by** CI, on a commit that had passed on the same machine.

**How it showed.** `TestContendedUpdatesDuringRollbackAndUpgrade`, `TestSignedZoneDuringFaults` and `TestUpgradeDuringFaults` waited two minutes
for progress in vain. Their histories broke no promise of safety.

**Wrong guess.** A slow disk. But lookups, which use no disk, took a median of 42 to 58 ms over loopback, and the clients sent only half of their rate.

**Cause.** The suite ran one scenario for each core. Alone on 4 cores, these three use 2.1, 2.6 and 1.7 cores, and their lookups take 2 to 6 ms.
How much each one got thus depended on its 31 neighbors. The first test failed before its first restart, while every process was still the previous
release, so no change of the product could have made it pass.

**Fix.** The suite runs one scenario for every 3 cores. The other packages run at most 8 tests at a time, which is their share of the cores, and no
cluster starts while the simulator's tests use every core. No test's load, limits or seed changed.

The other two tests passed alone on one core, but failed with syncs of 300 ms, which make updates as slow as they were in CI. That showed three faults of
the product: N170, N171 and N180. With those fixes each passed 8 of 8 such runs, and `make test-slow-disk` now runs them that way.

The first test passed with syncs of 80 ms, as CI runs it, and failed from 150 ms. At format 2 a serial waited for every transaction that
held a lock, so a full transfer then missed the client's timeout of 5 s. That was [N214](N214-transfer-waits-for-lock-holders.md).

**Cost.** The suite takes longer.
