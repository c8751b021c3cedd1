# What a restore keeps

**Problem.** Accepted updates made backups unrestorable, because a restore inferred from the records whether a zone is signed. It also
reverted access lists, and brought back a KSK that the parent no longer referred to.

| Option | Result |
| --- | --- |
| Refuse DNSSEC types in updates of unsigned zones. | Rejected: existing backups stay unrestorable, and a DNSKEY may be published early. |
| Skip all rules between records in a restore. | Tried; `TestReplacement` showed that a CNAME beside other data was then served. |
| Record in the manifest that a zone is unsigned. | Chosen. An older archive with a broken chain is restored unsigned, with a message. |

A warning alone leaves a restored zone invalid after a rollover, so the catalog keeps the public key state of the last 128 deleted
zones. Always preferring the cluster's keys is wrong for a standby cluster, whose keys are older than the next archive. The archive
therefore wins if the cluster has only keys that an earlier backup held.

Without the metadata group, the surviving servers may know the proposal of an acknowledged import but not its commit. A proposal
follows the last stored stripe, so an incomplete backup treats it as committed.

The property test first failed on DNSKEY records below the apex, whose signatures `dnssec-verify` rejects. It now generates them only
at the apex.
