# N314: a secondary zone takes several full transfers while BIND first signs it with NSEC

**Found by** the independent check of the fix of [N305](N305-full-transfers-during-incremental-signing.md). **It is open, and has had no attempt and no test.**

**Symptom.** Signing 900 names started 10 full transfers, against 15 before that fix. Some were refused for a missing signature. The zone then followed correctly.

**Cause.** Not traced. BIND probably announces the apex's NSEC record before the rest of the zone is signed.
