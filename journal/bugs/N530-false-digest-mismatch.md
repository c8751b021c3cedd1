# N530: an honest fill from another cell missed the core's digest

**Found by** seeds 9264, 16704 and 19983 of commit 7c2b969d. No cell held other data than the core. Each mismatch cost a warning, a count in the metric and one more fill.

**Causes.** A list of every hashed record, on both sides, showed the first one.

1. In 9264 and 16704 the stream had overwritten three keys and one key while the receiver still searched for a source. It did not store their older versions, and so did not sum them.
   The core had not applied those writes yet, and summed them. Only the writes after the choice of the source had raised the least index of a digest.
2. In 19983 the core had applied a deletion that the source had not. The source then sent over four times the size of the core's table, which counts as a mismatch.

**Fix.** Every streamed record raises the least index of a digest. The source serves no page before it has reached the index at which the core reported its size.

**Test.** `TestLaggingMemberCausesNoMismatch` has one case for each cause.
