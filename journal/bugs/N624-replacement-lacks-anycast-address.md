# N624: a replaced server of a cell lacks its anycast address, and is ready

**Found by** a tester who followed the user documents. After `node replace --address`, `/readyz` succeeded, but queries for the anycast address were refused.

**Cause.** `node replace` derives `dns` from `--address` alone, and does not mention the addresses that it omits.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN624ReplacementLacksTheAnycastAddress` is expected to fail. Passing `--dns` once for each address avoids the bug.
