# N8: overlapping `node remove` commands removed every signer

**Found by** the independent check of the operator's tools.

**How it showed.** Five `node remove` commands for the five signers, started together, all exited with 0. The private keys were then only
in the directories that the commands said to delete.

**Cause.** The command counted the signers once, before a drain that can take hours, and the catalog checked nothing.

**Fix.** The command counts after the drain, and its catalog entry carries the version that it had read. `removeServer.apply` refuses it if
a signer has left or a private key was added since (`catalog/key_copies.go`), and the command counts again. The reverse order is closed
too: a change that adds a key fails if a signer has left since the key was stored.

Below format 3 the log cannot check that. There, a removal counts only signers that are not draining. Each drains its own server first, so
of two overlapping removals at least one sees the other.

**Rejected.** Refusing a removal while any import is staged would have covered `zone sign` too, but back-to-back imports would starve it.

**Cost.** `zone sign` or a restore fails, and must be repeated, if a signer is removed during it. Below format 3, drained signers do not count.

**Tests.** `TestOutdatedCountOfKeyCopiesIsRefused` and `TestSignerOfSignedZoneIsNotRemovedWithoutACount`.
