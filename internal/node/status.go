package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/shard"
)

// collectTimeout keeps a scrape from hanging on a stalled disk.
const collectTimeout = time.Second

// GetStatus describes the server and its replicas.
func (n *Node) GetStatus(ctx context.Context) (noderpc.Status, error) {
	return call(ctx, n, func(host *shard.Host) (noderpc.Status, error) {
		return noderpc.Status{
			Server: n.options.Host.Server, Replicas: host.GetStatus(),
			RebuildRate: host.GetRebuildRate(), LookupDelay: n.options.Host.GetLookupDelay(), IsFlooded: n.options.IsFlooded(),
		}, nil
	})
}

// LeadsMetadata reports whether the server led the metadata group at its last flush.
func (n *Node) LeadsMetadata() bool { return n.leadsMetadata.Load() }

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("stripedns_"+name, help, nil, nil)
}

var counters = []struct {
	description *prometheus.Desc
	get         func(*shard.Counters) *atomic.Uint64
}{
	{describe("shard_applied_writes_total", "Log entries of writes that were applied."), func(c *shard.Counters) *atomic.Uint64 { return &c.AppliedWrites }},
	{describe("shard_dropped_writes_total", "Write requests that a leader dropped at a limit."), func(c *shard.Counters) *atomic.Uint64 { return &c.DroppedWrites }},
	{describe("shard_elections_total", "Terms of leadership that this server began."), func(c *shard.Counters) *atomic.Uint64 { return &c.Elections }},
	{describe("shard_leadership_transfers_total", "Leadership transfers that this server requested."), func(c *shard.Counters) *atomic.Uint64 { return &c.LeadershipTransfers }},
	{describe("shard_catch_ups_total", "Catch-ups past a truncated log."), func(c *shard.Counters) *atomic.Uint64 { return &c.CatchUps }},
	{describe("shard_catch_up_pages_total", "Pages received in catch-ups, without the last of each."), func(c *shard.Counters) *atomic.Uint64 { return &c.CatchUpPages }},
	{describe("shard_log_truncations_total", "Truncations of a Raft log."), func(c *shard.Counters) *atomic.Uint64 { return &c.Truncations }},
	{describe("shard_removed_learners_total", "Unfinished rebuilds that this server ended as leader."), func(c *shard.Counters) *atomic.Uint64 { return &c.RemovedLearners }},
	{describe("shard_catch_up_sent_bytes_total", "Record bytes sent to members that catch up."), func(c *shard.Counters) *atomic.Uint64 { return &c.CatchUpBytesSent }},
	{describe("disk_syncs_total", "Synced batches."), func(c *shard.Counters) *atomic.Uint64 { return &c.Syncs }},
	{describe("disk_stale_total", "Times that the disk was found empty or rolled back."), func(c *shard.Counters) *atomic.Uint64 { return &c.StaleDisks }},
	{describe("rebuild_pages_total", "Pages that a rebuild stored."), func(c *shard.Counters) *atomic.Uint64 { return &c.RebuiltPages }},
	{describe("rebuild_sent_bytes_total", "Record bytes sent to members that rebuild or scrub."), func(c *shard.Counters) *atomic.Uint64 { return &c.PageBytesSent }},
	{describe("scrub_pages_total", "Pages that the scrub verified."), func(c *shard.Counters) *atomic.Uint64 { return &c.ScrubbedPages }},
	{describe("repaired_records_total", "Corrupt records that were replaced."), func(c *shard.Counters) *atomic.Uint64 { return &c.RepairedRecords }},
}

// gauges are sums over the server's replicas.
var gauges = []struct {
	description *prometheus.Desc
	get         func(*shard.ReplicaStatus) int
}{
	{describe("shard_replicas", "Shards of which this server holds records."), func(*shard.ReplicaStatus) int { return 1 }},
	{describe("shard_replicas_serving", "Replicas that answer fragment reads."), func(s *shard.ReplicaStatus) int { return countIf(s.Serving) }},
	{describe("shard_replicas_leading", "Replicas that lead."), func(s *shard.ReplicaStatus) int { return countIf(s.Leading) }},
	{describe("shard_groups_at_risk", "Shards led here that have a member which is not current."), func(s *shard.ReplicaStatus) int {
		return countIf(s.Leading && s.CurrentCount < len(s.Membership.Voters))
	}},
	{describe("shard_records", "Fragments, full copies and tombstones."), func(s *shard.ReplicaStatus) int { return s.RecordCount }},
	{describe("shard_full_copies", "Records that are not reduced to a fragment yet."), func(s *shard.ReplicaStatus) int { return s.UnreducedCount }},
	{describe("shard_log_entries", "Retained Raft log entries."), func(s *shard.ReplicaStatus) int { return s.LogEntryCount }},
	{describe("rebuild_backlog_shards", "Replicas that are rebuilding or waiting to."), func(s *shard.ReplicaStatus) int { return countIf(s.Phase != shard.Following) }},
	{describe("rebuild_backlog_records", "Records that the started rebuilds still lack."), func(s *shard.ReplicaStatus) int { return s.ExpectedCount - s.RebuiltCount }},
}

var queueDrops = describe("node_dropped_writes_total", "Write requests that were malformed or not allowed, or found the storage queue full.")

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Describe implements prometheus.Collector.
func (n *Node) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- queueDrops
	for _, counter := range counters {
		descriptions <- counter.description
	}
	for _, gauge := range gauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector. It omits the gauges while the loop does not respond.
func (n *Node) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(queueDrops, prometheus.CounterValue, float64(n.droppedWrites.Load()))
	host := n.host.Load()
	if host == nil {
		return
	}
	for _, counter := range counters {
		metrics <- prometheus.MustNewConstMetric(counter.description, prometheus.CounterValue, float64(counter.get(&host.Counters).Load()))
	}
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	status, err := n.GetStatus(ctx)
	if err != nil {
		return
	}
	for _, gauge := range gauges {
		sum := 0
		for i := range status.Replicas {
			sum += gauge.get(&status.Replicas[i])
		}
		metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(sum))
	}
}
