package transaction

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// IsIntent reports whether a stored value is locked by a transaction. Read resolves it.
func IsIntent(value []byte) bool { return isLock(value) || isLegacyIntent(value) }

// GetOldValue returns what a stored value held before the transaction that has locked it, if any.
func GetOldValue(value []byte) ([]byte, error) {
	if isLegacyIntent(value) {
		held, err := parseIntent(value)
		return held.oldValue, err
	}
	held, err := parseLock(value, 0)
	return held.oldValue, err
}

// ReadJournaledValue returns what the journals take a stored value for. The change in a lock is journaled at its
// release, so it does not count yet.
func ReadJournaledValue(ctx context.Context, store kv.Store, key kv.Key, value []byte) ([]byte, error) {
	if isLegacyIntent(value) {
		return readJournaledIntent(ctx, store, key, value)
	}
	return GetOldValue(value)
}

// RemoveIdleLock replaces a lock whose transactions do not change the value by that value, which needs
// no further read. It leaves any other result as it is.
func RemoveIdleLock(result *kv.ReadResult) {
	if !isLock(result.Value) {
		return
	}
	if held, err := parseLock(result.Value, result.Version); err == nil && !held.hasChange() {
		result.Value, result.Version = held.getVisible(false)
	}
}

// Read performs a linearizable read of each key. It resolves locks without writing and without
// waiting for their transactions. Each CatalogVersion is at least that of every read behind the result.
func Read(ctx context.Context, store kv.Store, keys ...kv.Key) ([]kv.ReadResult, error) {
	return readResolved(ctx, store, keys, nil, nil)
}

// ReadForUpdate is Read for a writer that will make its changes conditional on the values. It waits for up to two mean rounds while
// a change of one is pending, because the old value would cost it a round of locks and one of releases.
func (e *Execution) ReadForUpdate(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	return readResolved(ctx, e.store, keys, nil, &updateRead{e, e.now()})
}

// ReleaseReservations returns value, which was read at key, as the next lock of the execution will find it.
// releaseReservation is that of the Evaluator.
func (e *Execution) ReleaseReservations(key kv.Key, value []byte, releaseReservation func([]byte, *Owner, bool) []byte) []byte {
	for _, decided := range e.releases[key] {
		value = releaseReservation(value, &decided.owner, decided.isCommitted)
	}
	return value
}

// updateRead is one call of ReadForUpdate. The methods of nil serve Read.
type updateRead struct {
	*Execution
	startedAt time.Time
}

// findRelease returns the outcome of owner if the execution knows it.
func (r *updateRead) findRelease(key kv.Key, owner *Owner) (_ release, isFound bool) {
	if r != nil {
		for _, decided := range r.releases[key] {
			if decided.owner == *owner {
				return decided, true
			}
		}
	}
	return release{}, false
}

// waitForDecision reports whether a pending status is to be read again.
func (r *updateRead) waitForDecision(ctx context.Context) bool {
	if r == nil || r.previous != nil {
		return false // The owner may be waiting for the locks of the previous attempt.
	}
	meanRound := time.Duration(r.meanRound.Load())
	return r.now().Sub(r.startedAt).Abs() < 2*meanRound && r.store.Sleep(ctx, min(max(meanRound/4, minPollDelay), maxPollDelay)) == nil
}

// readResolved takes, for each key, an owner whose lock is known to be uncommitted, if any.
func readResolved(ctx context.Context, store kv.Store, keys []kv.Key, missingOwners []Owner, update *updateRead) ([]kv.ReadResult, error) {
	results, err := store.Read(ctx, keys...)
	if err != nil {
		return nil, err
	}
	var indexes []int
	var owners []Owner
	var locks []lock
	for index := range results {
		result := &results[index]
		held, err := parseLock(result.Value, result.Version)
		switch {
		case err != nil:
			return nil, fmt.Errorf("key %s: %w", keys[index], err)
		case isLegacyIntent(result.Value):
			if *result, err = readIntent(ctx, store, keys[index], *result); err != nil {
				return nil, err
			}
		// A lock that is still there was not committed when its status record was missing, because the
		// record of a commit is deleted only after every release.
		case held.hasChange() && missingOwners != nil && missingOwners[index] == held.owners[0]:
			catalogVersion, err := checkStatusIntact(ctx, store, &held.owners[0], keys[index].Zone())
			if err != nil {
				return nil, err
			}
			result.Value, result.Version = held.getVisible(false)
			result.CatalogVersion = max(result.CatalogVersion, catalogVersion)
		case !held.hasChange():
			result.Value, result.Version = held.getVisible(false)
		default:
			if decided, isFound := update.findRelease(keys[index], &held.owners[0]); isFound {
				result.Value, result.Version = held.getVisible(decided.isCommitted)
				continue
			}
			indexes, owners, locks = append(indexes, index), append(owners, held.owners[0]), append(locks, held)
		}
	}
	if len(indexes) == 0 {
		return results, nil
	}
	phases, catalogVersion, err := readPhases(ctx, store, owners)
	for err == nil && slices.ContainsFunc(owners, func(owner Owner) bool { return phases[owner] == phasePending }) && update.waitForDecision(ctx) {
		phases, catalogVersion, err = readPhases(ctx, store, owners)
	}
	if err != nil {
		return nil, err
	}
	var missingIndexes []int
	keysToRead, missingOwners := []kv.Key(nil), nil
	for position, index := range indexes {
		result, current := &results[index], phases[owners[position]]
		result.Value, result.Version = locks[position].getVisible(current == phaseCommitted)
		result.CatalogVersion = max(result.CatalogVersion, catalogVersion)
		if isCommitted := current != phaseAborted; update != nil && current != phasePending && current != phaseDeleted {
			update.addRelease(keys[index], release{owners[position], isCommitted})
		}
		if current == phaseDeleted {
			missingIndexes, keysToRead = append(missingIndexes, index), append(keysToRead, keys[index])
			missingOwners = append(missingOwners, owners[position])
		}
	}
	if len(missingIndexes) == 0 {
		return results, nil
	}
	reread, err := readResolved(ctx, store, keysToRead, missingOwners, update)
	for position, result := range reread {
		result.CatalogVersion = max(result.CatalogVersion, results[missingIndexes[position]].CatalogVersion)
		results[missingIndexes[position]] = result
	}
	return results, err
}

// Snapshot resolves the intents in the shards that catalog.Catalog.PinZone pinned. Its memory is
// proportional to the transactions that were in progress. The zero value is ready; it is not safe
// for concurrent use.
type Snapshot struct {
	intents   []intent
	committed map[kv.RequestID]bool
	locks     []lock
}

// Add takes a scanned item that is neither a stripe, a page nor a mirror. It copies what it keeps.
func (s *Snapshot) Add(item kv.Item) error {
	if len(item.Value) > 0 && (kv.ValueTag(item.Value[0]) == kv.TagChildCount || kv.ValueTag(item.Value[0]) == kv.TagUseCount) {
		return nil
	}
	if isLock(item.Value) {
		held, err := parseLock(bytes.Clone(item.Value), 0)
		if err != nil {
			return fmt.Errorf("key %s: %w", item.Key, err)
		}
		s.locks = append(s.locks, held)
		return nil
	}
	if isLegacyIntent(item.Value) {
		held, err := parseIntent(bytes.Clone(item.Value))
		if err != nil {
			return fmt.Errorf("key %s: %w", item.Key, err)
		}
		s.intents = append(s.intents, held)
		return nil
	}
	record, err := parseStatus(item.Key, item.Value)
	if err != nil {
		return fmt.Errorf("key %s: %w", item.Key, err)
	}
	if s.committed == nil {
		s.committed = map[kv.RequestID]bool{}
	}
	s.committed[record.id] = record.phase == phaseCommitted
	return nil
}

// ListStripes returns the stripes and owning leaves that the locked values stand for, once every shard is scanned. It reads
// the status records that it needs under the same pin.
func (s *Snapshot) ListStripes(ctx context.Context, scanner kv.Scanner, pin kv.PinID, shardCount int) (values [][]byte, err error) {
	for _, held := range s.intents {
		value, _ := held.getVisible(0, s.committed[held.transaction.id])
		values = append(values, value)
	}
	isScanned, isCommitted := map[kv.ShardID]bool{}, map[Owner]bool{}
	for _, held := range s.locks {
		if !held.hasChange() {
			values = append(values, held.oldValue)
			continue
		}
		if shard := held.owners[0].statusKey.Shard(shardCount); !isScanned[shard] {
			isScanned[shard] = true
			err := scanner.ScanPinned(ctx, shard, pin, kv.TransactionZone, func(items []kv.Item) error {
				for _, item := range items {
					if record, err := viewParticipant(item.Value); err == nil && record.getPhase() == phaseCommitted {
						isCommitted[record.getOwner()] = true
					}
				}
				return nil
			})
			if err != nil {
				return nil, fmt.Errorf("read the status records of shard %d: %w", shard, err)
			}
		}
		value, _ := held.getVisible(isCommitted[held.owners[0]])
		values = append(values, value)
	}
	return slices.DeleteFunc(values, func(value []byte) bool { return len(value) == 0 || !kv.ValueTag(value[0]).HoldsRecords() }), nil
}
