package changelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxDeletionCount bounds the deletions that are kept for one name.
const maxDeletionCount = 16

// LastState is what secondaries and the parent may know of a zone that is deleted or replaced.
type LastState struct {
	// ID is 0 if it is unknown. The next deletion replaces that by an upper bound.
	ID       kv.ZoneID
	SOA      zone.SOA
	IsSigned bool `cbor:",omitempty"`
	// IsSignedElsewhere says that the signatures came with the input. EntryKeys then has the data of its KSKs, unless the apex is lost.
	IsSignedElsewhere bool     `cbor:",omitempty"`
	EntryKeys         [][]byte `cbor:",omitempty"`
	// HasEstimatedID says that ID is such an upper bound.
	HasEstimatedID bool `cbor:",omitempty"`
}

// deletionRecord is stored under the name of a zone, where its deletion does not purge it.
type deletionRecord struct {
	// SOA is that of the last deletion. Earlier builds read and write only these fields.
	zone.SOA
	Deletions []LastState `cbor:",omitempty"`
}

// RecordDeletion adds last to the result of ReadDeletions, which keeps those with a newer serial and that of the last signed zone.
func (l *Log) RecordDeletion(ctx context.Context, name catalog.Name, last LastState) error {
	deletions, err := l.ReadDeletions(ctx, name)
	if err != nil {
		return err
	}
	for index := range deletions {
		if deletions[index].ID == 0 && last.ID != 0 {
			// That zone was deleted before the import of last.
			deletions[index].ID, deletions[index].HasEstimatedID = last.ID-1, true
		}
	}
	now := time.Now().Unix()
	deletions = append(slices.DeleteFunc(deletions, func(earlier LastState) bool {
		return !zone.IsSerialNewer(earlier.SOA.GetSerial(now), last.SOA.GetSerial(now)) && (!earlier.IsSigned || last.IsSigned)
	}), last)
	record := deletionRecord{last.SOA, deletions[max(len(deletions)-maxDeletionCount, 0):]}
	return l.storeItems(ctx, kv.ClassCleanup, []kv.Item{{Key: l.makeHistoryKey(kv.CatalogZone, []byte(name)), Value: encodeValue(&record)}})
}

// ReadDeletions returns the deleted zones of this name, oldest first. The recovery of a shard may have lost them.
func (l *Log) ReadDeletions(ctx context.Context, name catalog.Name) ([]LastState, error) {
	results, err := l.Store.Read(ctx, l.makeHistoryKey(kv.CatalogZone, []byte(name)))
	if errors.Is(err, kv.ErrMayBeLost) || err == nil && results[0].Value == nil {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the deletions of zone %s: %w", name, err)
	}
	var record deletionRecord
	if err := decodeValue(results[0].Value, &record); err != nil || len(record.Deletions) > 0 {
		return record.Deletions, err
	}
	return []LastState{{SOA: record.SOA}}, nil
}
