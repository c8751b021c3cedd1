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
//     participant record, which is thereby the status record. A commit also prepares the other participants that have changes (loss.go).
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
// cached lock (cached_lock.go).
// A change of one shard whose readers tolerate it takes one write and no lock (single_entry.go).
// Updates that queue for the same keys share one transaction (joint.go). An update whose values are outdated keeps its
// locks and its turn while its caller reads them again (conflict.go).
//
// Clocks decide only who waits and when a transaction counts as abandoned. Each server sweeps the
// participant records of the shards that it leads, and finishes the abandoned ones. The sequencer releases the locks of a committed one
// sooner, with Manager.ReleaseCommitted.
//
// # Why the steps are separate
//
// The locks and the decision cannot share a log entry, even in one shard. Until an entry is acknowledged, a lookup can see the new value of
// one of its keys while a later lookup sees the old value of another. A failed prerequisite also takes its lock, and the abort is written
// like a commit. Otherwise the results of different keys could hold at different times, and the client could get a result that no serial
// order explains.
//
// # Readers
//
// The order in which a reader gets a lock and its status record does not matter: the old value held until the status was read, and the new
// one from the commit until the lock was read. A missing status record has either not arrived yet or been deleted, so the reader reads the
// key again. If the same lock is still there, the transaction was not committed, because the record of a commit outlasts all its locks.
// That is false for a zone that is damaged in the record's shard, so readers and writers check that first (loss.go).
//
// A reader cannot resolve a lock while the home shard has no quorum. A writer therefore checks that the home shard answers before it locks
// a changed key elsewhere, and takes no lock for a transaction that names a shard which has failed one of its writes (failed_shards.go).
//
// # Priorities and admission
//
// A split and a new serial count as older than every update, so no stream of updates can delay them. An update leaves a queue of waiters
// when it has too little time left for its two rounds.
//
// Each group of servers has one window for single writes and one for small transactions (window.go). A transaction counts in the slowest
// group that it writes to, so a slow group delays only the updates that need it. Large transactions share a fixed budget instead, so that
// small ones do not wait behind them. An update of a signed zone must be signed again whenever another has changed what it read, so it also
// queues before it reads. A message that leaves a queue for keys is first looked up among the receipts, so a resent copy still gets the
// first result.
//
// The decision of a joint transaction stores the receipt of every message, each with its own result. Three kinds of update share no
// transaction:
//
//   - Its client requires or receives versions, because all updates of a transaction get the same version.
//   - It has a prerequisite on DNSSEC records, because the values between two updates are not signed.
//   - It changes the SOA record, because that change depends on the time of its own arrival.
//
// # Abandoned transactions
//
// A transaction is abandoned after AbandonTimeout, plus the time of its earlier attempts and an allowance for each key and for slow rounds.
// Any writer may then abort it, but first waits minBlockerWait, so that a clock which is ahead aborts no running transaction. Every lock
// is stored in one log entry with a participant record that lists it, so a sweep finds it even if the status record was never stored.
package transaction
