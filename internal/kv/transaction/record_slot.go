package transaction

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
)

// A deleted participant record leaves a tombstone until all five members have applied the deletion. A
// process therefore reuses the keys of its finished transactions, so that the tombstones of an outage are bounded by its
// concurrency. Every operation on a record names its owner, whose sequence differs between the users of one key.

// reusedSuffixMask is set in the suffix of every reused key, and of no key that precedes the conversion.
const reusedSuffixMask = 3 << 62

// minSequenceStep separates the sequences of two users of one key.
const minSequenceStep = 1024

// recordSlot yields the keys of one attempt's participant records.
type recordSlot struct {
	// suffix is that of the first record in each shard.
	suffix uint64
	// lastSequence is Owner.sequence of the last user.
	lastSequence uint64
}

// slotPool holds the slots that no transaction uses.
type slotPool struct {
	mutex sync.Mutex
	slots []recordSlot
}

// takeSlot returns the slot that was freed last, or a new one.
func (c *Manager) takeSlot() (slot recordSlot) {
	pool := &c.slotPool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.slots) - 1; last >= 0 {
		slot, pool.slots = pool.slots[last], pool.slots[:last]
		return slot
	}
	id := c.store.NewID()
	// Suffix 0 is the abort floor.
	slot.suffix = (binary.BigEndian.Uint64(id[:])>>3 + 1) | reusedSuffixMask
	return slot
}

// finishAndFreeSlot is the last use of an attempt. It keeps the slot out of the pool if a lock could still arrive.
func (a *attempt) finishAndFreeSlot(ctx context.Context) error {
	err := a.finish(ctx, a.transactionState)
	if err == nil && !a.hasUnknownLocks && a.slot.suffix != 0 {
		a.slotPool.mutex.Lock()
		defer a.slotPool.mutex.Unlock()
		a.slotPool.slots = append(a.slotPool.slots, recordSlot{suffix: a.slot.suffix, lastSequence: a.owner.sequence})
		a.slot = recordSlot{}
	}
	return err
}

// hasStatusKey is false for the Owner of a write outside a transaction.
func (o *Owner) hasStatusKey() bool { return o.statusKey != kv.Key{} }

// getJournalID returns the ID under which the journals record the attempt. It is the status key. In a reused one, the zone is replaced by
// a part of the sequence that repeats only after an hour.
func (o *Owner) getJournalID() kv.RequestID {
	id := kv.RequestID(o.statusKey)
	if binary.BigEndian.Uint64(id[8:])&reusedSuffixMask == reusedSuffixMask {
		binary.BigEndian.PutUint32(id[:], uint32(o.sequence/minSequenceStep))
	}
	return id
}

// ReadFinished reports, for each of some committed transactions, whether all its releases are acknowledged.
func ReadFinished(ctx context.Context, store kv.Store, ids []kv.RequestID) (isFinished []bool, _ error) {
	phases, err := readJournaledPhases(ctx, store, ids)
	for _, current := range phases {
		isFinished = append(isFinished, current == phaseDeleted)
	}
	return isFinished, err
}

// listStatusKeys takes results of Owner.getJournalID.
func listStatusKeys(ids []kv.RequestID) []kv.Key {
	keys := make([]kv.Key, len(ids))
	for index, id := range ids {
		keys[index] = kv.FirstKey(kv.TransactionZone)
		copy(keys[index][4:], id[4:])
	}
	return keys
}

// readJournaledPhases takes results of Owner.getJournalID.
func readJournaledPhases(ctx context.Context, store kv.Store, ids []kv.RequestID) (phases []phase, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	results, err := store.Read(ctx, listStatusKeys(ids)...)
	if err != nil {
		return nil, fmt.Errorf("read transaction status: %w", err)
	}
	for index, result := range results {
		current := phaseDeleted
		if view, err := viewParticipant(result.Value); err == nil && new(view.getOwner()).getJournalID() == ids[index] {
			current = view.getPhase()
		}
		phases = append(phases, current)
	}
	return phases, nil
}

// GetUnusedRecordKey returns a key in the shard of recordKey that no participant record has.
func GetUnusedRecordKey(recordKey kv.Key) kv.Key { return recordKey.WithSuffix(reusedSuffixMask) }
