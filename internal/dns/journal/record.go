// Package journal records every change of a stripe, and finds sets of changes that can be published.
//
// Each shard has one append-only journal for all zones. Its records and its counter are ordinary values
// of that shard, stored by the log entry that makes the change. A change therefore costs no further
// message or sync, its event is as durable as the change itself, and a zone without changes costs nothing.
// Every member stores, reduces and later deletes each key, so the newest events stay in the counter until
// they fill a record.
//
// The shards do not coordinate. A reader fetches the counters and the new records with quorum reads,
// and [Select] computes from them a set of events that holds whole transactions, has no gap in the
// changes of any key, and keeps the order of updates without a clock (see [Instant]). A [Cut] names
// such a set, so that another process can continue from it.
package journal

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The formats. Integers without a size are unsigned varints.
//
//	counter = TagJournal counterFormat end:u64 (log_index event)...
//	        | TagJournal ringCounterFormat end:u64 ring_start:u64 (log_index event)...
//	record  = TagJournal recordFormat (log_index event)...
//	        | TagJournal ringRecordFormat number:u64 (log_index event)...
//	event   = kind key [transaction_id] [author:u32] [old_size old prefix_size suffix_size middle_size middle | change_count]
//	        | kind zone:u32 [transaction_id] digest:u64 old_size new_size encoded_size
//
// The last form is an abridged change, which is never stored.
// The new value is the middle between a prefix and a suffix of the old value.
// The position of an event is recordCapacity times the number of its record, plus its index in that record.
const (
	counterFormat     = 1
	recordFormat      = 2
	ringCounterFormat = 3
	ringRecordFormat  = 4
	copyFormat        = 5
	// counterHeaderSize is also that of a record in the ring.
	counterHeaderSize     = 10
	ringCounterHeaderSize = 18
	// kindHasTransaction is set in the kind byte if a transaction ID follows.
	kindHasTransaction = 0x80
	kindIsAbridged     = 0x40
	kindHasAuthor      = 0x20
	zoneSize           = 4

	// counterSuffix and the numbers of the records are key suffixes in kv.JournalZone.
	counterSuffix = 0
	// FirstRecord is the number of a journal's first record. The suffixes below it are free for other uses.
	FirstRecord = 16
	// recordCapacity is the number of bits in HeldRecord.Events.
	recordCapacity = 64
	// Each log entry repeats the events in the counter, so these become a record at maxCounterSize. The further events of
	// one entry repeat nothing, and may fill it up to maxSharedCounterSize.
	maxCounterSize       = 512
	maxSharedCounterSize = 2 << 10
	// smallChangeSize is the size up to which both values of a change are stored whole.
	smallChangeSize = 64
)

// ErrLost means that a journal lacks a record or has a malformed one. Unless that record was trimmed
// meanwhile, its shard has lost data.
var ErrLost = errors.New("a journal record is missing or malformed")

// ErrBacklog means that the unpublished records are too large to be published.
var ErrBacklog = errors.New("too many changes have no serial yet")

// Kind says what an Event records.
type Kind uint8

// The values are part of the disk format.
const (
	// Change means that a stripe's visible value has changed, or is a note; see RecordNote.
	Change Kind = iota + 1
	// Lock and Release are only read. They stand for a transaction that precedes the conversion, and has no Commit.
	Lock
	Release
	// Commit is the decision of a transaction. It precedes all its changes.
	Commit
)

// Event is one entry of a shard's journal.
type Event struct {
	Kind Kind
	// Key is the changed key. Of the other kinds, only its zone is meaningful.
	Key kv.Key
	// Transaction is zero for a change outside a transaction.
	Transaction kv.RequestID
	// Author is 0 except in a Change that a client has made, and that is not abridged.
	Author kv.AuthorID
	// Old and New are the stripe's values, possibly without common RRsets; empty if it does not exist.
	Old, New []byte
	// ChangeCount is, in a Commit, the number of the transaction's Change events in all shards.
	ChangeCount uint32
	// IsFinished says that the transaction had released all its locks before the last pass over the journals.
	IsFinished bool

	// Shard and Position locate the event. The positions of a shard ascend, with gaps.
	Shard    kv.ShardID
	Position uint64
	// Version is the index of the log entry.
	Version kv.Index
	// Instant is the first one that the event is known to precede, or 0.
	Instant Instant

	// summarizedSize, unless 0, is the size of the events that this one stands for; see IsSummary.
	summarizedSize int
	// abstract replaces the values if IsAbridged.
	abstract Abstract
}

// RecordChange journals the change of the evaluated key. The event has the values only if they hold records. Like the
// following functions, it does nothing until Journals.Create has run.
func RecordChange(entry kv.Entry, oldValue, newValue []byte, transaction kv.RequestID, author kv.AuthorID) {
	event := Event{Kind: Change, Key: entry.GetKey(), Transaction: transaction}
	if zone.HoldsRecords(oldValue) || zone.HoldsRecords(newValue) {
		event.Old, event.New, event.Author = oldValue, newValue, author
	}
	if len(event.Old)+len(event.New) > smallChangeSize {
		event.Old, event.New = zone.OmitCommonRRsets(event.Old, event.New)
	}
	appendEvent(entry, &event)
}

// RecordCommit journals that a transaction is committed, and will call RecordChange changeCount times.
func RecordCommit(entry kv.Entry, zoneID kv.ZoneID, transaction kv.RequestID, changeCount uint32) {
	appendEvent(entry, &Event{Kind: Commit, Key: kv.FirstKey(zoneID), Transaction: transaction, ChangeCount: changeCount})
}

func appendEvent(entry kv.Entry, event *Event) {
	counterKey := entry.MakeKey(kv.JournalZone, counterSuffix)
	counter, counterVersion := entry.Get(counterKey)
	end, isValid := parseCounter(counter)
	if !isValid {
		return
	}
	// A counter that this entry has stored is not visible to anyone yet, and so may be modified.
	limit := maxSharedCounterSize
	if counterVersion != entry.GetIndex() {
		counter, limit = append(make([]byte, 0, len(counter)+64+len(event.Old)+len(event.New)), counter...), maxCounterSize
	}
	counter = event.appendTo(binary.AppendUvarint(counter, uint64(entry.GetIndex())))
	if len(counter) < limit && (end+1)%recordCapacity != 0 {
		binary.BigEndian.PutUint64(counter[2:], end+1)
		entry.Put(counterKey, counter)
		return
	}
	number := end / recordCapacity
	_, headerSize := parseRingStart(counter)
	emptyCounter := slices.Clone(counter[:headerSize])
	binary.BigEndian.PutUint64(emptyCounter[2:], (number+1)*recordCapacity)
	entry.Put(counterKey, emptyCounter)
	if mayBeInRing(counter, number) {
		record := counter[headerSize-counterHeaderSize:]
		record[0], record[1] = byte(kv.TagJournal), ringRecordFormat
		binary.BigEndian.PutUint64(record[2:], number)
		entry.Put(counterKey.WithSuffix(getRingSuffix(number)), record)
		return
	}
	record := counter[headerSize-2:]
	record[0], record[1] = byte(kv.TagJournal), recordFormat
	entry.Put(counterKey.WithSuffix(number), record)
}

// parseCounter returns the position of the next event.
func parseCounter(value []byte) (end uint64, isValid bool) {
	if !hasHeader(value, counterFormat, counterHeaderSize) && !hasHeader(value, ringCounterFormat, ringCounterHeaderSize) {
		return 0, false
	}
	return binary.BigEndian.Uint64(value[2:]), true
}

func hasHeader(value []byte, format byte, size int) bool {
	return len(value) >= size && value[0] == byte(kv.TagJournal) && value[1] == format
}

func (e *Event) appendTo(dst []byte) []byte {
	head, key := byte(e.Kind), e.Key[:]
	if e.IsAbridged() {
		head, key = head|kindIsAbridged, key[:zoneSize]
	} else if e.Author != 0 {
		head |= kindHasAuthor
	}
	if e.Transaction == (kv.RequestID{}) {
		dst = append(append(dst, head), key...)
	} else {
		dst = append(append(append(dst, head|kindHasTransaction), key...), e.Transaction[:]...)
	}
	if head&kindHasAuthor != 0 {
		dst = binary.BigEndian.AppendUint32(dst, uint32(e.Author))
	}
	if e.IsAbridged() {
		dst = binary.BigEndian.AppendUint64(dst, e.abstract.Digest)
		for _, size := range [...]uint32{e.abstract.OldSize, e.abstract.NewSize, e.abstract.EncodedSize} {
			dst = binary.AppendUvarint(dst, uint64(size))
		}
	} else if e.Kind == Change {
		dst = append(binary.AppendUvarint(dst, uint64(len(e.Old))), e.Old...)
		commonSize, prefixSize, suffixSize := min(len(e.Old), len(e.New)), 0, 0
		for prefixSize < commonSize && e.Old[prefixSize] == e.New[prefixSize] {
			prefixSize++
		}
		for prefixSize+suffixSize < commonSize && e.Old[len(e.Old)-1-suffixSize] == e.New[len(e.New)-1-suffixSize] {
			suffixSize++
		}
		middle := e.New[prefixSize : len(e.New)-suffixSize]
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(prefixSize)), uint64(suffixSize))
		dst = append(binary.AppendUvarint(dst, uint64(len(middle))), middle...)
	}
	if e.Kind == Commit {
		dst = binary.AppendUvarint(dst, uint64(e.ChangeCount))
	}
	return dst
}

// AppendChange appends the key, the author and the values of a Change in the form that ParseEvents reads.
func (e *Event) AppendChange(dst []byte) []byte {
	return (&Event{Kind: Change, Key: e.Key, Author: e.Author, Old: e.Old, New: e.New}).appendTo(dst)
}

// ParseEvents returns the events that Event.AppendChange has encoded. They refer to data.
func ParseEvents(data []byte) (events []Event, err error) {
	for len(data) > 0 && err == nil {
		events = append(events, Event{})
		data, err = events[len(events)-1].parse(data)
	}
	return events, err
}

// parse sets the fields that appendTo has encoded at the start of data.
func (e *Event) parse(data []byte) (rest []byte, err error) {
	reader, isValid := wire.MakeReader(data), true
	head := reader.ReadOctet()
	e.Kind = Kind(head &^ (kindHasTransaction | kindIsAbridged | kindHasAuthor))
	isAbridged, keySize := head&kindIsAbridged != 0, kv.KeySize
	if isAbridged {
		keySize = zoneSize
	}
	if reader.ReadFixed(e.Key[:keySize]); head&kindHasTransaction != 0 {
		reader.ReadFixed(e.Transaction[:])
	}
	if head&kindHasAuthor != 0 {
		var author [kv.AuthorIDSize]byte
		reader.ReadFixed(author[:])
		e.Author = kv.AuthorID(binary.BigEndian.Uint32(author[:]))
	}
	if isAbridged {
		var digest [8]byte
		reader.ReadFixed(digest[:])
		e.abstract = Abstract{binary.BigEndian.Uint64(digest[:]), uint32(reader.ReadNumber()), uint32(reader.ReadNumber()), uint32(reader.ReadNumber())}
		isValid = e.Kind == Change && e.IsAbridged()
	} else if e.Kind == Change {
		e.Old = reader.ReadField()
		prefixSize, suffixSize, oldSize := reader.ReadNumber(), reader.ReadNumber(), uint64(len(e.Old))
		if middle := reader.ReadField(); max(prefixSize, suffixSize) <= oldSize {
			e.New = slices.Concat(e.Old[:prefixSize], middle, e.Old[oldSize-suffixSize:])
		} else {
			isValid = false
		}
	}
	if e.Kind == Commit {
		e.ChangeCount = uint32(reader.ReadNumber())
	}
	if !isValid || reader.IsInvalid() || e.Kind < Change || e.Kind > Commit {
		return nil, ErrLost
	}
	return reader.GetRest(), nil
}

// getHeaderSize returns the offset of the events in a record or a counter, or 0 for another value.
func getHeaderSize(value []byte) int {
	switch {
	case hasHeader(value, ringCounterFormat, ringCounterHeaderSize):
		return ringCounterHeaderSize
	case hasHeader(value, counterFormat, counterHeaderSize) || hasHeader(value, ringRecordFormat, counterHeaderSize+1):
		return counterHeaderSize
	case hasHeader(value, recordFormat, 3):
		return 2
	default:
		return 0
	}
}

// parseRecord appends the events of a record or a counter, the first of which is at location.
func parseRecord(events []Event, value []byte, location Event) (_ []Event, err error) {
	headerSize := getHeaderSize(value)
	if value = value[headerSize:]; headerSize == 0 {
		return nil, ErrLost
	}
	for ; len(value) > 0 && err == nil; location.Position++ {
		index, length := binary.Uvarint(value)
		if length <= 0 || length == len(value) {
			return nil, ErrLost
		}
		location.Version = kv.Index(index)
		events = append(events, location)
		value, err = events[len(events)-1].parse(value[length:])
	}
	return events, err
}
