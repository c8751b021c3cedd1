package meta

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	logReads, commands, publications, peerFetches, followFailures, skippedAttachments atomic.Uint64
}

// RegisterMetrics exposes the Catalog's counters and the cached version.
func (c *Catalog) RegisterMetrics(registerer prometheus.Registerer) {
	registerCounter := func(name, help string, counter *atomic.Uint64) {
		registerer.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(counter.Load()) }))
	}
	registerCounter("stripedns_catalog_reads_total", "Linearizable reads of the metadata group.", &c.counters.logReads)
	registerCounter("stripedns_catalog_commands_total", "Commands appended to the metadata log.", &c.counters.commands)
	registerCounter("stripedns_catalog_publications_total", "Rounds of writes to every data shard.", &c.counters.publications)
	registerCounter("stripedns_catalog_peer_fetches_total", "Requests for another server's cached metadata.", &c.counters.peerFetches)
	registerCounter("stripedns_catalog_follow_failures_total", "Background refreshes that failed.", &c.counters.followFailures)
	registerCounter("stripedns_catalog_skipped_attachments_total", "Publications whose commands had to be fetched separately.", &c.counters.skippedAttachments)
	registerer.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "stripedns_catalog_version", Help: "Version of the cached metadata."},
		func() float64 { return float64(c.GetState().Version) }))
}
