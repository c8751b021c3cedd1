package changelog

import (
	"context"
	"maps"
	"time"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// A committed transaction delays every later update of its zone until its locks are released. If its front end has stopped, a sweep
// takes up to 7 s for that, so the sequencer releases them itself. A release is idempotent.

const (
	// releaseCheckInterval bounds the CPU time of the search for overdue transactions.
	releaseCheckInterval = 100 * time.Millisecond
	// releaseRetryDelay separates two attempts for one transaction.
	releaseRetryDelay = 2 * time.Second
	// Up to maxReleaseTasks calls of Options.ReleaseCommitted run at once, each for up to maxReleaseBatchSize transactions.
	maxReleaseTasks     = 4
	maxReleaseBatchSize = 512
	// A transaction with more than maxReleasedChanges changes is probably just slow, and a second release would slow it further.
	maxReleasedChanges = 64
)

// releaser holds the state of Sequencer.releaseOverdue.
type releaser struct {
	checkedAt time.Time
	// attemptedAt holds the transactions that were passed to a task within releaseRetryDelay.
	attemptedAt map[kv.RequestID]time.Time
	// semaphore has an element for each running task.
	semaphore chan struct{}
}

// releaseOverdue starts tasks that release the overdue transactions among held.
func (s *Sequencer) releaseOverdue(held []journal.Event) {
	r, now := &s.releaser, s.options.Now()
	if s.options.ReleaseCommitted == nil || len(held) == 0 || now.Sub(r.checkedAt).Abs() < releaseCheckInterval {
		return
	}
	r.checkedAt = now
	maps.DeleteFunc(r.attemptedAt, func(_ kv.RequestID, at time.Time) bool { return now.Sub(at).Abs() >= releaseRetryDelay })
	commits := s.orderer.ListOverdueCommits(held, s.log.Catalog.GetState().ShardCount)
	for len(commits) > 0 && len(r.semaphore) < cap(r.semaphore) {
		var ids []kv.RequestID
		for ; len(commits) > 0 && len(ids) < maxReleaseBatchSize; commits = commits[1:] {
			id := commits[0].Transaction
			if _, isAttempted := r.attemptedAt[id]; !isAttempted && commits[0].ChangeCount <= maxReleasedChanges {
				ids, r.attemptedAt[id] = append(ids, id), now
			}
		}
		if len(ids) > 0 {
			r.semaphore <- struct{}{}
			s.options.StartTask(func(ctx context.Context) {
				defer func() { <-r.semaphore }()
				_ = s.options.ReleaseCommitted(ctx, ids) // A later attempt or a sweep releases the rest.
			})
		}
	}
}
