# N568: the catch-up after an outage of 60 s fails lookups at 45% load

**Found by** a rerun of the case of D8, without cells. Two of five servers missed 60 s of saturating updates, and returned at 45% of the lookup capacity. In four runs, 1.5% to 10% of the lookups missed 200 ms. Two of those runs failed before the return too.

**Cause.** It is not traced.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** It has none. The case measures latency at a share of the measured capacity, and needs eight cores of its own. A deterministic test needs the cause first.
