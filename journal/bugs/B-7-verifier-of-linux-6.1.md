# B-7: the kernel filter did not load on Linux 6.1

**How it showed.** A server with `xdp_interfaces` exited with `R4 unbounded memory access`, although the manual promises Linux 5.18.

**Cause.** The program derives an index into the history from a 32-bit XOR of two registers. The verifier of 6.1 forgets every bound at such an operation.

**Fix.** The index is masked after its shift. Debian's 6.1 then loads both programs and passes the package's tests, under QEMU. No other old kernel was tried.

**Test.** `TestProgramsLoadWithoutTheRangesOfNewerVerifiers` takes the bounds from every such result, so it finds the fault on a new kernel too.
