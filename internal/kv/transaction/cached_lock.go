package transaction

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
)

// Many updates change one key on the same condition, such as registrations that require one host. A cached lock lets them
// take one round instead of two. It is a transaction that holds the shared locks of the prerequisites and never
// commits. While its status record is pending, the prerequisites still hold. An update of a key in the shard of that
// record is therefore one write, which the leader cancels unless the record is pending.
//
// A cached lock is the youngest of all transactions, so a writer of a prerequisite aborts it without waiting. Its duration
// affects no safety property.

const (
	// cachedLockReuseInterval is the longest gap between two updates that lets the second acquire a cached lock. At a lower rate,
	// few others would use it. journal/unused-mechanisms.md has the gain, and the loss near this rate.
	cachedLockReuseInterval = 100 * time.Millisecond
	// cachedLockDuration is well below AbandonTimeout, so that the sweeps do not meet cached locks.
	cachedLockDuration = 400 * time.Millisecond
	// cachedLockStartedAt is Owner.startedAt of every cached lock.
	cachedLockStartedAt = math.MaxInt64
)

// errNoCachedLock means that a write had no effect, and has to be a transaction.
var errNoCachedLock = errors.New("no cached lock covers the prerequisites")

func (o *Owner) isCachedLock() bool { return o.startedAt == cachedLockStartedAt }

// cachedLock is immutable.
type cachedLock struct {
	owner Owner
	// subject is the result of ChangeSet.encodeCachedLockSubject.
	subject string
	// results has the result of each prerequisite, at its index in the ChangeSet.
	results []kv.ItemResult
}

// cachedLockTable remembers the recent prerequisites of one process. A collision replaces an entry.
type cachedLockTable struct {
	mutex   sync.Mutex
	entries [1024]cachedLockEntry
}

type cachedLockEntry struct {
	hash   uint64
	usedAt time.Time
	// Until expiresAt, cached lock is nil only while it is being acquired, or after that has failed.
	expiresAt  time.Time
	cachedLock *cachedLock
}

// find returns the cached lock of subject, or else whether the caller is to acquire one.
func (t *cachedLockTable) find(subject string, now time.Time) (found *cachedLock, mustAcquire bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := xxhash.Sum64String(subject)
	entry := &t.entries[hash%uint64(len(t.entries))]
	if entry.hash != hash {
		*entry = cachedLockEntry{hash: hash}
	}
	isValid := now.Before(entry.expiresAt)
	if mustAcquire = !isValid && now.Sub(entry.usedAt) < cachedLockReuseInterval; mustAcquire {
		entry.expiresAt, entry.cachedLock = now.Add(cachedLockDuration), nil
	}
	if entry.usedAt = now; isValid && entry.cachedLock != nil && entry.cachedLock.subject == subject {
		return entry.cachedLock, false
	}
	return nil, mustAcquire
}

// replace stores next as the cached lock of subject, if that is previous.
func (t *cachedLockTable) replace(subject string, previous, next *cachedLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := xxhash.Sum64String(subject)
	if entry := &t.entries[hash%uint64(len(t.entries))]; entry.hash == hash && entry.cachedLock == previous {
		entry.cachedLock = next
	}
}

// mayUseCachedLock reports whether the ChangeSet changes one key, on conditions that need no version after a release.
func (c *ChangeSet) mayUseCachedLock() bool {
	for index, mutation := range c.Mutations {
		if c.IsExclusive[index] != (index == c.HomeIndex) || index != c.HomeIndex && mutation[0] != OperationApply {
			return false
		}
	}
	return !c.NeedsResolution && c.getCost() <= maxSmallCost
}

// encodeCachedLockSubject returns what the updates that share a cached lock have in common: the prerequisites and the home shard.
func (c *ChangeSet) encodeCachedLockSubject(shardCount int) string {
	subject := make([]byte, 0, 128)
	for index, key := range c.Keys {
		if index == c.HomeIndex {
			subject = binary.AppendUvarint(append(subject, 0), uint64(key.Shard(shardCount)))
		} else {
			subject = append(append(binary.AppendUvarint(subject, uint64(len(c.Mutations[index]))), key[:]...), c.Mutations[index]...)
		}
	}
	return string(subject)
}

// writeUnderCachedLock is WriteChanges in one round, or in two if it acquires the cached lock. It may return errNoCachedLock.
func (e *Execution) writeUnderCachedLock(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	subject := changes.encodeCachedLockSubject(e.topology.GetShardCount())
	held, mustAcquire := e.cachedLocks.find(subject, e.now())
	if mustAcquire {
		held = e.acquireCachedLock(ctx, changes, subject)
	}
	if held == nil {
		return nil, errNoCachedLock
	}
	write := e.makeBatch(changes.CatalogVersion, []kv.Item{
		{Key: held.owner.statusKey, Value: encodeOwned(operationDecide, &held.owner, byte(phasePending), nil)},
		{Key: changes.Keys[changes.HomeIndex], Value: changes.encodeMutation(changes.HomeIndex)},
	})
	write.IdempotencyKey, write.Class = changes.IdempotencyKey, changes.Class
	result := e.writeThroughWindow(ctx, write)
	if err := cmp.Or(result.Err, checkRepeated(result)); err != nil {
		return nil, err
	}
	if result.Outcome == kv.Canceled {
		e.cachedLocks.replace(subject, held, nil)
	}
	if result.Outcome != kv.Applied || parseBlockers(result.Items[1].Output) != nil || isBlockedByIntent(result.Items[1].Output) {
		return nil, errNoCachedLock
	}
	e.Counters.CachedLockWrites.Add(1)
	results := slices.Clone(held.results)
	results[changes.HomeIndex] = result.Items[1]
	return listVersions(results), changes.FindFailure(results)
}

// acquireCachedLock returns nil unless one round gets every lock, and every prerequisite holds.
func (e *Execution) acquireCachedLock(ctx context.Context, changes *ChangeSet, subject string) (acquired *cachedLock) {
	a := e.newAttempt(changes, cachedLockStartedAt)
	a.parts[0].unlocked = slices.DeleteFunc(slices.Clone(a.parts[0].unlocked), func(index int) bool { return index == changes.HomeIndex })
	// The abort must be acknowledged before any release, because writes under the cached lock may still be in flight.
	a.phase = phasePending
	e.cleanups = append(e.cleanups, func(ctx context.Context) error {
		if acquired != nil {
			_ = e.store.Sleep(ctx, cachedLockDuration) // If ctx ends, so does finish.
		}
		return a.finishAndFreeSlot(ctx)
	})
	_, err := a.writeLocks(ctx, a.parts)
	if err != nil || slices.ContainsFunc(a.parts, hasUnlocked) || changes.FindFailure(a.results) != nil {
		return nil
	}
	acquired = &cachedLock{owner: a.owner, subject: subject, results: a.results}
	e.cachedLocks.replace(subject, nil, acquired)
	return acquired
}
