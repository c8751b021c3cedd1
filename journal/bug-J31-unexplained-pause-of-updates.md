# J31: updates paused for 7 s without a known cause

**Found by** the review of the journal. **It is open. It has not been reproduced on the present code, and has no test.**

**Symptom.** One benchmark run of an early build acknowledged no update for 7 s, with no election and almost no syncs. Four reruns did not.

**Suspected cause.** A stalled disk.
