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

// Many updates change one key on the same condition, such as registrations that require one host. A lease lets them
// take one round instead of two. It is a transaction that holds the shared locks of the prerequisites and never
// commits. While its status record is pending, the prerequisites still hold. An update of a key in the shard of that
// record is therefore one write, which the leader cancels unless the record is pending.
//
// A lease is the youngest of all transactions, so a writer of a prerequisite aborts it without waiting. Its duration
// affects no safety property.

const (
	// leaseReuseInterval is the longest gap between two updates that lets the second acquire a lease. At a lower rate,
	// few others would use it.
	leaseReuseInterval = 100 * time.Millisecond
	// leaseDuration is well below AbandonTimeout, so that the sweeps do not meet leases.
	leaseDuration = 400 * time.Millisecond
	// leaseStartedAt is Owner.startedAt of every lease.
	leaseStartedAt = math.MaxInt64
)

// errNoLease means that a write had no effect, and has to be a transaction.
var errNoLease = errors.New("no lease covers the prerequisites")

func (o *Owner) isLease() bool { return o.startedAt == leaseStartedAt }

// lease is immutable.
type lease struct {
	owner Owner
	// subject is the result of ChangeSet.encodeLeaseSubject.
	subject string
	// results has the result of each prerequisite, at its index in the ChangeSet.
	results []kv.ItemResult
}

// leaseTable remembers the recent prerequisites of one process. A collision replaces an entry.
type leaseTable struct {
	mutex   sync.Mutex
	entries [1024]leaseEntry
}

type leaseEntry struct {
	hash   uint64
	usedAt time.Time
	// Until expiresAt, lease is nil only while it is being acquired, or after that has failed.
	expiresAt time.Time
	lease     *lease
}

// find returns the lease of subject, or else whether the caller is to acquire one.
func (t *leaseTable) find(subject string, now time.Time) (found *lease, mustAcquire bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := xxhash.Sum64String(subject)
	entry := &t.entries[hash%uint64(len(t.entries))]
	if entry.hash != hash {
		*entry = leaseEntry{hash: hash}
	}
	isValid := now.Before(entry.expiresAt)
	if mustAcquire = !isValid && now.Sub(entry.usedAt) < leaseReuseInterval; mustAcquire {
		entry.expiresAt, entry.lease = now.Add(leaseDuration), nil
	}
	if entry.usedAt = now; isValid && entry.lease != nil && entry.lease.subject == subject {
		return entry.lease, false
	}
	return nil, mustAcquire
}

// replace stores next as the lease of subject, if that is previous.
func (t *leaseTable) replace(subject string, previous, next *lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := xxhash.Sum64String(subject)
	if entry := &t.entries[hash%uint64(len(t.entries))]; entry.hash == hash && entry.lease == previous {
		entry.lease = next
	}
}

// isLeasable reports whether the ChangeSet changes one key, on conditions that need no version after a release.
func (c *ChangeSet) isLeasable() bool {
	for index, mutation := range c.Mutations {
		if c.IsExclusive[index] != (index == c.HomeIndex) || index != c.HomeIndex && mutation[0] != OperationApply {
			return false
		}
	}
	return !c.NeedsResolution && c.getCost() <= maxSmallCost
}

// encodeLeaseSubject returns what the updates that share a lease have in common: the prerequisites and the home shard.
func (c *ChangeSet) encodeLeaseSubject(shardCount int) string {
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

// writeUnderLease is WriteChanges in one round, or in two if it acquires the lease. It may return errNoLease.
func (e *Execution) writeUnderLease(ctx context.Context, changes *ChangeSet) ([]kv.Index, error) {
	subject := changes.encodeLeaseSubject(e.topology.GetShardCount())
	held, mustAcquire := e.leases.find(subject, e.now())
	if mustAcquire {
		held = e.acquireLease(ctx, changes, subject)
	}
	if held == nil {
		return nil, errNoLease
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
		e.leases.replace(subject, held, nil)
	}
	if result.Outcome != kv.Applied || parseBlockers(result.Items[1].Output) != nil || isBlockedByIntent(result.Items[1].Output) {
		return nil, errNoLease
	}
	e.Counters.LeasedWrites.Add(1)
	results := slices.Clone(held.results)
	results[changes.HomeIndex] = result.Items[1]
	return listVersions(results), changes.FindFailure(results)
}

// acquireLease returns nil unless one round gets every lock, and every prerequisite holds.
func (e *Execution) acquireLease(ctx context.Context, changes *ChangeSet, subject string) (acquired *lease) {
	a := e.newAttempt(changes, leaseStartedAt)
	a.parts[0].unlocked = slices.DeleteFunc(slices.Clone(a.parts[0].unlocked), func(index int) bool { return index == changes.HomeIndex })
	// The abort must be acknowledged before any release, because writes under the lease may still be in flight.
	a.phase = phasePending
	e.cleanups = append(e.cleanups, func(ctx context.Context) error {
		if acquired != nil {
			_ = e.store.Sleep(ctx, leaseDuration) // If ctx ends, so does finish.
		}
		return a.finishAndFreeSlot(ctx)
	})
	_, err := a.writeLocks(ctx, a.parts)
	if err != nil || slices.ContainsFunc(a.parts, hasUnlocked) || changes.FindFailure(a.results) != nil {
		return nil
	}
	acquired = &lease{owner: a.owner, subject: subject, results: a.results}
	e.leases.replace(subject, nil, acquired)
	return acquired
}
