# N673: a full transfer from Knot DNS never completes through distant transfer servers

**Found by** a tester of the connectors. With transfer servers 160 ms from the refresher, all 11 attempts to transfer 40 MB ended with an unexpected EOF.

**Cause.** A transfer server reads its socket only during an RPC, and starts with 4 KiB. Knot DNS closes a connection that blocks for 500 ms.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN673RelayReadsTooSlowlyForAPrimaryWithAWriteTimeout` is expected to fail. Its primary is a mock with that timeout. A `tcp-io-timeout` of 10 s in Knot DNS avoids the bug.
