# N606: in a nearly full cell, one restart takes the other servers over their memory limit

**Found by** a tester of loads. Each server had 40 MiB left. Within 5 s of one restart, the four others exceeded their limit while they served pages.

**Cause.** The ballast of 32 MiB lets the garbage exceed `GrowthMemoryReserve`, the runtime has no memory limit, and `serveFill` ignores the pressure.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN606FillTakesItsSourcesOverTheirMemoryLimit` is expected to fail. In four runs, a server with 34 MiB left grew by 66 to 71 MiB.
