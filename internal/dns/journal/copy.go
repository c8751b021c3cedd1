package journal

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// A copy holds some changes of one shard and zone outside the journal:
//
//	copy = TagJournal copyFormat event...

const (
	// OperationCopy is the first byte of the operation that EvaluateCopy handles. It is followed by the first position, and by the
	// distance of each further one from the one before it.
	OperationCopy byte = 0xfb
	// MaxCopyCount bounds the changes of one copy.
	MaxCopyCount = 4096
)

// NewCopy returns the write by which the shard of key stores there its changes at the ascending positions. It needs kv.Format4, and
// ends with kv.Canceled if the journal lacks one of them.
func NewCopy(key kv.Key, positions []uint64, class kv.WriteClass) kv.Write {
	operation, previous := append(make([]byte, 0, 8+len(positions)), OperationCopy), uint64(0)
	for _, position := range positions {
		operation, previous = binary.AppendUvarint(operation, position-previous), position
	}
	return kv.Write{Kind: kv.WriteEvaluate, Class: class, CatalogVersion: kv.AnyCatalog, Key: key, Data: operation, SkipsArbiter: true}
}

// EvaluateCopy evaluates an OperationCopy. It leaves an existing value unchanged.
func EvaluateCopy(entry kv.Entry, value, operation []byte) kv.Evaluation {
	positions, isValid := parsePositions(operation[1:])
	id := entry.GetKey().Zone()
	if !isValid || !id.IsAuxiliary() || id == kv.JournalZone || value != nil {
		return kv.Evaluation{CancelsWrite: value == nil}
	}
	counterKey := entry.MakeKey(kv.JournalZone, counterSuffix)
	counter, _ := entry.Get(counterKey)
	end, isValid := parseCounter(counter)
	if !isValid {
		return kv.Evaluation{CancelsWrite: true}
	}
	copied := []byte{byte(kv.TagJournal), copyFormat}
	var events []Event
	// The loop continues after a missing record, so that the leader fetches all of them at once.
	for index, position := range positions {
		if number := position / recordCapacity; index == 0 || number != positions[index-1]/recordCapacity {
			record := counter
			if number != end/recordCapacity {
				record = getRecord(entry, counterKey, mayBeInRing(counter, number), number)
			}
			var err error
			events, err = parseRecord(events[:0], record, Event{})
			isValid = isValid && err == nil
		}
		offset := int(position % recordCapacity)
		if isValid = isValid && offset < len(events) && events[offset].Kind == Change && events[offset].Key.Zone() == id.GetOwnerZone(); isValid {
			copied = events[offset].AppendChange(copied)
			isValid = len(copied) <= kv.MaxValueSize
		}
	}
	if !isValid {
		return kv.Evaluation{CancelsWrite: true}
	}
	return kv.Evaluation{Changed: true, Value: copied}
}

func parsePositions(encoded []byte) (positions []uint64, isValid bool) {
	r, position := wire.MakeReader(encoded), uint64(0)
	for r.HasMore() && len(positions) < MaxCopyCount {
		position += r.ReadNumber()
		positions = append(positions, position)
	}
	return positions, r.IsComplete() && len(positions) > 0 && slices.IsSorted(positions)
}

// getRecord returns nil if the record with that number does not exist, or has to be fetched.
func getRecord(entry kv.Entry, counterKey kv.Key, mayBeInRing bool, number uint64) []byte {
	if mayBeInRing {
		if record, _ := entry.Get(counterKey.WithSuffix(getRingSuffix(number))); isRingRecord(record, number) {
			return record
		}
	}
	if number < FirstRecord || number >= firstRingSuffix {
		return nil
	}
	record, _ := entry.Get(counterKey.WithSuffix(number))
	return record
}

// ParseCopy returns the changes of a copy in the form that ParseEvents reads.
func ParseCopy(value []byte) (changes []byte, isValid bool) {
	if !hasHeader(value, copyFormat, 3) {
		return nil, false
	}
	return value[2:], true
}
