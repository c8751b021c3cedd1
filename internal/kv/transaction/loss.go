package transaction

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A shard that an operator has recovered may have lost the status record of a commit. A missing record then does not prove
// an abort, so the transaction's locks in the intact shards stay, and their values are unknown, while its zone is damaged.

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

// ReadSurvivingValue resolves value, an intent that a scan has found at key in a damaged zone. If the decision is lost, it
// returns the new value, because the update may have been acknowledged.
func ReadSurvivingValue(ctx context.Context, store kv.Store, key kv.Key, value []byte) ([]byte, error) {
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
			return held.newValue, nil
		}
		// A front end whose update the damaged shard has refused is about to release its other locks.
		if err := store.Sleep(ctx, maxPollDelay); err != nil {
			return nil, err
		}
	}
}
