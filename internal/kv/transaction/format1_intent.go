package transaction

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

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

func isFormat1Intent(value []byte) bool { return len(value) > 0 && value[0] == byte(kv.TagIntent) }

func (i *intent) encode() []byte {
	header := i.transaction.appendTo([]byte{byte(kv.TagIntent), recordFormat})
	header = append(header, encodeBool(i.isChanged))
	header = binary.BigEndian.AppendUint64(header, uint64(i.oldVersion))
	header = binary.BigEndian.AppendUint32(header, uint32(len(i.oldValue)))
	return slices.Concat(header, i.oldValue, i.newValue)
}

// parseIntent returns slices of value.
func parseIntent(value []byte) (*intent, error) {
	if len(value) < intentHeaderSize || !isFormat1Intent(value) || value[1] != recordFormat {
		return nil, ErrCorruptRecord
	}
	fields, values := value[2+transactionRefSize:], value[intentHeaderSize:]
	oldSize := binary.BigEndian.Uint32(fields[9:])
	if uint64(oldSize) > uint64(len(values)) {
		return nil, ErrCorruptRecord
	}
	return &intent{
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

func encodeLock(ref transactionRef, operation []byte) []byte {
	return append(ref.appendTo([]byte{operationLock}), operation...)
}

func encodeResolve(ref transactionRef, isCommitted bool) []byte {
	return append(ref.appendTo([]byte{operationResolve}), encodeBool(isCommitted))
}

func parseBlocked(output []byte) (blocker transactionRef, isBlocked bool) {
	if len(output) != 1+transactionRefSize || output[0] != outputBlocked {
		return blocker, false
	}
	return parseTransactionRef(output[1:]), true
}

func isBlockedByFormat1(output []byte) bool {
	_, isBlocked := parseBlocked(output)
	return isBlocked
}

// evaluateFormat1 evaluates an operation of format 1, or any operation on an intent of format 1.
func (r *Evaluator) evaluateFormat1(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	var held *intent
	var err error
	if isFormat1Intent(value) {
		held, err = parseIntent(value)
	}
	switch {
	case err != nil:
	case operation[0] == operationResolve && len(operation) == 2+transactionRefSize:
		return evaluateResolve(held, parseTransactionRef(operation[1:]), operation[1+transactionRefSize] != 0)
	case operation[0] == operationRelease:
		return kv.Evaluation{}
	case held != nil:
		return kv.Evaluation{Output: held.transaction.appendTo([]byte{outputBlocked}), IsBlocked: true}
	case isLock(value):
		return reportLock(value)
	case operation[0] == operationLock && len(operation) > transactionRefSize && len(value) <= r.MaxValueSize:
		return r.evaluateLock(entry, value, version, parseTransactionRef(operation[1:]), operation[1+transactionRefSize:])
	}
	return NewMalformed()
}

// evaluateLock writes an intent even if the operation fails or changes nothing, so that the verdicts
// of all the stripes of a transaction hold at one instant.
func (r *Evaluator) evaluateLock(entry kv.Entry, value []byte, version kv.Index, ref transactionRef, operation []byte) kv.Evaluation {
	evaluation := r.Mutate(entry, value, version, EncodeApply(operation), nil)
	lock := intent{transaction: ref, isChanged: evaluation.Changed, oldVersion: version, oldValue: value, newValue: evaluation.Value}
	output := evaluation.Output
	// Version 0 stands for the version of the intent, which is not known yet.
	if visible, visibleVersion := lock.getVisible(0, true); len(output) == 0 && (visible == nil || visibleVersion != 0) {
		output = binary.BigEndian.AppendUint64([]byte{outputVersion}, uint64(visibleVersion))
	}
	return kv.Evaluation{Changed: true, Value: lock.encode(), Output: output}
}

// evaluateResolve outputs one byte, 1, if it has removed the intent. It journals nothing: see ReadJournaledValue.
func evaluateResolve(held *intent, ref transactionRef, isCommitted bool) kv.Evaluation {
	if held == nil || held.transaction != ref {
		return kv.Evaluation{}
	}
	value, _ := held.getVisible(0, isCommitted)
	return kv.Evaluation{Changed: true, Value: bytes.Clone(value), Output: []byte{1}}
}
