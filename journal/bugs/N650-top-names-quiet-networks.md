# N650: with the kernel filter, `top` named quiet networks as the busiest

A tester of floods found it. Up to half of the rows had over ten times their true share, so an operator would have blocked quiet resolvers.

**Cause.** The kernel filter passes a sample of its drops. The worker sampled those again at the interval of its own queries, which left about one a second, each with an enormous weight.

**Fix.** The kernel's samples have a sampler of their own.

**Cost.** About 100 further samples a second while the filter drops queries.

**Test.** `TestKernelSamplesAreNotThinnedWithTheQueriesOfTheWorker`.
