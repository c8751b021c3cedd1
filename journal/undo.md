# Undoing a range of serials

The history holds the records that each serial removed and added. The question was what "keep the later changes" must mean.

- **Apply the inverse records.** This is wrong for a registry. If a deleted domain is registered again, its new owner gets the old name
  servers beside its own, and the old DS record, which makes the domain bogus.
- **Compare with the present records, without reading the later history.** A delta does not hold the whole RRset, so this cannot tell an
  untouched RRset from a replaced one.
- **Read the later history, and decide for each RRset.** Chosen. A later change of a delegation's NS records also protects everything
  below it. The later history is streamed, and only the names and types that it changes stay in memory.

The plan must not miss a change between its reads. It reads the history, then the present RRsets, and then the history again after waiting
for a serial. Each update requires the RRsets as they were read. Stripe versions would have been simpler conditions, but a renewed
signature or a new NSEC3 neighbour changes them, including those that the undo itself causes.

One transaction for the whole range would hold its locks for minutes, and exceed the limit of 16,384 stripes. The unit of atomicity is
therefore a name, or a delegation with its glue. A repeated command skips what is already as it was.

Conflicts with CNAME records need no rule of their own: the update is strict, and a refused batch is halved until the name is found.
