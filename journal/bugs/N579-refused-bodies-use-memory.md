# N579: refused requests took a cell server to 400 MiB

**Found by** a tester of the limits.

**How it showed.** Eight clients with a monitoring token repeated a `PATCH` of 7.9 MiB, and each got 403.

**Cause.** The cell forwarded the body of any valid token, and counted one of its five copies.

**Fix.** The cell refuses a zone outside the token's scope before it reads the body, and counts all five copies. The reproduction now peaks at 54 MiB.

**Cost.** One token can have 12.8 MiB of large bodies in progress at a cell server, instead of 64 MiB.

**Test.** `TestACellCountsEveryCopyOfABody`.
