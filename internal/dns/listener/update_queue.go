package listener

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/catalog/access"
)

const (
	// maxAcceptedUpdateBytes bounds the messages of the updates in progress, including those that wait.
	maxAcceptedUpdateBytes = 32 << 20
	// maxRunningUpdateBytes bounds those that are parsed. Their records and plan take about 30 times that much memory,
	// and precede the admission of the coordinator.
	maxRunningUpdateBytes = 512 << 10
	// maxUncountedUpdateBytes exempts small updates, so that they do not queue behind large ones.
	// Config.MaxConcurrentUpdates bounds their memory.
	maxUncountedUpdateBytes = 1 << 10
	// maxUpdateWait is the part of updateTimeout that an update may wait to be parsed.
	maxUpdateWait = 3 * time.Second
)

// updateQueue holds large updates in wire format until there is capacity to apply them.
type updateQueue struct {
	acceptedBytes, runningBytes *semaphore.Weighted
}

func newUpdateQueue() updateQueue {
	return updateQueue{semaphore.NewWeighted(maxAcceptedUpdateBytes), semaphore.NewWeighted(maxRunningUpdateBytes)}
}

// tryStartUpdate serves a copy of message in a task. It returns false if too many updates are in progress.
func (s *Server) tryStartUpdate(e exchange, message []byte, credential *access.Credential) bool {
	queue, size := s.updateQueue, int64(len(message))
	if size <= maxUncountedUpdateBytes {
		copied := bytes.Clone(message)
		return s.tryStartTask(s.updateSlots, func(ctx context.Context) { s.serveUpdate(ctx, &e, copied, credential) })
	}
	if !queue.acceptedBytes.TryAcquire(size) {
		return false
	}
	copied := bytes.Clone(message)
	isStarted := s.tryStartTask(s.updateSlots, func(ctx context.Context) {
		defer queue.acceptedBytes.Release(size)
		queueContext, cancel := context.WithDeadline(ctx, e.getArrival().Add(maxUpdateWait))
		defer cancel()
		if queue.runningBytes.Acquire(queueContext, size) != nil {
			s.counters.shedUpdateCount.Add(1)
			s.sendFromTask(&e, s.buildFailure(copied, &e, failureOverloaded, time.Now()))
			return
		}
		defer queue.runningBytes.Release(size)
		s.serveUpdate(ctx, &e, copied, credential)
	})
	if !isStarted {
		queue.acceptedBytes.Release(size)
	}
	return isStarted
}
