# N240: `shard recover --gone` chose a server with a stalled disk

**Found by** reading, and reproduced in a unit test.

**How it showed.** The substitute for a lost server was its replacement or the newest of its domain, even if that server's syncs hung and another was healthy.
The recovery waits for a sync on each of its five servers, without a timeout.

**Cause.** The choice looked only at whether a server answers and is not draining.

**Fix.** A server with a stalled or nearly full disk, or too little memory, is chosen only if its domain has no other.

**Cost.** None.

**Test.** `TestSubstituteHasAWorkingDisk`.
