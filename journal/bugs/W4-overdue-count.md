# W4: `status` lost the count of overdue signatures

**Found by** the project's CI.

**How it showed.** Once a zone's signatures had expired, `status` no longer counted it as overdue, although the metric did.

**Cause.** The problem "expired" replaced the problem "overdue".

**Fix.** The work on format 3 reports both counts, at no cost.

**Test.** `TestOverdueSignaturesAreReported`, whose body is that of the last release. It was run again with syncs of 80 ms, and passed.
