# N257: the replacement of a replacement that never started was no signer

**Found by** the independent check of the operator's tools.

**How it showed.** `node replace 3` created server 6 for a signer, but its machine never started. `node replace 6` created server 7 without the signing secret.
After `node remove 3` the cluster had one signer fewer, and so fewer copies of each private key.

**Cause.** A server enters the catalog's list of signers when it first runs, and `node replace` consulted only that list.

**Fix.** It also follows `Server.Replaces` through the servers that are still in the catalog.

**Second fix.** The replacement of a server from `node add --signer` that never started was no signer either. The new server's catalog entry now says that it got the secret, until
its first start reports whether it has it. Listing it as a signer at once would have sent requests to it, and counted it towards the three that `node remove` requires.

**Cost.** One optional field in the entry. The earlier releases ignore it, so it can be lost while one of their servers still runs.

**Tests.** `TestReplacementOfAnUnstartedReplacementIsASigner` and `TestReplacementOfAnUnstartedSignerIsASigner`.
