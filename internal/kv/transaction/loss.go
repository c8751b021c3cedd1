package transaction

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A shard that an operator has recovered may have lost the status record of a commit. A missing record then does not prove
// an abort, so the transaction's locks in the intact shards stay, and their values are unknown, while its zone is damaged.
//
// The repair must then choose a value. A front end therefore prepares the other participants in the round of a commit, and responds only after both.
// An unprepared participant proves that the update was never acknowledged, and prepared ones that all its prerequisites held.

// makePreparations returns the writes that accompany a commit.
func (a *attempt) makePreparations() (writes []kv.Write) {
	for _, current := range a.parts {
		if current.phase == phaseUnprepared {
			write := a.makeBatch(kv.AnyCatalog, []kv.Item{{Key: current.key, Value: encodeOwned(operationDecide, &a.owner, byte(phasePending), nil)}})
			write.SkipsArbiter = true
			writes = append(writes, write)
		}
	}
	return writes
}

// checkPreparations accepts a canceled write, since the participant's locks are then released.
func checkPreparations(results []kv.WriteResult) error {
	for _, result := range results {
		if result.Err != nil {
			//nolint:errorlint // The commit is applied, which a kv.ErrOverloaded would deny.
			return fmt.Errorf("prepare a participant of a transaction (%v): %w", result.Err, kv.ErrUnknownOutcome)
		}
	}
	return nil
}

// getZoneKey returns a key of zone in the shard of recordKey. It never has a value.
func getZoneKey(recordKey kv.Key, zone kv.ZoneID) kv.Key {
	binary.BigEndian.PutUint32(recordKey[:], uint32(zone))
	return recordKey
}

// checkStatusIntact returns kv.ErrMayBeLost if a recovery may have lost the status record of owner, a transaction of zone.
// Otherwise it returns the catalog version of its read.
func checkStatusIntact(ctx context.Context, store kv.Store, owner *Owner, zone kv.ZoneID) (kv.CatalogVersion, error) {
	results, err := store.Read(ctx, getZoneKey(owner.statusKey, zone))
	if err != nil {
		return 0, fmt.Errorf("read the shard of the missing status record %s: %w", owner.statusKey, err)
	}
	return results[0].CatalogVersion, nil
}

// IsPendingStatus reports whether value, of a key of kv.TransactionZone, is a status record without a decision. A recovery
// must delete such a record, because the lost disks may have held its commit.
func IsPendingStatus(key kv.Key, value []byte) bool {
	record, err := viewParticipant(value)
	return err == nil && record.getOwner().statusKey == key && record.getPhase() == phasePending
}

// GetParticipantZone returns the zone of the transaction, if value is one of its participant records.
func GetParticipantZone(value []byte) (zone kv.ZoneID, isParticipant bool) {
	record, err := viewParticipant(value)
	if err != nil {
		return 0, false
	}
	return record.getZone(), true
}

// LossResolver resolves the intents that a scan of a damaged zone finds. It is safe for concurrent use.
type LossResolver struct {
	Store   kv.Store
	Scanner kv.Scanner
	// Pin is held by each of IntactShards. A damaged shard may have lost a preparation.
	Pin          kv.PinID
	IntactShards []kv.ShardID

	mutex sync.Mutex
	// unprepared is nil until a scan has succeeded.
	unprepared map[Owner]bool
}

// isUnprepared reports whether any intact shard has an unprepared participant of owner, so that all its locks get the same result.
func (r *LossResolver) isUnprepared(ctx context.Context, owner Owner) (bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unprepared != nil {
		return r.unprepared[owner], nil
	}
	unprepared := map[Owner]bool{}
	for _, shard := range r.IntactShards {
		err := r.Scanner.ScanPinned(ctx, shard, r.Pin, kv.TransactionZone, func(items []kv.Item) error {
			for _, item := range items {
				if record, err := viewParticipant(item.Value); err == nil && record.getPhase() == phaseUnprepared {
					unprepared[record.getOwner()] = true
				}
			}
			return nil
		})
		if err != nil {
			return false, fmt.Errorf("read the participant records of shard %d: %w", shard, err)
		}
	}
	r.unprepared = unprepared
	return unprepared[owner], nil
}

// ReadSurvivingValue resolves value, an intent at key. If the decision is lost, it returns the new value unless the
// transaction is unprepared, because the update may have been acknowledged.
func (r *LossResolver) ReadSurvivingValue(ctx context.Context, key kv.Key, value []byte) ([]byte, error) {
	store := r.Store
	if isLegacyIntent(value) {
		return readSurvivingIntent(ctx, store, key, value)
	}
	held, err := parseLock(value, 0)
	if err != nil || !held.hasChange() {
		return held.oldValue, err
	}
	// The key itself may be in a damaged shard.
	phases, _, err := readPhases(ctx, store, held.owners)
	if current := phases[held.owners[0]]; err != nil || current != phaseDeleted {
		value, _ = held.getVisible(current == phaseCommitted)
		return value, err
	}
	for {
		results, err := Read(ctx, store, key)
		switch {
		case err == nil:
			return results[0].Value, nil
		case !errors.Is(err, kv.ErrMayBeLost):
			return nil, err
		case held.owners[0].isAbandoned(time.Now()):
			isUnprepared, err := r.isUnprepared(ctx, held.owners[0])
			value, _ = held.getVisible(!isUnprepared)
			return value, err
		}
		// A front end whose update the damaged shard has refused is about to release its other locks.
		if err := store.Sleep(ctx, maxPollDelay); err != nil {
			return nil, err
		}
	}
}
