# C1: transactions bypassed the protection of full disks

**Found by** the maintainer's review. With nearly full disks, updates of two names were acknowledged until 3 or 4 of 5 servers exited.

**Cause.** The leader admitted every write under `kv.AnyCatalog` as one that finishes earlier work. The locks of a transaction, which hold its new values, are such writes.

**Fix.** From format 3 on each write names its `kv.WriteClass`, and the locks have that of their update. That was already built, and was
verified by reading and by running the test on real processes. The fault remains until `stripedns cluster upgrade`.

**Cost.** On nearly full disks every transaction that the leaders evaluate is refused, even one that only deletes, because its locks add bytes.

**Test.** `TestFullDisksRefuseGrowthAndKeepServing`.
