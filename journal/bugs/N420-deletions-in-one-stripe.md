# N420: one update deleted 24 delegations under a limit of 3

**Cause.** A deletion was a stripe. A name such as `co.example.` is split only once it has enough children, and until then its stripe holds all of them.

**Fix.** The count is that of the names, and glue counts as its delegation. Hosts of a split delegation count singly if the update does not read that delegation, which errs on the safe side.

**Test.** `TestDeletionsInOneStripeCountSeparately`.
