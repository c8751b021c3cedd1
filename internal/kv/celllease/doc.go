// Package celllease lets updates go on without a cell group that is cut off, dead or slow. A member of a cell answers only while it holds
// a lease of its generation (holder.go). A majority of the witnesses grants that lease (witness.go). The revoker makes them refuse it, waits
// until it has expired (revocation.go), and then ends the generation in the catalog, after which no log entry waits for it.
//
// A Node has no goroutine, clock or socket. Its owner calls Receive as input arrives, and Flush at the time that Flush returns. Package
// leaseloop drives it on a real machine, and the simulator drives it from a seed.
//
// # Invariants
//
//   - A lease counts from the sending of a request, and needs a majority of one witness set.
//   - A revocation is in the catalog before a witness hears of it. A witness that starts therefore finds what it has forgotten.
//   - A generation ends only after a majority of every set has refused it, or has refused that whole set, and three servers have then each waited
//     for the lease. A witness set needs its own majority in the same way. Only the operator's statement replaces a refusal.
//   - All other timers affect only availability.
//
// # What each rule prevents
//
//   - A member checks its lease after it has read the record. Otherwise a paused member would outlast the revocation.
//   - A majority of the witnesses must refuse a revoked generation. Otherwise the member would keep renewing with the others.
//   - Three members of the metadata group wait, so that one fast clock cannot end the wait early.
//   - A witness that starts grants nothing until it has read the catalog by quorum, because it has forgotten its refusals.
//   - While the witnesses change, a revocation needs a majority of each set, and an old set ends by the same steps as a generation.
//     Otherwise a member with an old catalog would renew with the old set.
//
// # The revoker
//
// The revoker is the leader of the metadata group. The other members observe too, so that a successor revokes without delay. It revokes a
// group that is silent, or that keeps reporting later than Tuning.GateTimeout, or up to twice that at a distance (detector.go). It revokes
// nothing while it cannot reach a majority of the witnesses, because the core may then be the one that is cut off. If entries wait for
// running groups in most cells, it takes the shard's leader to be at fault. Package leadership moves a role away from a server with
// bad paths to the cells. Another member records a revocation only after twice Tuning.SlowTimeout of complaints, which the revoker may not get.
//
// A revoked group returns under a new generation once it has been heard for Tuning.ReturnDelay. Each further revocation quadruples that
// delay, up to Tuning.MaxReturnDelay. While over a third of the groups are suspended, in several cells, or no cell serves with all its
// groups, one that was cut off gets only the first delay. All members of the metadata group measure the delays and share their times,
// so a change of the revoker restarts none (returns.go). The revoker replaces a group of witnesses that has been silent for Tuning.WitnessTimeout, or for
// Tuning.SilenceTimeout if the set lacks a majority.
//
// A cell's server asks each witness for the leases of all its shards in one message, on a connection that carries nothing else.
package celllease
