package node

import (
	"context"
	"runtime"
	"time"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/shard"
)

const (
	// maxBatchDuration ends the input of one flush, so that timers are not starved.
	maxBatchDuration = 5 * time.Millisecond
	// A flush costs several wake-ups and system calls however little it carries. So once the server
	// applies more than lingerRate writes a second, which one client in sequence cannot cause, it
	// flushes at most once per linger.
	linger     = time.Millisecond
	lingerRate = 1000
	rateWindow = 100 * time.Millisecond
)

// loop drives one Host: whatever arrives during one flush shares the next.
type loop struct {
	*Node
	host  *shard.Host
	syncs *syncWorker
	now   func() time.Duration
	// purged is the last PurgeZones that host has run.
	purged *func(*shard.Host)

	// windowCount is the count of applied writes at windowStart.
	windowStart time.Duration
	windowCount uint64
	isLingering bool
}

func (l *loop) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		if purge := l.purge.Load(); purge != l.purged {
			(*purge)(l.host)
			l.purged = purge
		}
		flushedAt := l.now()
		next, err := l.host.Flush()
		l.leadsMetadata.Store(l.host.IsLeading(model.MetaShard))
		if err != nil || ctx.Err() != nil {
			return err
		}
		if delay := next - l.now(); delay <= 0 {
			// Lookups go before the backlog.
			runtime.Gosched()
		} else {
			if l.shouldLinger() {
				time.Sleep(flushedAt + linger - l.now())
			}
			timer.Reset(next - l.now())
			l.waitForInput(ctx, timer)
		}
		l.handleQueuedInput()
	}
}

func (l *loop) shouldLinger() bool {
	if elapsed := l.now() - l.windowStart; elapsed >= rateWindow {
		count := l.host.Counters.AppliedWrites.Load()
		l.isLingering = float64(count-l.windowCount) > lingerRate*elapsed.Seconds()
		l.windowStart, l.windowCount = l.windowStart+elapsed, count
	}
	return l.isLingering
}

func (l *loop) waitForInput(ctx context.Context, timer *time.Timer) {
	select {
	case task := <-l.tasks:
		task(l.host)
	case result := <-l.syncs.results:
		l.host.FinishSync(result.marker, result.err)
	case <-timer.C:
	case <-ctx.Done():
	}
}

func (l *loop) handleQueuedInput() {
	for end := l.now() + maxBatchDuration; len(l.tasks) > 0 && l.now() < end; {
		(<-l.tasks)(l.host)
	}
	if len(l.syncs.results) > 0 {
		result := <-l.syncs.results
		l.host.FinishSync(result.marker, result.err)
	}
}
