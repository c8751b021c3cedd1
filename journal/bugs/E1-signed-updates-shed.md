# E1: signed updates were shed across sites while CPU time was free

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The admission window took an ordinary signed transaction for a slow one.

**Fix.** The window [does not take distance for overload](../update-admission.md).

**Measured.** With 40 ms between servers, 100% of 900 updates a second were acknowledged, in one run on a busy machine. The report had 9% to 17% SERVFAIL.

**Cost.** None is known.

**Test.** `TestSignedUpdatesBetweenSitesAreNotShed`. It fails if the window judges whole durations, because the updates then queue.
