package update

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// MutationKind selects what a Mutation does.
type MutationKind uint8

// Conditions compare values and not versions, because the release of a lock raises a key's version.
const (
	// MutationSwap stores Value if the key holds Expected.
	MutationSwap MutationKind = iota + 1
	// MutationCheck requires that the key holds Expected, and takes only a shared lock.
	MutationCheck
	// MutationPut stores Value unconditionally.
	MutationPut
	// MutationOperation has the leader evaluate Value, which is a zone.Operation.Data.
	MutationOperation
	// mutationSplit is a MutationSwap whose Value has a zone.SplitRecord, which the leader completes.
	mutationSplit
	// mutationReserve adds delta to a counter that stays positive, and takes only a shared lock.
	mutationReserve
	// MutationSerial has the leader evaluate Value, a result of zone.EncodeSerialChange.
	MutationSerial
	// mutationRenew has the leader evaluate Value, a result of zone.Layout.EncodeRenewal.
	mutationRenew
	// mutationRecordUse is a MutationCheck that also has the leader list the name in Value (used_names.go).
	mutationRecordUse
)

// Mutation is the part of a Transaction that concerns one key. An empty Expected stands for an absent
// key, and an empty Value deletes the key. A value starts with its kv.ValueTag.
type Mutation struct {
	Key             kv.Key
	Kind            MutationKind
	Expected, Value []byte
	delta           int64
	// Version, unless 0, is a further condition on the key. It detects a value that was changed and changed back.
	Version kv.Index
	// unwrittenSince is that of a Condition. note, unless nil, is journaled with a MutationSwap.
	unwrittenSince *journal.Mark
	note           []byte
}

func (m *Mutation) encode() ([]byte, error) {
	encoded, err := m.encodeWithoutVersion()
	if encoded = encodeIfUnwritten(m.unwrittenSince, encodeNoted(m.note, encoded)); m.Version != 0 {
		encoded = append(binary.BigEndian.AppendUint64([]byte{operationAtVersion}, uint64(m.Version)), encoded...)
	}
	return encoded, err
}

func (m *Mutation) encodeWithoutVersion() ([]byte, error) {
	if m.Kind == MutationOperation {
		return transaction.EncodeApply(m.Value), nil
	}
	if m.Kind == MutationSerial {
		return slices.Concat([]byte{operationSerial}, m.Value), nil
	}
	if m.Kind == mutationRenew {
		return slices.Concat([]byte{operationRenew}, m.Value), nil
	}
	digest := sha256.Sum256(m.Expected)
	if m.Kind == mutationRecordUse {
		return slices.Concat([]byte{operationCheck}, digest[:], []byte{byte(kv.TagUseCount)}, m.Value), nil
	}
	if !isStorable(m.Value) {
		return nil, fmt.Errorf("key %s: a value of %d bytes is a lock, has a hint or exceeds %d bytes", m.Key, len(m.Value), zone.MaxStripeSize)
	}
	switch m.Kind {
	case MutationSwap:
		return slices.Concat([]byte{operationSwap}, digest[:], m.Value), nil
	case mutationSplit:
		return slices.Concat([]byte{operationSplit}, digest[:], m.Value), nil
	case MutationCheck:
		return slices.Concat([]byte{operationCheck}, digest[:]), nil
	case mutationReserve:
		return binary.AppendVarint([]byte{transaction.OperationReserve}, m.delta), nil
	case MutationPut:
		return slices.Concat([]byte{operationPut}, m.Value), nil
	default:
		return nil, fmt.Errorf("key %s: unknown mutation kind %d", m.Key, m.Kind)
	}
}

func (m *Mutation) isExclusive() bool {
	return m.Kind != MutationCheck && m.Kind != mutationReserve && m.Kind != mutationRecordUse
}

func isStorable(value []byte) bool {
	primary, _ := mirror.Decode(value)
	return len(primary) <= zone.MaxStripeSize && !transaction.IsIntent(value) && !kv.HasHintTag(value)
}

// evaluateMutation applies an encoded mutation to a plain value. Its output is empty on success.
// owner is nil outside a transaction.
func evaluateMutation(entry kv.Entry, value []byte, version kv.Index, mutation []byte, owner *transaction.Owner) kv.Evaluation {
	if len(mutation) == 0 {
		return transaction.NewMalformed()
	}
	switch kind, data := mutation[0], mutation[1:]; {
	case kind == transaction.OperationApply && zone.IsMirrorOperation(data):
		return evaluateAtMirror(value, data)
	case kind == transaction.OperationApply:
		evaluation, note := zone.EvaluateWithNote(value, version, data)
		return attachNote(evaluation, note)
	case kind == operationIfUnwritten:
		return evaluateIfUnwritten(entry, value, version, mutation, owner)
	case kind == operationNoted:
		return evaluateNoted(entry, value, version, data, owner)
	case kind == operationSerial:
		if replaced := zone.EvaluateSerialChange(value, version, data); replaced != nil {
			return kv.Evaluation{Changed: true, Value: replaced}
		}
		return transaction.NewMismatch()
	case kind == operationRenew:
		return evaluateRenewal(value, data)
	case kind == transaction.OperationReserve:
		return evaluateReserve(value, owner, data)
	case kind == operationApplyCounted:
		return evaluateCounted(entry, value, version, mutation, owner)
	case kind == operationCountUse:
		return evaluateCountUse(entry, value, version, mutation, owner)
	case kind == operationAtVersion && len(data) > 8 && data[8] != operationAtVersion:
		if kv.Index(binary.BigEndian.Uint64(data)) != version {
			return transaction.NewMismatch()
		}
		return evaluateMutation(entry, value, version, data[8:], owner)
	case kind == operationPut && isStorable(data):
		return kv.Evaluation{Changed: !bytes.Equal(value, data), Value: data}
	case (kind == operationSwap || kind == operationCheck || kind == operationSplit) &&
		len(data) >= sha256.Size && isStorable(data[sha256.Size:]):
		if sha256.Sum256(value) != [sha256.Size]byte(data) {
			return transaction.NewMismatch()
		}
		if data = data[sha256.Size:]; kind == operationSplit {
			data = zone.CopyWithReceiptExpiry(data, entry.GetLastReceiptExpiry())
		}
		if kind == operationCheck && len(data) > 1 && kv.ValueTag(data[0]) == kv.TagUseCount && zone.MeasureName(data[1:]) == len(data)-1 {
			recordUsedName(entry, getSiblingKey(entry.GetKey()), data[1:])
		}
		return kv.Evaluation{Changed: kind != operationCheck && !bytes.Equal(value, data), Value: data}
	default:
		return transaction.NewMalformed()
	}
}
