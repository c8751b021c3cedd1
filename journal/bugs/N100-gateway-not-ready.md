# N100: a gateway stayed unready for up to 38 s after the first import

**Found by** the independent check of the commands.

**Symptom.** `/readyz` said "no zone is loaded" until the gateway got a query or its periodic refresh.

**Cause.** The readiness probe reads a shard, and its comment said that this updates the catalog. It discarded the catalog version of the reply.

**Fix.** The probe waits for that version, within its own timeout.

**Cost.** None while the catalog is current.

**Test.** `TestIdleServerBecomesReadyWithTheFirstZone`.
