# A7: `zone sign --key` broke the chain of trust, or dropped keys

**Found by** the review of format 2, the comparison with BIND's tools, and the review of the libraries.

**How it showed.** The command exited with 0, retired the KSK and printed the DS record of the ZSK. Standby keys, another provider's keys and
CDS records disappeared without a message.

**Cause.** A key whose signature Go's library could not verify counted as one that had not signed, and every key without a role was retired.

**Fix.** The work on format 3 added `keymanager/takeover.go`: each key that has signed the DNSKEY records goes on signing them, or the command
refuses. Every other key stays, and is named. The original inputs were run again on real processes: three are refused with their
cause, and the other eight keep their keys. It costs nothing.

**Test.** `TestTakeoverKeepsTheChainOfTrustOrRefuses`.
