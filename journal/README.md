# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the build of its time, and
[the documents](../docs/architecture.md) describe the present one. A superseded entry names its successor at its top. The [bugs](bugs/README.md) have an index of their own.

## Cells and the whole fleet

- [Long attacks at full size, and the collapse after their end](return-at-full-size.md)
- [Members of cells that return](recovery-of-cells.md)
- [Leaders follow the paths to the cells](cell-paths.md)
- [Stale answers come from a snapshot of the cell](stale-snapshots.md)
- [The final design at full size, and its limits](limits.md)
- [The final figures beside 2f04df9](final-figures.md)
- [The protocol of cells](cells.md)
- [Reads in a cell](cell-reads.md)
- [A spare group in a neighbor](neighbor-reads.md)
- [A slow machine in the core](slow-core.md)
- [A slow server of the core leads nothing](slow-leaders.md)
- [The updates that missed 2 s when two domains were paused](updates-in-a-pause.md)
- [Cells in the simulator](cell-simulator.md)
- [Cells in the catalog, and updates through a cell](cell-operations.md). **Its fixed cell groups are superseded by [cell-changes](cell-changes.md).**
- [Changing the members of cells](cell-changes.md)
- [Leases of cells](leases.md)
- [The traffic that cells handle worst](worst-traffic.md)
- [Fills and repairs in a cell](cell-fills.md). **Its order of sources is superseded by [fill-digests](fill-digests.md).**
- [A cell's credentials can only read](cell-trust.md)
- [Digests of fills, and their sources](fill-digests.md)
- [Cells at distant sites](distant-sites.md)
- [Cells on many machines](cells-on-machines.md)
- [A whole core and one cell on machines](core-and-one-cell.md)
- [The main job at full size, and where its time goes](full-size.md)
- [Slow groups, and the packets of an update](update-packets.md). **Its design for NSEC3 records is superseded by [owning-leaves](owning-leaves.md).**
- [Costs that grow with the fleet](fleet-scale.md)
- [The final build on 120 machines](real-machines.md)
- [Storage format 3 on virtual machines](machine-check.md)
- [Reports, sites and changes of many servers](fleet-operations.md)
- [The baseline](baseline.md)

## Storage and replication

- [One store, everything else above it](layering.md)
- [What parity spans](parity-span.md)
- [The table in RAM](ram-table.md)
- [Stripe format and the answer algorithm](stripe-format.md)
- [Hints and the stable index in the store](stable-index.md)
- [Several writes in one log entry](shared-entries.md)
- [One leader for each group, and batches](write-batching.md)
- [The write path, from its roofline](write-path.md)
- [What an update costs](update-path.md). **Superseded by [write-path](write-path.md) and [write-batching](write-batching.md).**
- [The cost of many shards, and of a fleet's low rate](update-cost.md)
- [The roofline of five servers, and why each has one storage loop](update-roofline.md)
- [Timers across sites, and slow leaders](elections.md)
- [Finding new leaders after an attack](leader-discovery.md)
- [Leaders under overload](leaders-under-overload.md)
- [Leaders that stay](leader-transfers.md)
- [The packets and the CPU time of a write](write-costs.md)
- [Few logs in a small cluster that can still grow](narrow-zones.md). **Superseded by [unused-mechanisms](unused-mechanisms.md).**
- [The release of an import's garbage](garbage-release.md)
- [One format version for the whole cluster](format-version.md). **Writing formats 1 and 2 is superseded by [format-conversion](format-conversion.md).**
- [Writing only format 3 and later](format-conversion.md)

## Placement and recovery

- [Partners per server](partners-per-server.md)
- [Keeping groups few while the fleet changes, and room to grow](fleet-changes.md)
- [Groups replace failed members by themselves](evacuation.md)
- [Catch-up, rebuild, scrub and repair as two mechanisms](rebuild.md)
- [Pacing rebuilds and catch-ups](background-pacing.md)
- [Where background services run](background-services.md)
- [Resuming after a reboot without trusting the disk](restore-check.md)
- [The metadata log and its publication](metadata-log.md)

## Lookups

- [Member choice, hedging and retransmission](member-choice.md)
- [Who fans out](fan-out.md). **Superseded by [relay](relay.md).**
- [Relayed reads and ticks](relay.md)
- [Combiners for hot groups](combiners.md)
- [A grid of combiners, and retries under congestion](grid.md)
- [Cut-off relays, and the tail across sites](cut-off-relays.md)
- [One state for each batch of reads](batched-reads.md)
- [Reading a name and its flagged anchor at one instant](anchor-reads.md). **Its sequence of reads is superseded by [stable-index](stable-index.md), and remains only as the fallback.**
- [One round trip for a registry lookup](one-round-lookups.md). **Its cache of leaves is superseded by [N275](bugs/N275-cached-covering-record.md).**
- [A leased cache at the front end](leased-cache.md)
- [A zone without one of its groups](mirrors.md)
- [CPU cost of a lookup](lookup-cost.md)
- [The bytes and the CPU time of a lookup in a cell](cell-lookup-cost.md)
- [Lookup latency and update pauses under attack](attack-latency.md)
- [Latency under light load](light-load-latency.md)
- [Peer transport](peer-transport.md)
- [Replayed reads](replayed-reads.md)

## The DNS port and floods

- [Overload and floods on the DNS port](dns-overload.md). **Its flood detector is superseded by [flood-admission](flood-admission.md).**
- [Telling a flood from ordinary queries](flood-admission.md). **Its budgets are superseded by [admission-by-delay](admission-by-delay.md).**
- [Admission by queueing delay](admission-by-delay.md)
- [Windows from the measured rate, and paused servers](admission-of-lookups.md)
- [A cell's server that gets a third of its CPU time](starved-servers.md)
- [Offloading the lookups of a starved server](offloaded-lookups.md)
- [The ticks that a lookup in a cell waits for](cell-ticks.md)
- [A link layer for reads (not chosen)](link-layer.md)
- [Sampling a flood in the socket's filter](socket-filter.md)
- [Where to drop a flood](kernel-filter.md)
- [The failed share of ordinary clients](ordinary-failures.md)
- [Top lists and rules](rules.md)
- [AF_XDP on the DNS port](af-xdp.md)
- [Sending UDP responses as segments](dns-response-segmentation.md)
- [miekg/dns v1 or v2](dns-library.md)
- [One codec for record data](record-data.md)

## Updates and transactions

- [Refusing the copies of updates whose receipts are lost](receipt-floor.md)
- [Multi-stripe updates](transactions.md). **The protocol of format 1 is superseded by [format-conversion](format-conversion.md).**
- [One admission for updates](update-admission.md). **Its windows for the whole cluster are superseded by those for each group in [update-packets](update-packets.md).**
- [Contended updates on slow disks](contended-updates.md)
- [Contended signed updates held back the serial](blocked-transactions.md). **Its journal event is superseded by [signed-updates](signed-updates.md).**
- [Receipts across imports, and the deadline of an update](receipts-and-deadlines.md)
- [Splitting subtrees online](online-splits.md)
- [Empty split points](empty-split-points.md)
- [Zone cuts at the split points of a signed zone](cuts-at-split-points.md)
- [Delegations with many hosts](large-delegations.md)

## Serials, imports and backups

- [The history under disk or memory pressure](history-under-pressure.md)
- [How a diff or an undo learns of every later update](later-writes.md)
- [A serial that names one content](serials.md). **Its cut by timestamps is superseded by [serial-order](serial-order.md).**
- [The order of updates across serials, without a clock](serial-order.md). **The pause without an arbiter is superseded by [format-conversion](format-conversion.md), and the single pause of a round by [pause-series](pause-series.md).**
- [History and serials of a large, busy zone](serials-at-scale.md). **Its sequencer is superseded by [pause-series](pause-series.md).**
- [Pauses in a series, and a history in the shards](pause-series.md)
- [Serials after a failure, and transfers at a distance](sequencer-takeover.md)
- [What stopped the serials](serial-stalls.md)
- [A serial that lookups show before its changes](ambiguous-serials.md)
- [The journal's keys during an outage](journal-keys.md)
- [Applying a primary's changes](secondary.md)
- [Undoing a range of serials](undo.md)
- [The author of a change, the limit on deletions, and importing a difference](audit-and-reconciliation.md)
- [Import and export](import.md)
- [Whole-zone work on all cores](whole-zone.md)
- [Replacing a zone without losing updates](replacement.md)
- [The freeze at the end of a rebuild](rebuild-freeze.md)
- [The backup format](backup.md)
- [What a restore keeps](restore.md)

## DNSSEC

- [DNSSEC: where the chain is stored, and who signs](dnssec.md). **Its separate stripes for NSEC3 records are superseded by [owning-leaves](owning-leaves.md).**
- [The cost of a proof](proof-pages.md). **Its cache of leaves is superseded by [N275](bugs/N275-cached-covering-record.md).**
- [The cost of signed updates, and the time to their serial](signed-updates.md)
- [NSEC3 records only in their pages](owning-leaves.md)
- [A name in the shard of its proof](colocation.md)
- [Renewing signatures beside updates](renewal.md). **Its pass on one server is superseded by [whole-zone](whole-zone.md).**
- [Key states: takeovers, waits and what a signer signs](key-states.md)

## Interfaces and access

- [One forwarder for updates and API requests](forwarding-through-a-cell.md)
- [HTTP API and dashboard](http-api.md)
- [One status for the command, the dashboard and the alerts](cluster-status.md)
- [The development cluster](dev-cluster.md)
- [Revocation is decided by the log](revocation.md)
- [Limiting a gateway's catalog commands](gateway-role.md)
- [Keeping TSIG secrets from the gateways](withheld-tsig-keys.md)

## Tests, benchmarks and reviews

- [What the fixes of format 5 cost the main job](cost-of-format-5.md)
- [The simulator](simulator.md)
- [Simulating the code that starts goroutines](concurrent-seeds.md)
- [Tests that fail now and then](test-reliability.md)
- [Scheduling the tests](ci-scheduler.md)
- [Do the regression tests fail on the earlier releases?](regression-tests.md)
- [The load generator and its verifier](load-generator.md)
- [Verifying a registry's updates](registry-workload.md)
- [Popular updates and the limit in a fleet benchmark](fleet-benchmark.md)
- [Overload of each interface](overload-check.md)
- [The check of cells under power losses, wrong clocks and distance](independent-check.md)
- [Maintainer review](maintainer-review.md)
- [RFC review](rfc-review.md)
- [Audit against dependencies, RFCs and defaults](dependency-audit.md)
- [Four mechanisms that might cost more than they give](unused-mechanisms.md)
- [Packages by layer](package-layout.md)
- [A short manual, and where the details went](documents.md)
