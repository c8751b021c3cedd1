# J32: a few lookups failed in a healthy or rebuilding fleet

**Found by** the review of the journal. **It is open. It has not been reproduced on the present code, and has no test.**

**Symptom.** On older builds a rebuild failed about 28 of 9.6 million lookups, and a step in latency shed most lookups for 3 to 4 s.

**Suspected cause.** Front ends that wait for the map of a new epoch, and the congestion window of the reads.
