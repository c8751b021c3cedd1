# N721: a permitted body could not cross a slow link from a cell

**Found by** a tester of the [new forwarder](../forwarding-through-a-cell.md), which had introduced it. No release has it.

**How it showed.** With 10 Mbit/s between a cell and the core, `POST /zones` with 7.4 MB got 503 at each attempt.

**Cause.** The fix of [N570](N570-late-change-through-a-cell.md) counted the transfer to the core against the 5 s in which a change must start.

**Fix.** The core gives a forwarded new zone or diff 2.5 s more for each MiB, so 8 MiB has the 25 s of f74660f3. Both may wait for a slot after that check anyway, and both still end 150 s after their arrival.
The cell must still send them within 5 s.

The same time for every method was rejected: a large `PATCH` in a paused server could then overwrite a later update again. Dating a request by its last byte at the core would have had the same effect on a delayed link.

**Cost.** A diff of 8 MiB can start 25 s after its arrival, also if the cause is a pause. A `PATCH` keeps its 5 s, so by calculation one of 4 MiB needs about 7 Mbit/s, and the other bodies 2.7 Mbit/s.

**Test.** `TestOnlyALargeZoneOrDiffGetsTimeToReachTheCore`.
