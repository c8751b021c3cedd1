# N257: the replacement of a replacement that never started was no signer

**Found by** the independent check of the operator's tools.

**How it showed.** `node replace 3` created server 6 for a signer, but its machine never started. `node replace 6` created server 7 without the signing secret.
After `node remove 3` the cluster had one signer fewer, and so fewer copies of each private key.

**Cause.** A server enters the catalog's list of signers when it first runs, and `node replace` consulted only that list.

**Fix.** It also follows `Server.Replaces` through the servers that are still in the catalog.

**Limit.** The catalog does not know that a server from `node add --signer` is a signer until it runs. If it never starts, add another with that command.

**Cost.** None.

**Test.** `TestReplacementOfAnUnstartedReplacementIsASigner`.
