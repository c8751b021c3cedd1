# N289: an import with a wrong clock stopped or lowered a serial of format 1

**Found by** the independent check of the clock fixes, as a lead from reading. It was shown by a unit test, not on real processes.

**Cause.** At format 1, a serial counts up with the front ends' clocks from the time at which it was stored. An import took that time, and the present serial of the zone that it replaced,
from the command's clock. One that was an hour ahead stopped the serial for that hour. One that was over 5 minutes behind lowered the serial, if the replaced zone still had a serial of
format 1 after the upgrade.

**Fix.** Both times, and the safeguard that compares the two serials, come from the agreed clock. Servers of an earlier release report no time, so with them the command still uses its own.

**Cost.** Such an import reads the agreed clock earlier than its commit would.

**Test.** `TestSerialOfFormat1IgnoresTheCommandsClock`.
