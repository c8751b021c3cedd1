package pebbledisk

import (
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

const (
	// A queue of backgroundQueueSize bytes is applied without waiting for a sync or a read. At maxQueueSize, Commit blocks.
	backgroundQueueSize = 64 << 10
	maxQueueSize        = 4 << 20
)

// commitQueue holds the committed batches that Pebble does not have yet. When a write buffer is full, Pebble's commit blocks for up to
// three syncs, and a storage loop that did so would miss its heartbeats. Each sync and each read applies the queue first.
type commitQueue struct {
	// applyMutex is held while items are applied, and guards err.
	applyMutex sync.Mutex
	err        error

	// mutex guards items and size, which counts the bytes of the batches until they are applied.
	mutex sync.Mutex
	items []func() error
	size  int

	wakeups chan struct{}
}

// add returns the bytes in the queue.
func (q *commitQueue) add(size int, item func() error) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.size = append(q.items, item), q.size+size
	return q.size
}

// enqueueBatch takes over batch. It returns the error of an earlier batch only if the queue is full.
func (d *Disk) enqueueBatch(batch *pebble.Batch) error {
	size := d.queue.add(batch.Len(), func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
	if size >= maxQueueSize {
		return d.applyQueue()
	}
	if size >= backgroundQueueSize {
		signal(d.queue.wakeups)
	}
	return nil
}

// applyQueue returns once Pebble has every batch that was committed before the call. After an error it applies no further one.
func (d *Disk) applyQueue() error {
	q := &d.queue
	q.applyMutex.Lock()
	defer q.applyMutex.Unlock()
	defer d.recoverFromLogFailure() // After a panic it keeps the mutex, so that no later batch is applied.
	q.mutex.Lock()
	items, size := q.items, q.size
	q.items = nil
	q.mutex.Unlock()
	for index := 0; index < len(items) && q.err == nil; index++ {
		q.err = items[index]()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.size -= size
	return q.err
}

func (d *Disk) applyLargeQueues(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.queue.wakeups:
			_ = d.applyQueue() // The next sync returns the error.
		}
	}
}

// Scan implements shard.Reader.
func (d *Disk) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if err := d.applyQueue(); err != nil {
		return err
	}
	return d.reader.Scan(lower, upper, visit)
}

// queuedSnapshot is a snapshot that is taken at its position in the commitQueue.
type queuedSnapshot struct {
	disk *Disk
	// mutex guards the fields below. snapshot is nil until it is taken.
	mutex    sync.Mutex
	snapshot *pebble.Snapshot
	isClosed bool
}

// NewSnapshot implements shard.Disk. It does not block.
func (d *Disk) NewSnapshot() shard.Snapshot {
	s := &queuedSnapshot{disk: d}
	d.queue.add(0, func() error {
		snapshot := d.database.NewSnapshot()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isClosed {
			return snapshot.Close()
		}
		s.snapshot = snapshot
		return nil
	})
	signal(d.queue.wakeups)
	return s
}

func (s *queuedSnapshot) getSnapshot() *pebble.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot
}

// Scan implements shard.Reader.
func (s *queuedSnapshot) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if s.getSnapshot() == nil {
		if err := s.disk.applyQueue(); err != nil {
			return err
		}
	}
	return reader{s.getSnapshot(), s.disk.options.OnFailure}.Scan(lower, upper, visit)
}

// Close implements shard.Snapshot. It does not wait for the queue.
func (s *queuedSnapshot) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.snapshot == nil {
		return nil
	}
	return s.snapshot.Close()
}
