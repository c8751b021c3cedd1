package transaction

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// This file reads and removes what the transactions of kv.Format1 have left: intents, and status records in the zones' own keys.
// No process runs that protocol any more, so one that is still pending can only abort. The next lookup or writer that meets
// an intent finishes its transaction.

// ErrIntentResolved means that an intent and its status record are gone, so its outcome is unknown.
var ErrIntentResolved = errors.New("a transaction from before the upgrade finished during the read")

// transactionRef identifies a transaction and locates its status record.
type transactionRef struct {
	id        kv.RequestID
	statusKey kv.Key
}

const transactionRefSize = len(kv.RequestID{}) + kv.KeySize

func (r transactionRef) appendTo(dst []byte) []byte {
	return append(append(dst, r.id[:]...), r.statusKey[:]...)
}

// parseTransactionRef requires at least transactionRefSize bytes.
func parseTransactionRef(data []byte) (ref transactionRef) {
	copy(ref.statusKey[:], data[copy(ref.id[:], data):])
	return ref
}

// intent is the value of a stripe that a transaction has locked:
//
//	TagIntent format transactionRef is_changed old_version:u64 old_size:u32 old_value new_value
type intent struct {
	transaction transactionRef
	// isChanged is false if the transaction leaves the stripe as it is; newValue is then empty.
	isChanged          bool
	oldVersion         kv.Index
	oldValue, newValue []byte
}

const intentHeaderSize = 2 + transactionRefSize + 1 + 8 + 4

func isLegacyIntent(value []byte) bool { return len(value) > 0 && value[0] == byte(kv.TagIntent) }

// parseIntent returns slices of value.
func parseIntent(value []byte) (intent, error) {
	if len(value) < intentHeaderSize || !isLegacyIntent(value) || value[1] != recordFormat {
		return intent{}, ErrCorruptRecord
	}
	fields, values := value[2+transactionRefSize:], value[intentHeaderSize:]
	oldSize := binary.BigEndian.Uint32(fields[9:])
	if uint64(oldSize) > uint64(len(values)) {
		return intent{}, ErrCorruptRecord
	}
	return intent{
		transaction: parseTransactionRef(value[2:]),
		isChanged:   fields[0] != 0,
		oldVersion:  kv.Index(binary.BigEndian.Uint64(fields[1:])),
		oldValue:    values[:oldSize],
		newValue:    values[oldSize:],
	}, nil
}

// getVisible returns the value and version that clients see, given the version of the intent itself.
// The old value keeps its version, and the new one takes the intent's. The resolution stores either
// under a still higher version, so versions only increase and none has two values.
func (i *intent) getVisible(intentVersion kv.Index, isCommitted bool) ([]byte, kv.Index) {
	value, version := i.oldValue, i.oldVersion
	if isCommitted && i.isChanged {
		value, version = i.newValue, intentVersion
	}
	if len(value) == 0 {
		return nil, 0
	}
	return value, version
}

func isBlockedByIntent(output []byte) bool {
	return len(output) == 1+transactionRefSize && output[0] == outputBlocked
}

// evaluateOnIntent evaluates an operationResolve, or any operation on an intent. It journals nothing: see readJournaledIntent.
func evaluateOnIntent(value, operation []byte) kv.Evaluation {
	held, err := parseIntent(value)
	switch isResolution := operation[0] == operationResolve; {
	case isLegacyIntent(value) && err != nil, isResolution && len(operation) != 2+transactionRefSize:
		return NewMalformed()
	case isResolution && err == nil && held.transaction == parseTransactionRef(operation[1:]):
		visible, _ := held.getVisible(0, operation[1+transactionRefSize] != 0)
		return kv.Evaluation{Changed: true, Value: bytes.Clone(visible)}
	case isResolution || operation[0] == operationRelease:
		return kv.Evaluation{}
	default:
		return kv.Evaluation{Output: held.transaction.appendTo([]byte{outputBlocked}), IsBlocked: true}
	}
}

// status is the record that decides a transaction:
//
//	TagStatus format phase id started_at:i64 created_at:i64 key...
type status struct {
	transactionRef
	phase phase
	// keys lists the stripes that may hold its intents.
	keys []kv.Key
	// stored is the result of the read that has found the record.
	stored kv.ReadResult
}

const (
	statusPhaseOffset = 2
	statusHeaderSize  = 3 + len(kv.RequestID{}) + 16
)

func parseStatus(key kv.Key, value []byte) (*status, error) {
	if len(value) < statusHeaderSize || (len(value)-statusHeaderSize)%kv.KeySize != 0 || value[0] != byte(kv.TagStatus) ||
		value[1] != recordFormat || value[statusPhaseOffset] == 0 || phase(value[statusPhaseOffset]) >= phaseDeleted {
		return nil, ErrCorruptRecord
	}
	record := &status{transactionRef: transactionRef{statusKey: key}, phase: phase(value[statusPhaseOffset])}
	copy(record.id[:], value[statusPhaseOffset+1:])
	for stripeKey := range slices.Chunk(value[statusHeaderSize:], kv.KeySize) {
		record.keys = append(record.keys, kv.Key(stripeKey))
	}
	return record, nil
}

// readStatus returns the status of a transaction whose record is known to have been created.
func readStatus(ctx context.Context, store kv.Store, ref transactionRef) (*status, error) {
	results, err := store.Read(ctx, ref.statusKey)
	if err != nil {
		return nil, fmt.Errorf("read transaction status: %w", err)
	}
	if results[0].Value != nil {
		record, err := parseStatus(ref.statusKey, results[0].Value)
		if err != nil {
			return nil, fmt.Errorf("key %s: %w", ref.statusKey, err)
		}
		if record.stored = results[0]; record.id == ref.id {
			return record, nil
		}
	}
	return &status{transactionRef: ref, phase: phaseDeleted, stored: results[0]}, nil
}

// replace stores value in place of the record, unless that has changed since it was read.
func (s *status) replace(ctx context.Context, store kv.Store, value []byte, catalogVersion kv.CatalogVersion) kv.WriteResult {
	return store.Write(ctx, kv.Write{
		Kind: kv.WriteCompareAndSwap, Class: kv.ClassCleanup, CatalogVersion: catalogVersion,
		Key: s.statusKey, ExpectedVersion: s.stored.Version, Data: value,
	})[0]
}

// decideStatus aborts a transaction unless it is decided, and returns its record. The write excludes a commit
// that a log still holds unapplied.
func decideStatus(ctx context.Context, store kv.Store, ref transactionRef) (*status, error) {
	for {
		record, err := readStatus(ctx, store, ref)
		if err != nil || record.phase != phasePending {
			return record, err
		}
		aborted := bytes.Clone(record.stored.Value)
		aborted[statusPhaseOffset] = byte(phaseAborted)
		if err := record.replace(ctx, store, aborted, kv.AnyCatalog).Err; err != nil {
			return nil, fmt.Errorf("abort transaction: %w", err)
		}
	}
}

// resolve replaces the intents of the decided transaction at keys by their visible values.
func (s *status) resolve(ctx context.Context, store kv.Store, keys ...kv.Key) error {
	operation := append(s.appendTo([]byte{operationResolve}), encodeBool(s.phase == phaseCommitted))
	writes := make([]kv.Write, len(keys))
	for index, key := range keys {
		writes[index] = kv.Write{Kind: kv.WriteEvaluate, Class: kv.ClassCleanup, CatalogVersion: kv.AnyCatalog, Key: key, Data: operation}
	}
	for _, result := range store.Write(ctx, writes...) {
		if result.Err != nil {
			return fmt.Errorf("resolve intent: %w", result.Err)
		}
		if isMalformed(result.Output) {
			return fmt.Errorf("resolve intent: %w", ErrCorruptRecord)
		}
	}
	return nil
}

// resolveIntent removes the intent at key, for which a write has had an output that satisfies isBlockedByIntent.
func (e *Execution) resolveIntent(ctx context.Context, key kv.Key, output []byte) error {
	record, err := decideStatus(ctx, e.store, parseTransactionRef(output[1:]))
	if err != nil {
		return err
	}
	e.AddCleanup(func(ctx context.Context) error { return e.deleteTransaction(ctx, record) })
	return record.resolve(ctx, e.store, key)
}

// cleanIntent finishes the transaction whose intent is the value of key.
func (c *Manager) cleanIntent(ctx context.Context, key kv.Key, value []byte) error {
	held, err := parseIntent(value)
	if err != nil {
		return err
	}
	record, err := decideStatus(ctx, c.store, held.transaction)
	if err != nil {
		return err
	}
	if record.phase == phaseDeleted {
		return record.resolve(ctx, c.store, key)
	}
	return c.deleteTransaction(ctx, record)
}

// deleteTransaction resolves every intent of a decided transaction, and then deletes its record.
func (c *Manager) deleteTransaction(ctx context.Context, record *status) error {
	if record.phase == phaseDeleted {
		return nil
	}
	if err := record.resolve(ctx, c.store, record.keys...); err != nil {
		return err
	}
	for {
		catalogVersion, err := c.topology.WaitForBarriers(ctx, record.statusKey.Zone())
		if err != nil {
			return err
		}
		result := record.replace(ctx, c.store, nil, catalogVersion)
		if result.Err != nil || result.Outcome != kv.StaleCatalog {
			return result.Err
		}
		if err := c.topology.WaitForVersion(ctx, result.CatalogVersion); err != nil {
			return err
		}
	}
}

// readIntentStatus returns the intent in value, which was read at key, and the status of its transaction.
func readIntentStatus(ctx context.Context, store kv.Store, key kv.Key, value []byte) (intent, *status, error) {
	held, err := parseIntent(value)
	if err != nil {
		return held, nil, fmt.Errorf("key %s: %w", key, err)
	}
	record, err := readStatus(ctx, store, held.transaction)
	return held, record, err
}

// readIntent returns the visible value of key, whose read has returned an intent.
func readIntent(ctx context.Context, store kv.Store, key kv.Key, result kv.ReadResult) (kv.ReadResult, error) {
	held, record, err := readIntentStatus(ctx, store, key, result.Value)
	if err != nil {
		return kv.ReadResult{}, err
	}
	catalogVersion := max(record.stored.CatalogVersion, result.CatalogVersion)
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

// readJournaledIntent is ReadJournaledValue for an intent. Its transaction has ended before the journals began, so its change
// counts if it is committed, however long the intent remains.
func readJournaledIntent(ctx context.Context, store kv.Store, key kv.Key, value []byte) ([]byte, error) {
	held, record, err := readIntentStatus(ctx, store, key, value)
	if err != nil {
		return nil, err
	}
	if record.phase == phaseDeleted {
		// Only an aborted intent outlives its status record.
		if results, err := store.Read(ctx, key); err != nil || !bytes.Equal(results[0].Value, value) {
			return nil, cmp.Or(err, ErrIntentResolved)
		}
	}
	value, _ = held.getVisible(0, record.phase == phaseCommitted)
	return value, nil
}

// readSurvivingIntent is ReadSurvivingValue for an intent.
func readSurvivingIntent(ctx context.Context, store kv.Store, key kv.Key, value []byte) ([]byte, error) {
	held, err := parseIntent(value)
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", key, err)
	}
	results, err := Read(ctx, store, key)
	if errors.Is(err, kv.ErrMayBeLost) {
		value, _ = held.getVisible(0, true)
		return value, nil
	} else if err != nil {
		return nil, err
	}
	return results[0].Value, nil
}
