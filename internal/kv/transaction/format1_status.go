package transaction

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// status is the record that decides a transaction:
//
//	TagStatus format phase id started_at:i64 created_at:i64 key...
type status struct {
	transactionRef
	phase phase
	// startedAt is the arrival time of the update in Unix nanoseconds. It is the priority in a
	// conflict, and stays the same when the update is retried as a new transaction.
	startedAt int64
	// createdAt is the start of this transaction in Unix nanoseconds.
	createdAt int64
	// keys lists the stripes that may hold its intents.
	keys []kv.Key
	// version is that of the stored record.
	version kv.Index
}

const statusHeaderSize = 3 + len(kv.RequestID{}) + 16

// makeStatusKey returns one of 65,536 keys of the zone. Because keys are reused, a record that a
// crashed writer left is eventually met and deleted, and their number is bounded. No domain name
// starts with the byte 0xff.
func makeStatusKey(topology Topology, zoneID kv.ZoneID, id kv.RequestID) kv.Key {
	return topology.MakeKey(zoneID, []byte{0xff, id[0], id[1]})
}

func (s *status) encode() []byte {
	value := append(make([]byte, 0, statusHeaderSize+len(s.keys)*kv.KeySize), byte(kv.TagStatus), recordFormat, byte(s.phase))
	value = append(value, s.id[:]...)
	value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, uint64(s.startedAt)), uint64(s.createdAt))
	for _, key := range s.keys {
		value = append(value, key[:]...)
	}
	return value
}

func parseStatus(key kv.Key, value []byte) (*status, error) {
	if len(value) < statusHeaderSize || (len(value)-statusHeaderSize)%kv.KeySize != 0 ||
		value[0] != byte(kv.TagStatus) || value[1] != recordFormat || value[2] == 0 || phase(value[2]) >= phaseDeleted {
		return nil, ErrCorruptRecord
	}
	record := &status{transactionRef: transactionRef{statusKey: key}, phase: phase(value[2])}
	times := value[3+copy(record.id[:], value[3:]):]
	record.startedAt, record.createdAt = int64(binary.BigEndian.Uint64(times)), int64(binary.BigEndian.Uint64(times[8:]))
	for stripeKey := range slices.Chunk(value[statusHeaderSize:], kv.KeySize) {
		record.keys = append(record.keys, kv.Key(stripeKey))
	}
	return record, nil
}

// isOlderThan orders transactions totally.
func (s *status) isOlderThan(startedAt int64, id kv.RequestID) bool {
	return s.startedAt < startedAt || s.startedAt == startedAt && bytes.Compare(s.id[:], id[:]) < 0
}

// getAbandonTimeout grows with the time that earlier attempts of the update took. Otherwise, on a
// cluster where a transaction takes longer than AbandonTimeout, two writers would abort each other forever.
func (s *status) getAbandonTimeout() time.Duration {
	return AbandonTimeout + min(max(time.Duration(s.createdAt-s.startedAt), 0), maxTimeoutExtension)
}

// readStatusKey returns the record that key holds now, or nil, and the catalog version of the read.
func readStatusKey(ctx context.Context, store kv.Store, key kv.Key) (*status, kv.CatalogVersion, error) {
	results, err := store.Read(ctx, key)
	if err != nil {
		return nil, 0, fmt.Errorf("read transaction status: %w", err)
	}
	if results[0].Value == nil {
		return nil, results[0].CatalogVersion, nil
	}
	record, err := parseStatus(key, results[0].Value)
	if err != nil {
		return nil, 0, fmt.Errorf("key %s: %w", key, err)
	}
	record.version = results[0].Version
	return record, results[0].CatalogVersion, nil
}

// readStatus returns the status of a transaction whose record is known to have been created.
func readStatus(ctx context.Context, store kv.Store, ref transactionRef) (*status, kv.CatalogVersion, error) {
	record, catalogVersion, err := readStatusKey(ctx, store, ref.statusKey)
	if err == nil && (record == nil || record.id != ref.id) {
		record = &status{transactionRef: ref, phase: phaseDeleted}
	}
	return record, catalogVersion, err
}

// write stores the record in phase next, if it still has the version that s was read or written at.
// It updates s if the outcome is Applied.
func (s *status) write(ctx context.Context, store kv.Store, next phase, catalogVersion kv.CatalogVersion) kv.WriteResult {
	write := kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: catalogVersion, Key: s.statusKey, ExpectedVersion: s.version}
	changed := *s
	if changed.phase = next; next != phaseDeleted {
		write.Data = changed.encode()
	}
	result := store.Write(ctx, write)[0]
	if result.Outcome == kv.Applied {
		s.phase, s.version = next, result.Version
	}
	return result
}

// decide aborts the transaction unless it is decided, and updates s to the outcome.
func (s *status) decide(ctx context.Context, store kv.Store) error {
	for s.phase == phasePending {
		result := s.write(ctx, store, phaseAborted, kv.AnyCatalog)
		if result.Err != nil {
			return fmt.Errorf("abort transaction: %w", result.Err)
		}
		if result.Outcome != kv.Applied {
			current, _, err := readStatus(ctx, store, s.transactionRef)
			if err != nil {
				return err
			}
			s.phase, s.version = current.phase, current.version
		}
	}
	return nil
}

// resolve replaces the intents of the decided transaction at keys by their visible values.
func (s *status) resolve(ctx context.Context, store kv.Store, keys []kv.Key) ([]kv.WriteResult, error) {
	operation := encodeResolve(s.transactionRef, s.phase == phaseCommitted)
	writes := make([]kv.Write, len(keys))
	for index, key := range keys {
		writes[index] = kv.Write{Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: key, Data: operation}
	}
	results := store.Write(ctx, writes...)
	for _, result := range results {
		if result.Err != nil {
			return nil, fmt.Errorf("resolve intent: %w", result.Err)
		}
		if isMalformed(result.Output) {
			return nil, fmt.Errorf("resolve intent: %w", ErrCorruptRecord)
		}
	}
	return results, nil
}

// resolveFormat1Intent returns the visible value of key, whose read has returned an intent.
func resolveFormat1Intent(ctx context.Context, store kv.Store, key kv.Key, result kv.ReadResult) (kv.ReadResult, error) {
	held, err := parseIntent(result.Value)
	if err != nil {
		return kv.ReadResult{}, fmt.Errorf("key %s: %w", key, err)
	}
	record, catalogVersion, err := readStatus(ctx, store, held.transaction)
	if err != nil {
		return kv.ReadResult{}, err
	}
	catalogVersion = max(catalogVersion, result.CatalogVersion)
	if record.phase == phaseDeleted {
		// An intent that outlives its status record is aborted: a committed one is resolved first.
		results, err := store.Read(ctx, key)
		if err != nil {
			return kv.ReadResult{}, err
		}
		if results[0].Version != result.Version {
			if results, err = Read(ctx, store, key); err != nil {
				return kv.ReadResult{}, err
			}
			results[0].CatalogVersion = max(results[0].CatalogVersion, catalogVersion)
			return results[0], nil
		}
		catalogVersion = max(catalogVersion, results[0].CatalogVersion)
	}
	result.Value, result.Version = held.getVisible(result.Version, record.phase == phaseCommitted)
	result.CatalogVersion = catalogVersion
	return result, nil
}
