# N316: the runbook's advice failed for a replacement that had not joined yet

**Found by** the independent check of the fix of N300.

**Symptom.** After an interrupted recovery, `node replace --accept-data-loss` of a lost replacement reported that server as not found.

**Cause.** The catalog has a replacement only from step 4 of the runbook on. The page did not say so.

**Fix.** The page says to replace the original server again, which the finder saw work. No code changed, so there is no test.
