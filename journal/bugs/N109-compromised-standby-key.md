# N109: a standby KSK survived the response to a compromise

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** After both keys were rolled with `--new-key`, the old standby KSK was still in the DNSKEY RRset. Whoever had it could sign
any record, and the next plain rollover made it the active KSK.

**Cause.** `RollKSK` skipped the standby key, and kept it.

**Fix.** `--new-key` removes each standby KSK that the signers hold. It has no DS record, so no resolver depends on it. An offline one stays.

**Cost.** The operator must create a new standby key.

**Test.** `TestNewKSKRemovesTheOnlineStandbyKey`.
