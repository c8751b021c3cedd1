package storageloop

import (
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

const (
	// batchInterval is the least time between two batches, unless maxBatchCount writes wait.
	batchInterval  = 16 * time.Millisecond
	maxBatchCount  = 32
	maxWaitingSize = 16 << 10
	// Clients that wait for each response send their next writes early in an interval, and its second half
	// only delays them. After maxIdleIntervalCount such intervals in a row, no write waits for batchSuspension.
	maxIdleIntervalCount = 8
	batchSuspension      = time.Second
)

// task is input for the Host.
type task = func(*shard.Host)

// batcher collects writes into batches. Replicating a batch takes about 10 packets and 3 syncs however
// little it holds, and those are most of the cost of an update in a large fleet (journal/write-batching.md).
// A write that follows an idle interval is not delayed.
type batcher struct {
	timer *time.Timer

	mutex   sync.Mutex // guards the fields below
	waiting []task
	// intervalEnd is when the next batch may start.
	intervalEnd, suspensionEnd time.Time
	lastArrival                time.Time
	idleIntervalCount          int
}

// newBatcher calls run, in a goroutine of its own, with each batch that the end of an interval starts.
func newBatcher(run func(batch []task)) *batcher {
	b := &batcher{}
	b.timer = time.AfterFunc(batchInterval, func() {
		if batch := b.endInterval(); batch != nil {
			run(batch)
		}
	})
	b.timer.Stop()
	return b
}

// mayWait reports whether write may wait for a batch. A large one gains nothing by it, and the other
// kinds go to all shards, whose slowest answer their sender waits for.
func mayWait(write *kv.Write) bool {
	switch write.Kind {
	case kv.WriteEvaluate, kv.WriteCompareAndSwap, kv.WriteBatch, kv.WriteLoad:
		return shard.GetWriteSize(write) <= maxWaitingSize
	default:
		return false
	}
}

// add returns the batch that must start now, or nil. Unless mayWait, there is one.
func (b *batcher) add(submit task, mayWait bool) []task {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.waiting, b.lastArrival = append(b.waiting, submit), now
	if mayWait && len(b.waiting) < maxBatchCount && now.Before(b.intervalEnd) && !now.Before(b.suspensionEnd) {
		if len(b.waiting) == 1 {
			b.timer.Reset(b.intervalEnd.Sub(now))
		}
		return nil
	}
	b.timer.Stop()
	return b.startBatchLocked(now)
}

// endInterval returns the waiting writes, or nil.
func (b *batcher) endInterval() []task {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if len(b.waiting) == 0 {
		return nil
	}
	if now.Sub(b.lastArrival) < batchInterval/2 {
		b.idleIntervalCount = 0
	} else if b.idleIntervalCount++; b.idleIntervalCount == maxIdleIntervalCount {
		b.idleIntervalCount, b.suspensionEnd = 0, now.Add(batchSuspension)
	}
	return b.startBatchLocked(now)
}

func (b *batcher) startBatchLocked(now time.Time) (batch []task) {
	batch, b.waiting, b.intervalEnd = b.waiting, nil, now.Add(batchInterval)
	return batch
}

func joinTasks(batch []task) task {
	return func(host *shard.Host) {
		for _, submit := range batch {
			submit(host)
		}
	}
}
