# J30: imports failed although every server was up

**Found by** the review of the journal. **It is open. It has not been reproduced on the present code, and has no test.**

**Symptom.** 1,000 servers on 26 cores lost their leaders with the default timers, and an import of 1,200 shards on 5 servers timed out. Each was seen once.

**Suspected cause.** A publication is a synced write on every replica, and wakes all groups at once. The election timeout ignores the scheduling delay.
