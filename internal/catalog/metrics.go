package catalog

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
)

type counters struct {
	logReads, commands, publications, peerFetches, followFailures, skippedAttachments atomic.Uint64
}

// WriteMetrics implements metrics.Source.
func (c *Catalog) WriteMetrics(out metrics.Writer) {
	out.WriteCounter("catalog_reads_total", "Linearizable reads of the metadata group.", c.counters.logReads.Load())
	out.WriteCounter("catalog_commands_total", "Commands appended to the catalog log.", c.counters.commands.Load())
	out.WriteCounter("catalog_publications_total", "Rounds of writes to every data shard.", c.counters.publications.Load())
	out.WriteCounter("catalog_peer_fetches_total", "Requests for another server's cached catalog.", c.counters.peerFetches.Load())
	out.WriteCounter("catalog_follow_failures_total", "Background refreshes that failed.", c.counters.followFailures.Load())
	out.WriteCounter("catalog_skipped_attachments_total", "Publications whose commands had to be fetched separately.", c.counters.skippedAttachments.Load())
	out.WriteGauge("cluster_format", "Highest storage format that the processes of the cluster may write.", float64(c.GetState().GetFormat()))
	if expiry := c.GetState().AdminCertificateExpiry; expiry != 0 {
		out.WriteGauge("admin_certificate_expiry_timestamp_seconds", "End of the newest administrator certificate.", float64(expiry/1000))
	}
	expiry, overdueCount := math.Inf(1), 0
	if signatures := c.GetState().GetSignatureStatus(time.Now()); signatures != nil {
		expiry, overdueCount = float64(signatures.EarliestExpiry.Unix()), signatures.OverdueZoneCount
	}
	out.WriteGauge("dnssec_signature_expiry_timestamp_seconds", "Earliest expiry of a signature; +Inf if there is none.", expiry)
	out.WriteGauge("dnssec_overdue_zones", "Zones with a signature that should have been renewed.", float64(overdueCount))
	out.WriteGauge("cluster_shards", "Data shards of the cluster.", float64(c.GetState().ShardCount))
	cellSizes := map[string]int{}
	for _, cell := range c.GetState().Cells {
		if !cell.IsDraining {
			cellSizes[cell.Name] = len(cell.Servers)
		}
	}
	out.WriteGauges("cluster_cell_servers", "Servers of each cell that is not drained.", "cell", cellSizes)
	out.WriteGauge("catalog_version", "Version of the cached catalog.", float64(c.GetState().Version))
}
