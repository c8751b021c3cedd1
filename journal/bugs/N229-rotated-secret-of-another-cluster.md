# N229: the rotated secret of an old cluster stopped the signers of a new one

**Found by** the independent check of the operator's tools.

**How it showed.** After the runbook for a total loss, every signer exited at its start if the old cluster had ever rotated its signing secret.

**Cause.** The file `rotated-secret` in `state_dir` named no cluster, so a signer could not tell it from a damaged one.

**Fix.** The file ends with the cluster's ID and a checksum of the whole content, in an element that earlier builds skip. A signer renames an intact file of another cluster.
A damaged file, or one of its own cluster that its secret does not open, still stops it.

**Cost.** None. A file that an earlier build wrote has no ID until the next rotation, and must still be deleted by hand, as the error says.

**Test.** `TestOnlyTheRotatedSecretOfAnotherClusterIsIgnored`, which also damages each byte in turn.
