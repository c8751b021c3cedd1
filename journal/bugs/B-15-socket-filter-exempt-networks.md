# B-15: the socket filter did not attach with many exempt networks

**How it showed.** With 245 exempt networks the kernel refused the program, and the warning blamed a sysctl.

**Cause.** Each network took 4 of the 4,096 instructions that a classic program may have, and the bitmap takes three quarters of them.

**Fix.** The program tests at most 200 address ranges. With more networks the ranges also cover the smallest gaps between them. An exempt client
is therefore never dropped, and the process still judges each query from a gap.

**Not chosen.** A limit on the configuration would refuse lists that work without a flood.

**Test.** `TestLargestProgramPassesAnyNumberOfExemptNetworks`.
