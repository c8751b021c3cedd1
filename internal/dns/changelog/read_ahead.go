package changelog

import (
	"context"
	"errors"
	"sync"
)

// A large delta takes a round trip for its parts, and longer to decode than to send. Visit therefore prepares several at once, for
// as long as its visitor has to wait for them.

const (
	// Visit queues a further delta while it holds fewer than maxQueuedDeltas, and fewer than maxQueuedBytes of their changes.
	maxQueuedDeltas = 4
	maxQueuedBytes  = 8 << 20
	// minConcurrentSize is the size from which a delta without parts is worth a goroutine.
	minConcurrentSize = 64 << 10
)

// deltaDecoder takes the batches of a delta, whose changes have size bytes, and returns the call of the visitor. Several may run at once.
type deltaDecoder func(batches []*batch, size int) (visit func() error, _ error)

// queuedDelta has the results of a deltaDecoder once done is closed.
type queuedDelta struct {
	size  int
	visit func() error
	err   error
	done  chan struct{}
}

// Visit passes the deltas to visit, oldest first, until that fails. It returns ErrNoHistory if a trim overtakes it, or if
// Budget refuses the first delta. It waits for the memory of a later one.
func (h *History) Visit(ctx context.Context, visit func(*Delta) error) error {
	return h.visitDeltas(ctx, func(batches []*batch, _ int) (func() error, error) {
		delta, err := h.sumBatches(batches)
		return func() error { return visit(delta) }, err
	})
}

func (h *History) visitDeltas(ctx context.Context, decode deltaDecoder) error {
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		tasks.Wait()
		h.queuedBytes = 0
		h.releaseMemory()
	}()
	var queue []*queuedDelta
	for next, queueLimit := h.start, 1; next.batch < h.end.batch || len(queue) > 0; {
		if next.batch < h.end.batch && len(queue) < queueLimit && h.queuedBytes < maxQueuedBytes {
			switch batches, end, err := h.readBatches(ctx, next); {
			case err == nil:
				queue, next = append(queue, h.queueDelta(ctx, batches, decode, &tasks)), end
			case len(queue) > 0:
				queueLimit = 0 // The read is repeated after the queued deltas.
			case !errors.Is(err, errMemoryInUse) || next == h.start:
				return err
			default:
				h.releaseMemory()
				if err := h.log.Store.Sleep(ctx, memoryRetryDelay); err != nil {
					return err
				}
			}
			continue
		}
		first := queue[0]
		select {
		case <-first.done:
			queueLimit = max(queueLimit-1, 0)
		default:
			<-first.done
			queueLimit = min(2*queueLimit, maxQueuedDeltas)
		}
		if first.err != nil {
			return first.err
		}
		if err := first.visit(); err != nil {
			return err
		}
		if queue[0], queue, h.queuedBytes = nil, queue[1:], h.queuedBytes-first.size; len(queue) == 0 {
			queueLimit = max(queueLimit, 1)
			h.releaseMemory()
		}
	}
	return nil
}

func (h *History) queueDelta(ctx context.Context, batches []*batch, decode deltaDecoder, tasks *sync.WaitGroup) *queuedDelta {
	queued, hasParts := &queuedDelta{done: make(chan struct{})}, false
	for _, current := range batches {
		queued.size, hasParts = queued.size+current.getChangesSize(), hasParts || len(current.Parts) > 0
	}
	h.queuedBytes += queued.size
	prepare := func() {
		defer close(queued.done)
		if batches, queued.err = h.readParts(ctx, batches); queued.err == nil {
			queued.visit, queued.err = decode(batches, queued.size)
		}
	}
	if h.log.IsSequential || !hasParts && queued.size < minConcurrentSize {
		prepare()
	} else {
		tasks.Go(prepare)
	}
	return queued
}
