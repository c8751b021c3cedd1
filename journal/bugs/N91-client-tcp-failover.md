# N91: the Go client failed a truncated lookup without asking a healthy front end

**Found by** the independent check of the protocols.

**Symptom.** With two front ends, of which one refused TCP, about a quarter of the lookups of a large RRset failed.

**Cause.** A failure is hedged only to front ends that the lookup has not asked. The repetition over TCP listed one front end twice, so none seemed to be left.

**Fix.** That list starts again when the lookup changes to TCP, and the limit of attempts has its own counter.

**Cost.** None.

**Test.** `TestTruncatedLookupFailsOverToAnotherServer`, in virtual time.
