# A short manual, and where the details went

**Problem.** The 13 pages about the internals had 27,000 words. They mixed the design with every timer and threshold, so a new engineer could not find
the argument for safety, and the constants went out of date. For example, the pages said that log entries of up to 16 KiB are compressed, and the code compresses up to 256 KiB.

**Options.**

- Merging pages would have saved few words, and broken the links of the user pages and of this journal. Every page kept its name.
- Shortening each sentence would have kept all facts, but in prose that a newcomer cannot read.
- Chosen: a page says how a mechanism works, why it is safe and where its code is. The `doc.go` of that package has the formats and the detailed rules, and
  names a constant in place of its value. A threshold that the comment of its constant already explains is not repeated.

## Figures that left the known faults

These were measured on development builds of storage format 3, which the history holds only as part of commit 7f418ca. [Known faults](../docs/known-faults.md) still lists each shortfall, without its figure.

| Shortfall | Figure |
| --- | --- |
| Ten machines of one core, two domains paused, 45% load and 450 signed updates a second | 2% to 6% of the lookups lost, or 11% at five sites |
| Five servers with 1 M names that take updates | A quarter more memory than one Knot DNS server |
| The most popular names change ten times a second | About 1% of the lookups take a second round trip |
| An export or a renewal at 45% load | Lookup p99 is 3 to 8 times its usual value |
| A flood of existing names at three times the capacity | The kernel takes half of a core, and the goodput is 27% to 70% of the capacity |
| The socket filter with 50,000 known networks | It stops under a quarter of a forged flood |
| The kernel filter | It passes about 5,000 queries at the start, and up to 3,000 at each test of the circuit breaker; ordinary queries wait up to 200 ms |
| AF_XDP with rings of 512 frames | A backlog of about 30 queries beyond one batch counts as an overload |
| Two members rebuild at 45% load | Lookup p99 is 1.1 to 1.6 times that with the two down, or 2.4 times if the other three share two cores |
| Disk syncs of 80 ms | Three transactions a second for one key; a small signed zone sheds up to a third of 50 updates a second |
| A new signed zone on busy servers of one core | Up to four fifths of 25 updates a second are shed at first |
| 250 ms between sites, 200 signed updates a second | 0.1% to 1.2% fail |
| 120 small machines at five sites | 0.2% to 0.4% of the updates take more than 2 s |
| A zone that is not narrow, in a small cluster | Up to 1.6 times the CPU time for each update |
| A large fleet's rate of updates | Over 2 ms of CPU time for each |
| 100 ms between sites | About 1% of the signed updates wait more than 2 s for their serial, and IXFR takes another 1 to 2 s |
