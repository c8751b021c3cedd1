package transaction

import (
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/base/metrics"
)

// Counters are the metrics of the writers of one process.
type Counters struct {
	Transactions, Conflicts, Restarts, StaleCatalogs, FailedCleanups             atomic.Uint64
	ShedTransactions, SweptParticipants, Splits, CachedLockWrites, JoinedUpdates atomic.Uint64
	Rounds, RoundMicroseconds, WindowMicroseconds, SingleEntries                 atomic.Uint64
}

// WriteMetrics implements metrics.Source.
func (c *Manager) WriteMetrics(out metrics.Writer) {
	for _, counter := range []struct {
		name, help string
		value      *atomic.Uint64
	}{
		{"update_transactions_total", "Attempts of multi-stripe updates.", &c.Counters.Transactions},
		{"update_conflicts_total", "Writes that met an intent of another transaction.", &c.Counters.Conflicts},
		{"update_restarts_total", "Attempts that were aborted by another writer or by a zone replacement.", &c.Counters.Restarts},
		{"update_stale_catalogs_total", "Writes that were resent under a newer catalog.", &c.Counters.StaleCatalogs},
		{"update_failed_cleanups_total", "Transactions whose cleanup was left to a sweep.", &c.Counters.FailedCleanups},
		{"update_shed_transactions_total", "Updates that timed out in a queue for admission or for a lock.", &c.Counters.ShedTransactions},
		{"update_rounds_total", "Rounds of writes before the responses to updates.", &c.Counters.Rounds},
		{"update_round_microseconds_total", "The duration of those rounds.", &c.Counters.RoundMicroseconds},
		{"update_window_microseconds_total", "The time that updates waited for a permit of an admission window.", &c.Counters.WindowMicroseconds},
		{"update_leased_writes_total", "Updates that reused the shared locks of their prerequisites.", &c.Counters.CachedLockWrites},
		{"update_single_entries_total", "Changes of a stripe and its pages that took one write, in a colocated zone.", &c.Counters.SingleEntries},
		{"update_joined_total", "Updates that shared a transaction with others of the same stripes.", &c.Counters.JoinedUpdates},
		{"update_splits_total", "Transactions that split oversized stripes.", &c.Counters.Splits},
		{"update_swept_participants_total", "Parts of abandoned transactions that a sweep found.", &c.Counters.SweptParticipants},
	} {
		out.WriteCounter(counter.name, counter.help, counter.value.Load())
	}
}

// CountAdmitted returns the cost of the requests that hold a permit, plus the number of claimed keys.
func (c *Manager) CountAdmitted() (total int) {
	for _, current := range c.admission.listWindows() {
		current.mutex.Lock()
		total += current.runningCost
		current.mutex.Unlock()
	}
	c.admission.keys.mutex.Lock()
	defer c.admission.keys.mutex.Unlock()
	return total + len(c.admission.keys.lastClaims)
}
