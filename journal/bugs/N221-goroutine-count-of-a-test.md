# N221: `TestLookupsDoNotAllocate` failed now and then

**Found by** a full run with the race detector on a loaded machine. After 60,000 lookups the process had 35 goroutines, and 34 before.

**Cause.** The test compared two samples of a count that covers the whole process. An execution trace of 24 s of its lookups, after the four tests that
precede it, showed 15 new goroutines besides the tracer's own. All ran the timer of `transport.Peer.scheduleIdleCheck`, which fires 20 s after an earlier
test has opened a connection, even if that is closed. The lookups created none. The run that failed has no trace, but no other source appeared.

**First fix.** The test waited until the count was back. That also accepted a short-lived goroutine of the lookups.

**Fix.** The test runs in a process of its own, and requires that the lookups create no goroutine, by the runtime's cumulative count.
It fails if one batch in 100 starts a goroutine that ends at once. Both earlier versions passed with that change.

**Cost.** None. The product is unchanged.
