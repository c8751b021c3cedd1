package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/report"
)

// liveDelay is how long the live figures wait for a response: the promised p99 latency.
const liveDelay = 200 * time.Millisecond

// PrintLiveStats writes one line for each second of a run. annotate, if not nil, returns text to
// append to the line of the second that ends at the given offset.
func PrintLiveStats(ctx context.Context, w io.Writer, generator *load.Generator, duration time.Duration, annotate func(time.Duration) string) {
	fmt.Fprintf(w, "%6s %10s %7s %7s %10s %6s %10s %7s\n", "second", "lookups/s", "p50 ms", "p99 ms", "unanswered", "wrong", "updates/s", "p99 ms")
	for end := time.Second; end <= duration && SleepUntil(ctx, generator.Start().Add(end+liveDelay)); end += time.Second {
		snapshot := generator.Snapshot(end-time.Second, end)
		lookups, updates := snapshot.FindSeries(report.SeriesLookups).Summarize(), snapshot.FindSeries(report.SeriesUpdates).Summarize()
		line := fmt.Sprintf("%6.0f %10d %7v %7v %10d %6d %10d %7v", end.Seconds(),
			lookups.Correct, lookups.P50, lookups.P99, lookups.Failed+lookups.Lost, lookups.Wrong, updates.Correct, updates.P99)
		if annotate != nil {
			line += "  " + annotate(end)
		}
		fmt.Fprintln(w, line)
	}
}
