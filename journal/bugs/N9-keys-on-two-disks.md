# N9: private keys were acknowledged on two disks

**Found by** the correctness review.

**How it showed.** With three signers and one of them down, `zone sign` succeeded. After the loss of the other two disks the records
survived, and the keys did not.

**Cause.** `StoreKey` waited for a majority of the signers. Only `zone sign` asked for three signers; rollovers and restores did not.

**Fix.** `StoreKey`, which every new key passes, needs three copies. It no longer needs a majority: a key is never overwritten, so no two
sets of signers have to overlap.

The maintainer creates the next ZSK at the end of a pass, and a failure there used to discard the record of the pass and its rollover
step. It now logs the failure, and a later pass creates the key.

**Cost.** With fewer than three running signers, no key can be created and no signed zone restored. Updates and renewals need only one.

**Tests.** `TestNewKeyNeedsThreeCopies` and `TestPassIsRecordedWithoutANewKey`.
