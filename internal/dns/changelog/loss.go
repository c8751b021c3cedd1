package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// MaxSerialIncrement keeps a serial within the range that RFC 1982 counts as newer.
const MaxSerialIncrement = 1 << 30

// maxClockSkew is the difference between clocks that TSIG tolerates.
const maxClockSkew = 5 * time.Minute

// GetSerialIncrement returns by how much the sequencer can have raised a serial in the given time.
func GetSerialIncrement(elapsed time.Duration) uint32 {
	return uint32(min(max(elapsed, 0)/minSerialInterval+1, MaxSerialIncrement))
}

// apexCopy is the apex stripe before its first new serial. A recovery from old disks loses the values
// that were written recently, and each new serial would otherwise make the apex one of them.
type apexCopy struct {
	Value []byte `cbor:"1,keyasint"`
	// Time is in Unix seconds.
	Time int64 `cbor:"2,keyasint"`
}

func (l *Log) makeApexCopyKey(id kv.ZoneID) kv.Key { return l.makeHistoryKey(id, []byte("apex")) }

// copyApex stores value if it has changed in more than its serial.
func (l *Log) copyApex(ctx context.Context, id kv.ZoneID, value []byte, now time.Time) error {
	if zone.HasOnlyNewSerial(value) {
		return nil
	}
	return l.storeItems(ctx, kv.ClassSystem, []kv.Item{{Key: l.makeApexCopyKey(id), Value: encodeValue(&apexCopy{value, now.Unix()})}})
}

// ReadApexCopy returns the apex stripe of a zone as it was before one of its serials, or nil.
func (l *Log) ReadApexCopy(ctx context.Context, id kv.ZoneID) ([]byte, error) {
	saved, err := l.readApexCopy(ctx, id)
	return saved.Value, err
}

func (l *Log) readApexCopy(ctx context.Context, id kv.ZoneID) (saved apexCopy, _ error) {
	results, err := l.Store.Read(ctx, l.makeApexCopyKey(id))
	if err != nil {
		return saved, fmt.Errorf("read the copy of the zone's apex: %w", err)
	}
	return saved, decodeValue(results[0].Value, &saved)
}

// EstimateSOA returns the SOA record of a zone whose apex cannot be read, or nil if none is known. No serial that the sequencer can
// have given to the zone is newer than that of the result. mayReadCopy is false if a shard is unavailable.
func (l *Log) EstimateSOA(ctx context.Context, served *catalog.Zone, mayReadCopy bool) (*zone.SOA, error) {
	// The catalog has the serial of the import, the promotion, or the last update of the SOA record.
	known, knownAt := cmp.Or(served.SOA, served.FormerSOA), time.UnixMilli(int64(served.ImportedAt))
	if served.IsSecondary() || served.HasStaticSignatures() {
		return known, nil
	}
	if mayReadCopy && (served.SOA == nil || served.ImportedAt == 0) {
		saved, err := l.readApexCopy(ctx, served.ID)
		if err != nil {
			return nil, err
		}
		if copied, err := zone.ExtractSOA(saved.Value, served.Layout.Apex); err == nil {
			if knownAt = time.Unix(saved.Time, 0); known == nil || zone.IsSerialNewer(copied.GetSerial(0), known.GetSerial(0)) {
				known = &copied
			}
		}
	}
	if known == nil {
		return known, nil
	}
	now := l.Catalog.ReadAgreedTime(ctx)
	increment := GetSerialIncrement(now.Sub(knownAt) + maxClockSkew)
	if served.SOA == nil {
		increment = MaxSerialIncrement // An update may have set any serial.
	}
	serial := served.RaiseEstimate(known.GetSerial(now.Unix()) + increment)
	return &zone.SOA{TTL: known.TTL, Data: zone.CopyWithSerial(known.Data, serial), StoredAt: zone.FixedSerial}, nil
}

// DiscardHistories starts a generation, so that each zone gets a new serial and a full transfer. The sequencer then
// no longer waits for the changes that a recovered shard has lost.
func (l *Log) DiscardHistories(ctx context.Context) error {
	for {
		current, err := l.readCursor(ctx)
		if err == nil {
			err = l.startGeneration(ctx, current)
		}
		if !errors.Is(err, errSuperseded) {
			return err
		}
	}
}

// isZoneDamaged reports whether any shard may have lost records of the zone.
func (l *Log) isZoneDamaged(ctx context.Context, id kv.ZoneID) bool {
	shardCount := l.Catalog.GetState().ShardCount
	keys := make([]kv.Key, shardCount)
	for index := range keys {
		keys[index] = kv.MakeShardKey(id, kv.ShardID(index+1), shardCount, 0)
	}
	_, err := l.getJournals().ReadValues(ctx, keys)
	return errors.Is(err, kv.ErrMayBeLost)
}

// skipDamagedParticipants sets to nil the leading results that are participant records of damaged zones. Their transactions
// may be unable to finish, and their zones are not transferred.
func (l *Log) skipDamagedParticipants(ctx context.Context, results []kv.ReadResult) {
	isDamaged := map[kv.ZoneID]bool{}
	for index, result := range results {
		if id, isParticipant := transaction.GetParticipantZone(result.Value); isParticipant {
			if isDamaged[id] = isDamaged[id] || l.isZoneDamaged(ctx, id); !isDamaged[id] {
				return
			}
			results[index].Value = nil
		}
	}
}
