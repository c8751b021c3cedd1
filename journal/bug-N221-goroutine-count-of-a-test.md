# N221: `TestLookupsDoNotAllocate` failed now and then

**Found by** a full run with the race detector on a loaded machine. After 60,000 lookups the process had 35 goroutines, and 34 before.

**Cause.** The test took one sample of a count that covers the whole process. Alone it has 23 goroutines, and 24 runs with a check after every batch
never showed another. The extra one was therefore probably a timer of an earlier test, such as the idle check of a closed connection. That is inferred.

**Fix.** The test waits until the count is back. A goroutine that the lookups leave still fails it, and one for each lookup still allocates.

**Cost.** None. The product is unchanged.
