# N574: one paused server of the core blocked the API of a busy cell server for 25 s

**Found by** a tester of the limits.

**How it showed.** With 64 clients, the first new `PATCH` succeeded 25 s after the pause.

**Cause.** All requests went to one server, and kept the 32 forwarding slots until their timeout.

**Fix.** Requests are [spread over the five links](../forwarding-through-a-cell.md), each to a server that has just answered a probe, and there are no slots. A `PATCH` ends 7 s after its arrival.
In the reproduction, the first new one succeeds after 3.4 s, of which the script itself waits 2 s.

**Cost.** A cell no longer prefers its nearest server of the core for the API.

**Test.** `TestSessionsAvoidAFaultyServer`.
