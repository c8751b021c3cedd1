package load

import (
	"time"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
)

// recordUnanswered classifies a request that has failed or timed out, if it is one of the main lookups.
func (w *worker) recordUnanswered(r *request) {
	if w.stream.Name != report.SeriesLookups {
		return
	}
	// Once the updates have stopped, the keys of the last ones can stay pending.
	g := w.generator
	recentFrom := min(r.sentAt, time.Duration(g.lastUpdateSentAt.Load())) - report.RecentUpdatePeriod
	switch counts := &w.recorder.unanswered; {
	case g.config.Zone.GetKind(r.index) == registry.Nonexistent:
		counts.NonexistentCount++
	case g.history.IsUpdatedSince(r.index, recentFrom):
		counts.RecentlyUpdatedCount++
	default:
		counts.OtherCount++
	}
}
