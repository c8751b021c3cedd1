# N119: `zone undo` overwrote changes that arrived after its preview

**Found by** the independent check of the operator's tools.

**How it showed.** While the command waited for its confirmation, a client changed the TTL of a planned RRset, and deleted and registered a domain with the same
name servers. The command then reverted that RRset, and gave the new owner the former DS record.

**Cause.** Its updates required only that the RRsets had the data that the plan had read. Such a prerequisite ignores TTLs, and changes that cancel out.

**Fix.** After the confirmation the command reads the stripes again, then the history, and then writes on the condition that the stripes still have the
versions that it has read. What fails that condition goes into another round. Reading the history once more would only have shortened the window.

**Cost.** Not measured. The stripes are read once more, and each round waits for a serial. A name whose stripe is written or locked in each of ten rounds is kept and reported.

**Test.** `TestChangesAfterThePlanAreKept` in `internal/ops/undo`.
