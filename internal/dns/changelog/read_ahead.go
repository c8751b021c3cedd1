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

// queuedDelta is the result of History.sumBatches once done is closed.
type queuedDelta struct {
	size  int
	delta *Delta
	err   error
	done  chan struct{}
}

// Visit passes the deltas to visit, oldest first, until that fails. It returns ErrNoHistory if a trim overtakes it, or if
// Budget refuses the first delta. It waits for the memory of a later one.
func (h *History) Visit(ctx context.Context, visit func(*Delta) error) error {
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
				queue, next = append(queue, h.queueDelta(ctx, batches, &tasks)), end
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
		if err := visit(first.delta); err != nil {
			return err
		}
		if queue[0], queue, h.queuedBytes = nil, queue[1:], h.queuedBytes-first.size; len(queue) == 0 {
			queueLimit = max(queueLimit, 1)
			h.releaseMemory()
		}
	}
	return nil
}

func (h *History) queueDelta(ctx context.Context, batches []*batch, tasks *sync.WaitGroup) *queuedDelta {
	queued, hasParts := &queuedDelta{done: make(chan struct{})}, false
	for _, current := range batches {
		queued.size, hasParts = queued.size+current.getChangesSize(), hasParts || len(current.Parts) > 0
	}
	h.queuedBytes += queued.size
	sum := func() {
		defer close(queued.done)
		queued.delta, queued.err = h.sumBatches(ctx, batches)
	}
	if h.log.IsSequential || !hasParts && queued.size < minConcurrentSize {
		sum()
	} else {
		tasks.Go(sum)
	}
	return queued
}
