package transaction

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxCleanupDelay bounds the wait for the write in flight. Between distant sites, that wait would delay the serials.
const maxCleanupDelay = 100 * time.Millisecond

// cleanupQueue joins the background writes of concurrent transactions. It has one write in flight to each shard,
// and the next one carries whatever has accumulated meanwhile. An idle process therefore delays no release, and a
// busy one saves nearly half of the writes of a transaction.
type cleanupQueue struct {
	// mutex guards next, which has an entry for each target with a write in flight. It is nil if nothing waits.
	mutex sync.Mutex
	next  map[cleanupTarget]*joinedWrite
}

type cleanupTarget struct {
	shard          kv.ShardID
	catalogVersion kv.CatalogVersion
}

// joinedWrite is the items of several idempotent batches. err is set before done is closed.
type joinedWrite struct {
	items        []kv.Item
	needsArbiter bool
	done         chan struct{}
	err          error
}

// writeJoined is writeBatches through the cleanupQueue, and returns no results.
func (c *Manager) writeJoined(ctx context.Context, writes ...kv.Write) ([][]kv.ItemResult, error) {
	var joined []*joinedWrite
	var direct []kv.Write
	for _, write := range writes {
		if next := c.enqueueCleanup(&write); next != nil {
			joined = append(joined, next)
		} else {
			direct = append(direct, write)
		}
	}
	_, err := c.writeBatches(ctx, direct...)
	for _, next := range joined {
		<-next.done // The write has a timeout of its own.
		err = cmp.Or(err, next.err)
	}
	return nil, err
}

// enqueueCleanup returns nil if the next write to the shard has no room for the items.
func (c *Manager) enqueueCleanup(write *kv.Write) *joinedWrite {
	queue, target := &c.cleanupQueue, cleanupTarget{write.Shard, write.CatalogVersion}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	next, isWriting := queue.next[target]
	if next == nil {
		next = &joinedWrite{done: make(chan struct{})}
	}
	if len(next.items)+len(write.Items) > maxParticipantKeys {
		return nil
	}
	next.needsArbiter = next.needsArbiter || !write.SkipsArbiter
	if next.items, queue.next[target] = append(next.items, write.Items...), next; !isWriting {
		go c.drainCleanups(target)
	}
	return next
}

func (c *Manager) drainCleanups(target cleanupTarget) {
	for next := c.cleanupQueue.takeNext(target); next != nil; next = c.cleanupQueue.takeNext(target) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
			defer cancel()
			write := c.makeBatch(target.catalogVersion, next.items)
			write.SkipsArbiter = !next.needsArbiter
			_, next.err = c.writeBatches(ctx, write)
			close(next.done)
		}()
		select {
		case <-next.done:
		case <-time.After(maxCleanupDelay):
		}
	}
}

func (q *cleanupQueue) takeNext(target cleanupTarget) *joinedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := q.next[target]
	if q.next[target] = nil; next == nil {
		delete(q.next, target)
	}
	return next
}
