# B-4: a command left a served DS record without its key

**How it showed.** The cluster served a zone and its signed child. `zone unsign` and `zone keys confirm` of the child succeeded, and the child then failed validation.

**Cause.** No command read the parent.

**Fix.** `CheckParentDS` requires that a served DS RRset is empty or matches a KSK that stays. Every change of keys passes through `changeSigning`, which checks it whenever a
KSK is retired or removed. That covers `confirm`, `remove` and `roll --new-key`. `unsign`, `sign` with other keys, the import of a child, its creation through the API,
and the replacement of a parent check it too. `--force` overrides the refusal.

**What remains.** `restore` prints the unmatched records after its imports, because a refusal would delay the recovery of every zone. An update of a DS record is not checked,
because a registrar publishes it before a zone moves away. The cluster does not know whether the TTL of a deleted DS record has passed.

**Tests.** `parent_ds_test.go` in `internal/ops/keymanager` and in `test/cli`, and `TestRestoreReportsARevertedDSOfAServedChild`.
