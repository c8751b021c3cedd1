package transaction

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// keyQueue lets the writers of each key go one at a time, in the order of their arrival.
type keyQueue struct {
	// mutex guards lastClaims and the fields of every keyClaim.
	mutex sync.Mutex
	// lastClaims holds the last claim in the queue of each key.
	lastClaims   map[kv.Key]*keyClaim
	lastSequence uint64
}

// keyClaim is the position of one writer in the queues of its keys.
type keyClaim struct {
	keys []kv.Key
	// released is closed when isReleased is set. It is nil while the claim has no successor.
	released   chan struct{}
	isReleased bool
	// grantedAt is the time of the grant or the last renewal, and zero while the writer waits.
	grantedAt time.Time
	// sequence orders the claims that have queued, and successors lists those that wait for this one.
	sequence   uint64
	successors []*keyClaim
	// joinedUpdate is nil if the writer has not queued.
	joinedUpdate *joinedUpdate
}

// tryClaim adds keys to claim, which may be nil, unless another writer holds or waits for one of them.
func (q *keyQueue) tryClaim(claim *keyClaim, keys []kv.Key) (_ *keyClaim, isClaimed bool) {
	if len(keys) == 0 {
		return claim, true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isHeld := map[kv.Key]bool{}
	if claim != nil {
		for _, key := range claim.keys {
			isHeld[key] = true
		}
	}
	for _, key := range keys {
		if !isHeld[key] && q.lastClaims[key] != nil {
			return claim, false
		}
	}
	if claim == nil {
		claim = &keyClaim{grantedAt: time.Now()}
	}
	for _, key := range keys {
		if !isHeld[key] && !claim.isReleased {
			q.lastClaims[key], claim.keys = claim, append(claim.keys, key)
		}
	}
	return claim, true
}

// waitForKeys returns claim, whose keys are distinct, once it is granted. It returns nil if too little of the deadline of ctx would remain.
func (q *keyQueue) waitForKeys(ctx context.Context, claim *keyClaim, meanRound time.Duration) *keyClaim {
	predecessors := q.enqueue(claim)
	ctx, cancel := newQueueContext(ctx, meanRound)
	defer cancel()
	for _, predecessor := range predecessors {
		select {
		case <-predecessor:
		case <-ctx.Done():
			// The successors know only this writer. Under overload, each would otherwise start beside the one that is running.
			go func() {
				for _, predecessor := range predecessors {
					<-predecessor
				}
				q.release(claim)
			}()
			return nil
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	claim.grantedAt = time.Now()
	q.scheduleExpiry(claim)
	return claim
}

// enqueue returns the channels of the claims that precede claim on some key.
func (q *keyQueue) enqueue(claim *keyClaim) (predecessors []chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastSequence++
	claim.sequence = q.lastSequence
	for _, key := range claim.keys {
		if predecessor := q.lastClaims[key]; predecessor != nil {
			if predecessor.released == nil {
				predecessor.released = make(chan struct{})
				q.scheduleExpiry(predecessor)
			}
			predecessors, predecessor.successors = append(predecessors, predecessor.released), append(predecessor.successors, claim)
		}
		q.lastClaims[key] = claim
	}
	return predecessors
}

// scheduleExpiry limits a claim that is granted and has a successor. A writer that waits for an unavailable shard must
// not delay those that could abort it. The caller holds the mutex.
func (q *keyQueue) scheduleExpiry(claim *keyClaim) {
	if claim.released == nil || claim.grantedAt.IsZero() {
		return
	}
	grantedAt := claim.grantedAt
	time.AfterFunc(AbandonTimeout-time.Since(grantedAt), func() {
		q.mutex.Lock()
		isRenewed := !claim.isReleased && claim.grantedAt.After(grantedAt)
		if isRenewed {
			q.scheduleExpiry(claim)
		}
		q.mutex.Unlock()
		if !isRenewed {
			q.release(claim)
		}
	})
}

// renew postpones the expiry of claim, unless that is nil. Its writer has completed a round of writes or reads.
func (q *keyQueue) renew(claim *keyClaim) {
	if claim == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	claim.grantedAt = time.Now()
}

// release lets the successors of claim go on. It is idempotent.
func (q *keyQueue) release(claim *keyClaim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if claim.isReleased {
		return
	}
	claim.isReleased = true
	for _, key := range claim.keys {
		if q.lastClaims[key] == claim {
			delete(q.lastClaims, key)
		}
	}
	if claim.released != nil {
		close(claim.released)
	}
}
