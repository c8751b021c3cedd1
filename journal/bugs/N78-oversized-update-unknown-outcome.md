# N78: an update far above the size limit got "outcome unknown"

**Found by** the independent check of the DNS layer, and by the review of the code. A `PATCH` of 2.4 MB for one stripe got 503, so clients retried it.

**Cause.** The operation did not fit a write, and that error counted as a failure of the cluster.

**Fix.** The front end evaluates every large operation itself ([N35](N35-quadratic-evaluation.md)). It therefore refuses one whose result is too
large with 422 or REFUSED, and applies one whose result fits. A limit on the size of the operation would have refused the latter.

**Cost.** None beyond that of N35.

**Test.** `TestLargeOperationIsEvaluatedAtTheFrontEnd`.
