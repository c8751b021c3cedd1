package update

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// countedHeaderSize is the offset of the zone operation in an operationApplyCounted.
const countedHeaderSize = 2 + kv.KeySize

func encodeApplyCounted(operation *zone.Operation, counterKey kv.Key) []byte {
	var isSplitPoint byte
	if operation.IsSplitPoint {
		isSplitPoint = 1
	}
	return slices.Concat([]byte{operationApplyCounted, isSplitPoint}, counterKey[:], operation.Data)
}

// findCounterKey returns the key of the shard counter that mutation may change besides its own key.
func findCounterKey(mutation []byte) (key kv.Key, isFound bool) {
	if len(mutation) > unwrittenHeaderSize && mutation[0] == operationIfUnwritten {
		mutation = mutation[unwrittenHeaderSize:]
	}
	if len(mutation) < countedHeaderSize || mutation[0] != operationApplyCounted {
		return kv.Key{}, false
	}
	return kv.Key(mutation[2:]), true
}

// evaluateCounted evaluates an operationApplyCounted. owner is nil outside a transaction.
func evaluateCounted(entry kv.Entry, value []byte, version kv.Index, mutation []byte, owner *transaction.Owner) kv.Evaluation {
	key, isFound := findCounterKey(mutation)
	if !isFound || key != entry.MakeKey(entry.GetKey().Zone(), binary.BigEndian.Uint64(key[8:])) {
		return transaction.NewMalformed()
	}
	evaluation, note := zone.EvaluateWithNote(value, version, mutation[countedHeaderSize:])
	if !evaluation.Changed {
		return attachNote(evaluation, note)
	}
	if delta := childcount.GetDelta(value, evaluation.Value, mutation[1] != 0, false); delta != 0 && !changeCounter(entry, key, delta, owner) {
		return zone.RejectForCounters()
	}
	return attachNote(evaluation, note)
}

// changeCounter adds delta to the counter at key, or reserves it for owner. It changes nothing, and returns false,
// if the counter is zero or could reach zero, or if another transaction needs it exclusively.
func changeCounter(entry kv.Entry, key kv.Key, delta int64, owner *transaction.Owner) bool {
	return transaction.ChangeShared(entry, key, owner, func(value []byte, version kv.Index) []byte {
		if owner != nil {
			return reserve(value, owner, delta)
		}
		counter := childcount.ParseCounter(value)
		// Lookups may see a deletion before a creation in an earlier entry that is not acknowledged, so the deletion
		// must not rely on that child. An entry creates at most one that is not visible yet.
		unacknowledgedCount := int64(version - min(version, entry.GetAcknowledgedIndex()))
		if counter.Count == 0 || delta < 0 && counter.GetMinimum()-unacknowledgedCount+delta <= 0 {
			return nil
		}
		counter.Count += delta
		return counter.Encode()
	})
}

// evaluateReserve evaluates a transaction.OperationReserve, whose data is the delta as a signed varint.
func evaluateReserve(value []byte, owner *transaction.Owner, data []byte) kv.Evaluation {
	delta, size := binary.Varint(data)
	if size <= 0 || owner == nil {
		return transaction.NewMalformed()
	}
	if reserved := reserve(value, owner, delta); reserved != nil {
		return kv.Evaluation{Changed: true, Value: reserved}
	}
	return transaction.NewMismatch()
}

// reserve returns the counter in value with the note that owner adds delta if it commits, or nil if that is not granted.
func reserve(value []byte, owner *transaction.Owner, delta int64) []byte {
	counter := childcount.ParseCounter(value)
	if !counter.Reserve(owner.GetKey(), delta) {
		return nil
	}
	return counter.Encode()
}

// releaseReservation changes only a counter.
func releaseReservation(value []byte, owner *transaction.Owner, isCommitted bool) []byte {
	if !childcount.IsCounter(value) || childcount.IsEmptied(value) {
		return value
	}
	counter := childcount.ParseCounter(value)
	counter.Release(owner.GetKey(), isCommitted)
	return counter.Encode()
}
