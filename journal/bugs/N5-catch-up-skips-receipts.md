# N5: a catch-up skipped receipts at a page boundary

**Found by** the independent check of suspected faults.

**How it showed.** A server missed over 12,000 signed updates, caught up, and became the leader. It then applied the copy of one of them again, over a
later acknowledged update.

**Cause.** Buckets of receipts are paged by the index of their last change, and one log entry can change several. A page ended between two such
buckets, and the next one started above their index.

**Fix.** A page continues while the next bucket has the same index. The work on format 3 had already made that change. It was verified on real
processes: the same steps apply the copy again without that condition, and not with it.

**Cost.** A page can exceed its size by the buckets of one entry.

**Test.** `TestCatchUpTransfersEveryReceiptOfAnEntry`.
