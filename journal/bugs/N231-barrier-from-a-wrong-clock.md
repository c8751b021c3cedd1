# N231: a killed backup whose clock was ahead blocked the updates of its zone

**Found by** the independent check of the core, which gave single processes a wrong wall clock. A backup that was 1 hour ahead and was killed under its barrier
gave SERVFAIL to every update of the zone, also after a restart of every server. In the other direction, a gateway that was 10 s ahead removed the barriers of
running exports, and 2 of 6 reads of a whole zone through the API failed.

**Cause.** The export stored its own wall clock plus 5 s, and each front end and the controller compared that with theirs.

**Fix.** A process measures the timeout on its monotonic clock, from when it first saw the barrier (`observeAge`). That cannot exceed the barrier's age. The
stored deadline is unchanged, so earlier releases still run beside this one, and keep the bug.

An upper bound on the stored deadline would not have helped against the gateway that is ahead.

**Cost.** A barrier of a crashed export lasts 5 s from its first observation, which the controller makes in its next step. A process that restarts begins again.

**Tests.** `TestBarrierTimeoutIgnoresClockOffsets`. The simulators aborted running commands through a controller whose clock was an hour ahead, which
no longer has an effect. `workload.AbortEverything` submits the same commands through a clock that jumps.
