# N584: a file that lacked its last 1% deleted those names without a question

**Found by** a tester of outages. It was the rest of [B-3](B-3-truncated-replacement.md).

**How it showed.** `--replace` and `--diff` accepted a file of 20,000 names without its last 190 lines. At 40 million names that is 400,000.

**Cause.** The limit was only relative, and the only way past it was `--force`, so it had to be high enough for every ordinary night.

**Fix.** The default limit is also at most 100 records. `--expect-deletions N`, or `expect_deletions` in the API, replaces it and leaves the other guards in force.
A guess from the order of the deleted names was not built: a dump has the order of its database, which the cluster does not know.

**What remains.** A cut that loses no more records than the limit passes, because nothing tells it from real deletions. Only an export marks its end.

**Cost.** A scheduled job that deletes over 100 records needs the flag.

**Test.** `TestSmallPartOfALargeZoneNeedsAnExpectedCount`.
