# N189: a power loss removed the directory of the first withheld TSIG key

**Found by** the second independent check of the core under faults.

**How it showed.** In a cluster with `trust_gateways`, the first withheld key was created, and every server then lost power on a file system that keeps only what POSIX promises. The key was still listed, and its updates got SERVFAIL.

**Cause.** `state_dir/tsig` was created without a sync of `state_dir`. The directory of a signer's private keys, the directories that `init` and `node add` write, and that of `zone keys export` were created in the same way.

**Fix.** All of them use the function that already synced the entry of a new `data_dir`.

**Cost.** One sync for each directory that is created.

**Test.** `TestFirstSecretSyncsTheEntryOfItsDirectory`.
