# J18: concurrent imports, transfers or signed updates raise lookup p99 above 200 ms

**Found by** the review of the documented limits. **It is open. It has not been reproduced on the present code, and has no test.**

**Symptom.** With all processes on 3 busy cores, lookup p99 was 205 to 705 ms beside ten times the usual clients of those interfaces.

**Suspected cause.** Nothing limits the CPU share of the HTTP handlers and of signing. `benchmarks/interfaces.sh` has the workloads, but checks only that lookups succeed.
