# N588: the feed reordered the changes of one name at a split

**Found by** a tester of the connectors, and by one who checked a record of requests.

**How it showed.** A name got the addresses 1 to 40 while its stripe was split. The feed listed 16 to 40 and then 1 to 15, so a replay kept a wrong record.

**Cause.** A round is stored shard by shard. That orders the changes of one key, but a split moves a name to another key.

**Fix.** In each round, the reader first visits the stripes that the round splits, each before its descendants. A name only ever moves to a deeper stripe, so that is its order. The stored history is unchanged.
A cursor counts the changes of a step, so the new order comes with the cursors of storage format 5, and an old cursor finishes its step in the old order.

**Cost.** A step with a split is parsed once more.

**Tests.** `TestChangesOfOneNameKeepTheirOrderAcrossSplits` and `TestDiffUndoAndFeedMatchAModel`.
