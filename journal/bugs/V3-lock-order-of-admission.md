# V3: two updates could stall each other through their lock order

**Found by** the maintainer's review. With a full window, both waited for 1 s.

**Cause.** One update took its keys and then a permit, and a signed one the permit first.

**Fix.** `Execution.admit` is now the only place that waits, and an update gives up its permit and its keys before it queues for keys. That
was already built, and was verified by reading. The test has the review's case.

**Cost.** A signed update that has queued reads its values again.

**Test.** `TestPermitHolderDoesNotWaitForAnUpdateWithoutPermit`.
