// Package transaction changes several keys of one zone atomically and linearizably. It knows nothing of
// the values: an Evaluator gives them their meaning at the leaders, and a Manager runs the writers of one process.
//
// A change of one key is one write, which the shard's leader evaluates. A change of several keys is a
// transaction, and takes two sequential rounds of writes:
//
//  1. Each shard gets one write that creates a participant record and locks the shard's keys. A lock
//     holds the old value and, if it is exclusive, the new one. A key that is only a condition gets a
//     shared lock, so transactions with a common prerequisite do not exclude each other.
//  2. One write to the home shard, that of the first changed key, records the decision in that shard's
//     participant record, which is thereby the status record.
//
// The response follows the decision. The locks are released in the background, and the status
// record is deleted last. A reader that meets an exclusive lock consults the status record, and never
// waits for the writer.
//
// A writer that meets a lock waits if its owner is older and aborts it otherwise (wound-wait). It also
// records itself in the lock as a waiter, so that no younger transaction takes the key first. Because
// the first round is parallel, a lock can precede its status record. Aborting such a transaction raises
// the home shard's abort floor, which refuses the record when it arrives.
//
// An update of one key whose prerequisites this process has just checked for another update takes one round, under a
// lease of their shared locks (lease.go).
// A change of one shard whose readers tolerate it takes one write and no lock (single_entry.go).
// Updates that queue for the same keys share one transaction (joint.go). An update whose values are outdated keeps its
// locks and its turn while its caller reads them again (conflict.go).
//
// Clocks decide only who waits and when a transaction counts as abandoned. Each server sweeps the
// participant records of the shards that it leads, and finishes the abandoned ones.
package transaction
