package storageloop

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

const (
	// maxBatchDuration ends the input of one flush, so that timers are not starved.
	maxBatchDuration = 5 * time.Millisecond
	// A flush costs several system calls however little it carries. Above busyWriteRate, which one
	// client in sequence cannot reach, flushes are therefore writeLinger apart.
	writeLinger   = time.Millisecond
	busyWriteRate = 1000
	rateWindow    = 100 * time.Millisecond
)

// loop drives one Host. On a busy server, input is queued for the loop's goroutine, and whatever
// arrives during one flush shares the next. On a server with few writes, waking that goroutine would
// cost more than the work, so the goroutine that received the input runs the Host itself.
type loop struct {
	*Runner
	now func() time.Duration

	// mutex is held by the goroutine that runs host, and guards the fields below.
	mutex sync.Mutex
	host  *shard.Host
	// purged is the last PurgeZones that host has run.
	purged *func(*shard.Host)
	// timer wakes the loop's goroutine at deadline, by which host must be flushed.
	timer    *time.Timer
	deadline time.Duration
	// err ends the loop.
	err error

	// writeCount is the total at windowStart.
	windowStart time.Duration
	writeCount  uint64
	linger      time.Duration
}

// run is called and returns with the mutex held, so that no other goroutine uses the Host before or after.
func (l *loop) run(ctx context.Context, syncs *syncWorker) error {
	yielder, err := sched.New()
	if err != nil {
		return err
	}
	defer yielder.Close()
	defer l.timer.Stop()
	for {
		flushedAt := l.now()
		if l.flushLocked(); l.err != nil || ctx.Err() != nil {
			return l.err
		}
		deadline, lingerEnd := l.deadline, flushedAt+l.linger
		l.mutex.Unlock()
		var task func(*shard.Host)
		if now := l.now(); deadline <= now {
			// Lookups go before the backlog.
			yielder.YieldIfDue()
		} else {
			time.Sleep(min(lingerEnd, deadline) - now)
			task = l.waitForInput(ctx, syncs)
		}
		l.mutex.Lock()
		l.handleQueuedInput(task, syncs)
	}
}

// tryRun runs task and a flush in the caller's goroutine, unless the server is busy.
func (l *loop) tryRun(task func(*shard.Host)) bool {
	if !l.mutex.TryLock() {
		return false
	}
	defer l.mutex.Unlock()
	if l.linger > 0 || l.err != nil || l.queuedCount.Load() > 0 {
		return false
	}
	task(l.host)
	l.flushLocked()
	return true
}

func (l *loop) flushLocked() {
	if l.err != nil {
		return
	}
	if purge := l.purge.Load(); purge != l.purged {
		(*purge)(l.host)
		l.purged = purge
	}
	var next time.Duration
	next, l.err = l.host.Flush()
	l.isDemoted.Store(l.host.IsDemoted())
	l.leadsCatalog.Store(l.err == nil && l.host.IsLeading(kv.CatalogShard))
	now := l.now()
	if next != l.deadline || next <= now {
		l.deadline = next
		l.timer.Reset(next - now)
	}
	if elapsed := now - l.windowStart; elapsed >= rateWindow {
		writeCount := l.host.Counters.AppliedWrites.Load()
		if l.linger = 0; float64(writeCount-l.writeCount) > busyWriteRate*elapsed.Seconds() {
			l.linger = writeLinger
		}
		l.windowStart, l.writeCount = now, writeCount
	}
}

// waitForInput returns a task that is counted in queuedCount, or nil.
func (l *loop) waitForInput(ctx context.Context, syncs *syncWorker) func(*shard.Host) {
	select {
	case task := <-l.tasks:
		return task
	case task := <-syncs.completions:
		l.queuedCount.Add(1)
		return task
	case <-l.timer.C:
	case <-ctx.Done():
	}
	return nil
}

func (l *loop) handleQueuedInput(first func(*shard.Host), syncs *syncWorker) {
	count := int64(0)
	if first != nil {
		first(l.host)
		count++
	}
	for end := l.now() + maxBatchDuration; len(l.tasks) > 0 && (count%16 != 0 || l.now() < end); count++ {
		(<-l.tasks)(l.host)
	}
	l.queuedCount.Add(-count)
	if len(syncs.completions) > 0 {
		(<-syncs.completions)(l.host)
	}
}
