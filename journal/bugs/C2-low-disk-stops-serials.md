# C2: one server that was low on disk stopped all serials and transfers

**Found by** the maintainers' review of format 2.

**How it showed.** With one of five servers at the first level of disk pressure, updates succeeded, the serial stopped, and every AXFR got SERVFAIL.

**Cause.** A zone's history is stored with loads, and a leader took every load for an import, which any member under pressure prevents.

**Fix.** The work on format 3 gave each write a class. History, serials and renewals are bounded work of the system, and are never refused. For a write
from an older build the class follows from its zone. Without that exemption, the test below fails.

**Cost.** These writes can use the space that the first level of pressure reserves.

**Test.** `TestOneServerLowOnDiskDoesNotStopSerials`.
