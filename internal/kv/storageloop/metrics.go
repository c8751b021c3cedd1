package storageloop

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// collectTimeout keeps a scrape from hanging on a stalled disk.
const collectTimeout = time.Second

// WriteMetrics implements metrics.Source. It omits the gauges while the loop does not respond.
func (r *Runner) WriteMetrics(out metrics.Writer) {
	out.WriteCounter("node_dropped_writes_total", "Write requests that were malformed or not allowed, or found the storage queue full.", r.droppedWrites.Load())
	host := r.host.Load()
	if host == nil {
		return
	}
	writeCounters(out, &host.Counters)
	cells := host.GetCellCounters()
	out.WriteCounter("cell_feed_payloads_total", "Payloads of invalidations and values sent to cells.", cells.Payloads.Load())
	out.WriteCounter("cell_feed_bytes_total", "Bytes of those payloads.", cells.Bytes.Load())
	out.WriteCounter("cell_feed_resends_total", "Timeouts after which a member of a cell was sent its invalidations or values again.", cells.Resends.Load())
	out.WriteCounter("cell_feed_commits_total", "Committed log entries that had to be invalidated in the cells.", cells.Commits.Load())
	out.WriteCounter("cell_feed_commit_microseconds_total", "Sum of the times from the proposal of those entries to their commit.", cells.CommitMicroseconds.Load())
	out.WriteCounter("cell_feed_reports_total", "Reports by which members of cells have answered.", cells.Reports.Load())
	out.WriteCounter("cell_feed_report_microseconds_total", "Sum of the round trips of those reports.", cells.ReportMicroseconds.Load())
	out.WriteCounter("cell_feed_fill_starts_total", "Requests to a member of a cell that it start a fill.", cells.Fills.Load())
	out.WriteCounter("cell_fill_sent_bytes_total", "Record bytes sent to members of cells that are being filled.", host.Counters.FillBytesSent.Load())
	out.WriteGauge("disk_pressure", "1 if the free disk space is too small for imports, 2 if also for updates that add data, 3 if for all, 4 if full, else 0.",
		float64(r.disk.Load().GetPressure()))
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	if status, err := r.GetStatus(ctx); err == nil {
		writeGauges(out, status.Replicas)
	}
}

func writeCounters(out metrics.Writer, c *shard.Counters) {
	out.WriteCounter("shard_applied_writes_total", "Writes that were applied.", c.AppliedWrites.Load())
	out.WriteCounter("shard_dropped_writes_total", "Write requests that a leader dropped at a limit or after their deadline.", c.DroppedWrites.Load())
	out.WriteCounter("shard_elections_total", "Terms of leadership that this server began.", c.Elections.Load())
	out.WriteCounter("shard_leadership_transfers_total", "Leadership transfers that this server requested.", c.LeadershipTransfers.Load())
	out.WriteCounter("shard_demotions_total", "Times that this server transferred all leaderships because it was slow.", c.Demotions.Load())
	out.WriteCounter("shard_replication_hedges_total", "Late writes for which a leader turned to all four followers.", c.ReplicationHedges.Load())
	out.WriteCounter("shard_catch_ups_total", "Catch-ups past a truncated log.", c.CatchUps.Load())
	out.WriteCounter("shard_catch_up_pages_total", "Pages received in catch-ups, without the last of each.", c.CatchUpPages.Load())
	out.WriteCounter("shard_log_truncations_total", "Truncations of a Raft log.", c.Truncations.Load())
	out.WriteCounter("shard_removed_learners_total", "Unfinished rebuilds that this server ended as leader.", c.RemovedLearners.Load())
	out.WriteCounter("shard_catch_up_sent_bytes_total", "Record bytes sent to members that catch up.", c.CatchUpBytesSent.Load())
	out.WriteCounter("disk_syncs_total", "Synced batches.", c.Syncs.Load())
	out.WriteCounter("disk_stale_total", "Times that the disk was found empty or rolled back.", c.StaleDisks.Load())
	out.WriteCounter("evacuations_total", "Invitations to replace a failed member that this server accepted.", c.Evacuations.Load())
	out.WriteCounter("rebuild_pages_total", "Pages that a rebuild stored.", c.RebuiltPages.Load())
	out.WriteCounter("rebuild_sent_bytes_total", "Record bytes sent to members that rebuild or scrub.", c.PageBytesSent.Load())
	out.WriteCounter("scrub_pages_total", "Pages that the scrub verified.", c.ScrubbedPages.Load())
	out.WriteCounter("repaired_records_total", "Corrupt records that were replaced.", c.RepairedRecords.Load())
}

func writeGauges(out metrics.Writer, replicas []shard.ReplicaStatus) {
	var servingCount, leadingCount, atRiskCount, backlogCount, recordCount, fullCount, entryCount, missingCount int
	var leaderlessCount, waitingCount int
	isServing := map[string]int{}
	for _, replica := range replicas {
		isServing[fmt.Sprint(replica.Shard)] = countIf(replica.Serving)
		leaderlessCount += countIf(replica.ID != 0 && replica.Leader == 0)
		waitingCount += countIf(len(replica.AwaitedServers) > 0)
		servingCount += countIf(replica.Serving)
		leadingCount += countIf(replica.Leading)
		atRiskCount += countIf(replica.Leading && replica.CurrentCount < len(replica.Membership.Voters))
		backlogCount += countIf(replica.Phase != shard.Following)
		recordCount += replica.RecordCount
		fullCount += replica.UnreducedCount
		entryCount += replica.LogEntryCount
		missingCount += replica.ExpectedCount - replica.RebuiltCount
	}
	out.WriteGauge("shard_replicas", "Shards of which this server holds records.", float64(len(replicas)))
	out.WriteGauge("shard_replicas_serving", "Replicas that answer fragment reads.", float64(servingCount))
	out.WriteGauges("shard_serving", "1 if this server answers fragment reads for the shard.", "shard", isServing)
	out.WriteGauge("shard_replicas_leading", "Replicas that lead.", float64(leadingCount))
	out.WriteGauge("shard_groups_at_risk", "Shards that are led here and have a member which is not current, or that have no known leader.",
		float64(atRiskCount+leaderlessCount))
	out.WriteGauge("shard_replicas_without_leader", "Replicas that know of no leader.", float64(leaderlessCount))
	out.WriteGauge("shard_replicas_waiting", "Replicas that wait for other members' answers after a reboot.", float64(waitingCount))
	out.WriteGauge("shard_records", "Fragments, full copies and tombstones.", float64(recordCount))
	out.WriteGauge("shard_full_copies", "Records that are not reduced to a fragment yet.", float64(fullCount))
	out.WriteGauge("shard_log_entries", "Retained Raft log entries.", float64(entryCount))
	out.WriteGauge("rebuild_backlog_shards", "Replicas that are rebuilding or waiting to.", float64(backlogCount))
	out.WriteGauge("rebuild_backlog_records", "Records that the started rebuilds still lack.", float64(missingCount))
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
