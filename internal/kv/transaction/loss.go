package transaction

import (
	"context"
	"encoding/binary"
	"fmt"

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
