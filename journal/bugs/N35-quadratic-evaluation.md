# N35: one valid `PATCH` stopped the updates of every zone in its group

**Found by** the independent checks of the DNS layer and of the clients. A `PATCH` of 99,000 addresses for one stripe, in descending order,
failed the updates of another zone for 8 to 14 s. A token for one subtree sufficed.

**Cause.** Each change was inserted into the stripe's sorted slice, scanned its name and rewrote the TTLs of its RRset. That is quadratic, and
the leader ran it in the loop that serves all its shards. It lost its shards meanwhile, and the front end sent the write to the next leader.

**Fix.** The changes are sorted by name, applied to maps of each name's records (`nodeEdit`), and merged into the stripe once. Before the old
code was removed, both gave the same value and verdict for 180,000 random operations. The front end also evaluates an operation above
256 KiB itself, so the leader only compares and stores the result.

**Result.** The original requests now get 204, and no update of the other zone fails or takes over 1 s.

**Cost.** A small change allocates a few maps. A very large one takes an extra round of reads.

**Tests.** `TestCostOfAnEvaluationIsNotQuadratic` compares the thread's CPU time for 500 and 32,000 changes. It grew 3,302 times before the
fix and at most 193 times after it. Also `TestLargeOperationIsEvaluatedAtTheFrontEnd`.
