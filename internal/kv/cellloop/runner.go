// Package cellloop runs a cellmember.Member on a real clock and network.
//
// The Member never blocks, so the goroutine that has received a payload runs it under a mutex, and sends the report itself.
// An invalidation then costs no further wake-up. One more goroutine runs the timers.
package cellloop

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// Runner owns a Member. It is safe for concurrent use, and is a metrics.Source.
type Runner struct {
	logger    *slog.Logger
	tables    *ramtable.Tables
	startedAt time.Time
	// timer wakes Run at deadline.
	timer *time.Timer

	// mutex guards the fields below.
	mutex    sync.Mutex
	member   *cellmember.Member
	deadline time.Duration
}

// New completes options with Now and Random.
func New(options cellmember.Options) *Runner {
	r := &Runner{logger: options.Logger, tables: options.Tables, startedAt: time.Now(), timer: time.NewTimer(0)}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	options.Now, options.Random = r.getTime, rand.New(rand.NewChaCha8(seed))
	r.member = cellmember.New(options)
	return r
}

func (r *Runner) getTime() time.Duration { return time.Since(r.startedAt) }

// Run serves until ctx is done, and then drops the tables.
func (r *Runner) Run(ctx context.Context) error {
	for {
		select {
		case <-r.timer.C:
			r.runTask(func() { r.deadline = 0 })
		case <-ctx.Done():
			r.runTask(r.member.Close)
			return nil
		}
	}
}

// runTask runs task and a flush.
func (r *Runner) runTask(task func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	task()
	// A timer that is too early costs one idle flush, and spares most messages a reset.
	if next := r.member.Flush(); next < r.deadline || r.deadline == 0 {
		r.deadline = next
		r.timer.Reset(next - r.getTime())
	}
}

// HandleMessage is the transport's handler of messages from other servers.
func (r *Runner) HandleMessage(from kv.ServerID, payload []byte) {
	r.runTask(func() {
		if err := r.member.Receive(from, payload); err != nil {
			r.logger.Warn("discarded a malformed message", "server", from, "error", err)
		}
	})
}

// PurgeZones is cellmember.Member.PurgeZones.
func (r *Runner) PurgeZones(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	r.runTask(func() { r.member.PurgeZones(version, isDead) })
}

// Repair is cellmember.Member.Repair.
func (r *Runner) Repair(shard kv.ShardID, key kv.Key) {
	r.runTask(func() { r.member.Repair(shard, key) })
}

// SetGroups is cellmember.Member.SetGroups.
func (r *Runner) SetGroups(groups map[kv.ShardID][]kv.Group) {
	r.runTask(func() { r.member.SetGroups(groups) })
}

// GetStatus is cellmember.Member.GetStatus.
func (r *Runner) GetStatus() []cellmember.ShardStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.member.GetStatus()
}

// IsShortOfMemory reports whether the server makes the core refuse imports.
func (r *Runner) IsShortOfMemory() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.member.GetMemoryPressure() != cellwire.HasMemory
}

// WriteMetrics implements metrics.Source.
func (r *Runner) WriteMetrics(out metrics.Writer) {
	shardCounts := map[string]int{cellmember.Waiting.String(): 0, cellmember.Filling.String(): 0, cellmember.Serving.String(): 0}
	pendingCount, lag := 0, time.Duration(0)
	for _, status := range r.GetStatus() {
		shardCounts[status.State.String()]++
		pendingCount, lag = pendingCount+status.PendingCount, max(lag, status.Lag)
	}
	usage, counters := r.tables.GetUsage(), &r.member.Counters
	out.WriteGauges("cell_shards", "Shards that this cell server is a member of.", "state", shardCounts)
	out.WriteGauge("cell_keys", "Keys whose fragments this cell server holds.", float64(usage.KeyCount))
	out.WriteGauge("cell_table_bytes", "Memory of this cell server's fragments and their index.", float64(usage.MemoryBytes))
	out.WriteGauge("cell_pending_keys", "Keys that are invalidated and wait for their values.", float64(pendingCount))
	out.WriteGauge("cell_lag_seconds", "Longest time for which an invalidation has been waiting for its value.", lag.Seconds())
	out.WriteCounter("cell_invalidations_total", "Invalidations of keys received from the core.", counters.Invalidations.Load())
	out.WriteCounter("cell_values_total", "Changed values and deletions received from the core.", counters.Values.Load())
	out.WriteCounter("cell_fills_total", "Fills of a shard that have started.", counters.Fills.Load())
	out.WriteCounter("cell_partial_fills_total", "Fills that copy only the changes that the member has missed.", counters.PartialFills.Load())
	out.WriteCounter("cell_filled_values_total", "Values copied or decoded by fills.", counters.FilledValues.Load())
	out.WriteCounters("cell_foreign_fills_total", "Fills from a cell of another realm, by their comparison with the core's digest.", "result",
		map[string]uint64{"verified": counters.VerifiedFills.Load(), "mismatched": counters.MismatchedFills.Load()})
	out.WriteCounter("cell_scrub_pages_total", "Pages that this cell server's scrub has compared with the other members.", counters.ScrubPages.Load())
	out.WriteCounter("cell_repaired_values_total", "Damaged fragments that this cell server has replaced.", counters.RepairedValues.Load())
}
