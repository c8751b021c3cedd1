# D7: a rebuild raised lookup p99 above 200 ms

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** Its pages were not paced.

**Fix.** A source [spaces its pages](../background-pacing.md) while its lookups wait for a processor.

**Measured.** At 45% load, p99 was 355 ms, 651 ms and infinite with a6faf98, and is now 21, 63 and 185 ms.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** The rebuild took about 50 s, and was now unfinished after 91 s in all three runs.

**Test.** `TestRebuildsShareThePaceOfABusySource`. It fails if the source asks for no pause.
