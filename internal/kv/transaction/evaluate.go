package transaction

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// recordFormat is the second byte of every value that this package defines.
const recordFormat = 1

// ErrCorruptRecord means that a lock or the record of a transaction cannot be decoded.
var ErrCorruptRecord = errors.New("malformed lock or transaction record")

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// The first byte of an operation. The values are part of the wire format. Any other operation is a mutation that only
// Evaluator.Mutate knows.
const (
	// OperationApply is a mutation, followed by an operation of the application.
	OperationApply byte = 1
	// operationResolve removes an intent (legacy.go). It is followed by a transactionRef and whether the transaction is committed.
	operationResolve byte = 3
	// OperationReserve is a mutation that changes the value at once, under a shared lock; see Evaluator.ReleaseReservation.
	OperationReserve byte = 15
)

// These operations have the form of encodeOwned.
const (
	// operationAcquire locks a key. The argument is a lockMode, and the data is a mutation.
	operationAcquire byte = 7 + iota
	// operationRelease unlocks a key. The argument says whether the transaction is committed.
	operationRelease
	// operationJoin creates the participant record in the data.
	operationJoin
	// operationDecide gives a record the phase in the argument. It cancels its write unless the record is pending, or is unprepared and gets no decision.
	// The data of a commit is a result of attempt.encodeChangeCount.
	operationDecide
	// operationAbort aborts a transaction unless it is decided, and outputs its phase.
	operationAbort
	// operationLeave deletes a participant record.
	operationLeave
)

// The first byte of an output that is not a rejection by the application. The values are part of the disk format.
const (
	// outputBlocked is followed by the transactionRef of the intent that the key holds.
	outputBlocked byte = 0xff - iota
	outputMalformed
	// outputVersion accepts a lock that changes nothing, and is followed by the key's version. A lock
	// with an empty output changes the value, which then has the version of the write.
	outputVersion
	// outputDeleted accepts a lock that deletes the value.
	outputDeleted
	// outputLocked is followed by some of the transactions that block the key.
	outputLocked
	// outputMismatch means that the key does not hold the expected value.
	outputMismatch
	// outputDerived replaces the empty output of a lock for whose change Evaluator.IsDerived holds.
	outputDerived
	// outputNoted precedes the output of a lock that holds a note.
	outputNoted
)

// ParseOutput returns the rejection of a mutation that was written at version, or nil, and the key's version once it takes effect.
func ParseOutput(output []byte, version kv.Index) (rejection []byte, _ kv.Index) {
	switch {
	case len(output) == 9 && output[0] == outputVersion:
		return nil, kv.Index(binary.BigEndian.Uint64(output[1:]))
	case isOutput(output, outputDeleted):
		return nil, 0
	case isOutput(output, outputDerived):
		return nil, version
	default:
		return output, version
	}
}

func isOutput(output []byte, expected byte) bool { return len(output) == 1 && output[0] == expected }

func isMalformed(output []byte) bool { return isOutput(output, outputMalformed) }

// IsMismatch reports whether result is that of NewMismatch.
func IsMismatch(result kv.ItemResult) bool { return isOutput(result.Output, outputMismatch) }

// NewMalformed is the evaluation of an operation or a value that cannot be decoded.
func NewMalformed() kv.Evaluation { return kv.Evaluation{Output: []byte{outputMalformed}} }

// NewMismatch is the evaluation of a mutation that expects another value. It stores no receipt, because the caller reads
// again and retries.
func NewMismatch() kv.Evaluation {
	return kv.Evaluation{Output: []byte{outputMismatch}, IsBlocked: true}
}

// Evaluator runs the protocol at a shard's leader. Its functions give the values their meaning.
type Evaluator struct {
	// MaxValueSize is the size of the largest plain value. A lock holds two.
	MaxValueSize int
	// Mutate applies a mutation to a plain value, and outputs nothing on success. owner is nil outside a transaction.
	Mutate func(entry kv.Entry, value []byte, version kv.Index, mutation []byte, owner *Owner) kv.Evaluation
	// ReleaseReservation returns value without the reservation of owner, if it has one.
	ReleaseReservation func(value []byte, owner *Owner, isCommitted bool) []byte
	// IsDerived reports whether a change only repeats those of other keys, so that it is not journaled.
	IsDerived func(oldValue, newValue []byte) bool
	// RecordChange journals a committed change of the evaluated key. id is zero outside a transaction.
	RecordChange func(entry kv.Entry, oldValue, newValue []byte, id kv.RequestID, author kv.AuthorID)
	// RecordNote journals the kv.Evaluation.Note of a committed mutation of the evaluated key. id is zero outside a transaction.
	RecordNote func(entry kv.Entry, note []byte, id kv.RequestID)
	// RecordCommit journals that a transaction is committed, and will call RecordChange and RecordNote changeCount times.
	RecordCommit func(entry kv.Entry, zone kv.ZoneID, id kv.RequestID, changeCount uint32)
}

// Evaluate is a kv.Evaluator.
func (r *Evaluator) Evaluate(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	if len(operation) == 0 {
		return NewMalformed()
	}
	switch kind := operation[0]; {
	case kind == operationUnlocked:
		return r.evaluateSingleEntry(entry, value, version, operation)
	case kind == operationResolve || isLegacyIntent(value):
		return evaluateOnIntent(value, operation)
	case kind >= operationAcquire && kind <= operationLeave:
		return r.evaluateOwned(entry, value, version, operation)
	case isLock(value):
		return reportLock(value)
	default:
		return r.evaluateUnlocked(entry, value, version, operation)
	}
}

// EncodeApply returns the OperationApply of an operation of the application.
func EncodeApply(operation []byte) []byte { return slices.Concat([]byte{OperationApply}, operation) }

// ChangeShared lets a mutation change a second key of its shard beside the holders of that key's shared lock, which it
// takes too unless owner is nil. It returns false if change returns nil, or if a transaction needs the key exclusively.
func ChangeShared(entry kv.Entry, key kv.Key, owner *Owner, change func(value []byte, version kv.Index) []byte) bool {
	value, version := entry.Get(key)
	held, err := parseLock(value, version)
	if err != nil || held.isExclusive || len(held.waiters) > 0 || len(held.owners) >= maxSharedOwners {
		return false
	}
	if held.oldValue = change(held.oldValue, version); held.oldValue == nil {
		return false
	}
	if owner != nil && !slices.Contains(held.owners, *owner) {
		held.owners = append(held.owners, *owner)
	}
	entry.Put(key, held.encode())
	return true
}
