# W5: 600 servers failed most lookups of a signed registry zone

**Found by** a run on 300 virtual machines. **It is open. It has not been reproduced on the present code, and has no test.**

**Symptom.** Commit a6faf98 failed 59% of the lookups while every server was healthy, and a later build 65% to 69%. No answer was wrong.

**Suspected cause.** About 4.5 datagrams a lookup exceed the network's packet rate, and timeouts add more. The [grid](grid.md) is meant to prevent that, but has not run on such a fleet.
