package journal

import (
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxCheckedRecords bounds the work of IsUnwritten.
const maxCheckedRecords = ringSize

// Mark is a position in the journal of the shard of Key.
type Mark struct {
	Key      kv.Key
	Position uint64
}

// IsUnwritten reports whether the journal proves that the evaluated key has no Change from position on. Unlike a version, that also
// detects the creation and deletion of an absent key, and a note. It reports false if a record is trimmed, or if there are too many.
// As in zone.MatchesVersion, a new serial of the sequencer is no change.
func IsUnwritten(entry kv.Entry, position uint64) bool {
	counterKey := entry.MakeKey(kv.JournalZone, counterSuffix)
	counter, _ := entry.Get(counterKey)
	end, isUnwritten := parseCounter(counter)
	if !isUnwritten || position > end || end/recordCapacity-position/recordCapacity > maxCheckedRecords {
		return false
	}
	var events []Event
	// The loop continues after a missing record, so that the leader fetches all of them at once.
	for number := position / recordCapacity; number <= end/recordCapacity; number++ {
		record := counter
		if number != end/recordCapacity {
			record = getRecord(entry, counterKey, mayBeInRing(counter, number), number)
		}
		var err error
		events, err = parseRecord(events[:0], record, Event{Position: number * recordCapacity})
		isUnwritten = isUnwritten && err == nil && !slices.ContainsFunc(events, func(event Event) bool {
			return event.Kind == Change && event.Position >= position && event.Key == entry.GetKey() && !zone.HasOnlyNewSerial(event.New)
		})
	}
	return isUnwritten
}

// RecordNote journals a result of zone.MakeNote for the evaluated key. transaction is zero outside a transaction.
func RecordNote(entry kv.Entry, note []byte, transaction kv.RequestID) {
	appendEvent(entry, &Event{Kind: Change, Key: entry.GetKey(), Transaction: transaction, Old: note, New: note})
}
