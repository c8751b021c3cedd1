package update

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	transactions, conflicts, restarts, staleCatalogs, failedCleanups atomic.Uint64
}

// RegisterMetrics exposes the Coordinator's counters.
func (c *Coordinator) RegisterMetrics(registerer prometheus.Registerer) {
	for _, counter := range []struct {
		name, help string
		value      *atomic.Uint64
	}{
		{"transactions", "Attempts of multi-stripe updates.", &c.counters.transactions},
		{"conflicts", "Writes that met an intent of another transaction.", &c.counters.conflicts},
		{"restarts", "Attempts that were aborted by another writer or by a zone replacement.", &c.counters.restarts},
		{"stale_catalogs", "Writes that were resent under a newer catalog.", &c.counters.staleCatalogs},
		{"failed_cleanups", "Transactions whose cleanup was left to a later reader or writer.", &c.counters.failedCleanups},
	} {
		options := prometheus.CounterOpts{Name: "stripedns_update_" + counter.name + "_total", Help: counter.help}
		registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(counter.value.Load()) }))
	}
}
