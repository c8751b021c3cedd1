package transaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Transactions on the same keys run one at a time, and each takes several disk syncs. After each wait for another writer, an
// execution therefore takes over the requests that queue behind it in its process, which are its joined updates. Its caller reads
// the keys, evaluates all the requests, and commits them as one joint transaction, as writes share a group commit.

const (
	// MaxJointUpdates bounds the requests of a joint transaction.
	MaxJointUpdates = 64
	// maxJointKeys is the number of claimed keys from which a joint transaction takes no further joined update.
	maxJointKeys = 64
	// maxVisitedClaims bounds the time for which a search for joined updates holds the mutex of the keyQueue.
	maxVisitedClaims = 1024
)

// ErrJoined means that another execution has stored the result of the request in Joinable.Request.
var ErrJoined = errors.New("the update was part of a joint transaction")

// Joinable describes a request that may share a transaction. The zero value stands for one that may not.
type Joinable struct {
	// HomeKey is the key at ChangeSet.HomeIndex. One decision stores all receipts, so the requests must have the same home shard.
	HomeKey kv.Key
	Request any
}

// joinedUpdate is a Joinable whose execution waits for keys. The mutex of the keyQueue guards it.
type joinedUpdate struct {
	Joinable
	stopWaiting context.CancelFunc
	// returned is closed when the execution that has taken the joined update returns it. It is nil while the joined update is not taken.
	returned  chan struct{}
	hasResult bool
	// isWithdrawn says that the wait has ended.
	isWithdrawn bool
}

// listSuccessors returns the claims that wait for claim directly or indirectly, in the order of their arrival. The caller holds the mutex.
func listSuccessors(claim *keyClaim) []*keyClaim {
	visited, isVisited := []*keyClaim{claim}, map[*keyClaim]bool{}
	for index := 0; index < len(visited) && len(visited) < maxVisitedClaims; index++ {
		for _, successor := range visited[index].successors {
			if !isVisited[successor] {
				visited, isVisited[successor] = append(visited, successor), true
			}
		}
	}
	slices.SortFunc(visited[1:], func(a, b *keyClaim) int { return cmp.Compare(a.sequence, b.sequence) })
	return visited[1:]
}

// takeJoinedUpdates adds to e.joinedUpdates.
func (e *Execution) takeJoinedUpdates() {
	if e.Joinable.Request == nil || e.claim == nil {
		return
	}
	shardCount, home, keys := e.topology.GetShardCount(), e.Joinable.HomeKey, map[kv.Key]bool{}
	e.admission.keys.mutex.Lock()
	defer e.admission.keys.mutex.Unlock()
	for _, claim := range listSuccessors(e.claim) {
		switch next := claim.joinedUpdate; {
		case len(e.joinedUpdates) == MaxJointUpdates-1 || len(keys) >= maxJointKeys:
			return
		case slices.Contains(e.joinedUpdates, next):
		case next == nil || next.returned != nil || next.isWithdrawn ||
			next.HomeKey.Zone() != home.Zone() || next.HomeKey.Shard(shardCount) != home.Shard(shardCount):
			continue
		default:
			next.returned, e.joinedUpdates = make(chan struct{}), append(e.joinedUpdates, next)
		}
		for _, key := range claim.keys {
			keys[key] = true
		}
	}
}

// ListJoined returns Joinable.Request of each joined update. The caller owns them until ReturnJoined.
func (e *Execution) ListJoined() (requests []any) {
	for _, taken := range e.joinedUpdates {
		requests = append(requests, taken.Request)
	}
	return requests
}

// ReturnJoined ends the wait of each joined update for which hasResult holds with ErrJoined. The others keep their positions in the queue.
func (e *Execution) ReturnJoined(hasResult func(request any) bool) {
	if len(e.joinedUpdates) == 0 {
		return
	}
	e.admission.keys.mutex.Lock()
	defer e.admission.keys.mutex.Unlock()
	for _, taken := range e.joinedUpdates {
		if taken.hasResult = hasResult(taken.Request); taken.hasResult {
			taken.isWithdrawn = true
			taken.stopWaiting()
		}
		close(taken.returned)
		taken.returned = nil
	}
	e.joinedUpdates = nil
}

// withdraw returns once no other execution owns the request of self, or can take it.
func (q *keyQueue) withdraw(ctx context.Context, self *joinedUpdate) error {
	q.mutex.Lock()
	returned := self.returned
	self.isWithdrawn = true
	q.mutex.Unlock()
	if returned != nil {
		select {
		case <-returned:
		case <-ctx.Done():
			return fmt.Errorf("wait for a joint transaction: %w: %w", kv.ErrUnknownOutcome, ctx.Err())
		}
	}
	if self.hasResult {
		return ErrJoined
	}
	return nil
}

// makeReceiptChecks returns a write that looks for the receipt of each of JoinedIdempotencyKeys that is not zero, and the index of each.
// The decision would find such a receipt too, but could not say whose it is.
func (a *attempt) makeReceiptChecks() (writes []kv.Write, indexes []int) {
	for index, idempotencyKey := range a.changes.JoinedIdempotencyKeys {
		if idempotencyKey.IsCheck = true; idempotencyKey.Expiry != 0 {
			shard := a.owner.statusKey.Shard(a.topology.GetShardCount())
			writes = append(writes, kv.Write{Kind: kv.WriteBatch, Shard: shard, CatalogVersion: kv.AnyCatalog, IdempotencyKey: idempotencyKey})
			indexes = append(indexes, index)
		}
	}
	return writes, indexes
}
