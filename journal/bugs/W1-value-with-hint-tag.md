# W1: a lock lost a value that starts with the tag of a hint

**Found by** `FuzzEvaluate` in `internal/kv/transaction`, in CI. It reported a lock with the old version 1 and an empty old value. The
input was not kept, but the target found an equivalent one within 3 s: the stored value `10 00`, and any operation that takes a lock.

**Cause.** Format 3 stores a hint in front of a value, behind the tag 16 (`kv.TagHinted`), and every reader removes it. Nothing kept a
writer from storing a value of its own that starts with 16. `Entry.Get` took `10 00` for an empty hint before an empty value, so the lock
held nothing, and an abort would have deleted the key. The lock code was correct.

**No stored data is affected.** Every writer outside the catalog starts its values with a constant tag: 1 to 8, 12 to 14, or 17. That was
checked for each use of `WriteLoad`, `WriteCompareAndSwap`, `Entry.Put`, `MutationSwap` and `MutationPut`. The catalog's values have no
tag, and never get a hint or lose one.

**Fix.** The rule is now enforced. `Write.ValidateTags` refuses such a value at the writer and at the leader, and in the in-memory store of
the tests. A swap or put within a transaction refuses it too.

An escape (an empty hint in front of such a value) was considered. It would let a value exceed `kv.MaxValueSize`, and would not work at format 2.

The fuzz target had a second way to fail, which was a mistake of the test. A reservation changes the old value of a lock by design, and
the test's evaluator replaced the whole value for it. It now keeps the value, and a reservation is among the seeds.

**Cost.** One comparison for each stored value.

**Tests.** The seed `testdata/fuzz/FuzzEvaluate/value-starts-with-hint-tag`, and `TestWritesPastTheLimitsAreInvalid`. After the fix the
target passed 1,000,000 inputs.
