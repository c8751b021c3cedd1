package kv

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
)

// journalTailFormat is the first number of an encoded JournalTail.
const journalTailFormat = 2

// JournalTail is the Output of a WriteFetch, or of a WriteResume whose Key is in JournalZone. It spares the writer the quorum reads of what the
// shard has journaled since the last such write. It may be incomplete, and a leader of Format3 sends none.
type JournalTail struct {
	// Version is that of Key at some moment after the request. Value is the acknowledged value of that version, or nil if the leader
	// has not written it lately.
	Version Index
	Value   []byte
	// Records holds other values that acknowledged evaluations have stored in JournalZone, in order.
	Records []Item
	// Timestamps dates the acknowledgements since the leader's last tail, in ascending order of Index.
	Timestamps []AcknowledgementAge
}

// AcknowledgementAge says that no entry from Index on was acknowledged more than Age before the reply. Age has whole milliseconds.
type AcknowledgementAge struct {
	Index Index
	Age   time.Duration
}

// Encode returns the wire form.
func (t *JournalTail) Encode() []byte {
	size := 32 + len(t.Value) + 8*len(t.Timestamps)
	for index := range t.Records {
		size += KeySize + 3 + len(t.Records[index].Value)
	}
	w := make(wire.Writer, 0, size)
	w.PutNumbers(journalTailFormat, uint64(t.Version))
	w.PutBytes(t.Value)
	w.PutNumbers(uint64(len(t.Records)))
	for index := range t.Records {
		w.PutFixed(t.Records[index].Key[:])
		w.PutBytes(t.Records[index].Value)
	}
	w.PutNumbers(uint64(len(t.Timestamps)))
	for _, timestamp := range t.Timestamps {
		w.PutNumbers(uint64(timestamp.Index), uint64(timestamp.Age.Milliseconds()))
	}
	return w
}

// ParseJournalTail returns the zero value unless encoded is a result of Encode. The values alias encoded.
func ParseJournalTail(encoded []byte) (tail JournalTail) {
	r := wire.MakeReader(encoded)
	if r.ReadNumber() != journalTailFormat {
		return JournalTail{}
	}
	tail.Version, tail.Value = Index(r.ReadNumber()), r.ReadBytes()
	tail.Records = wire.ReadList(&r, KeySize, func(record *Item) {
		r.ReadFixed(record.Key[:])
		record.Value = r.ReadBytes()
	})
	tail.Timestamps = wire.ReadList(&r, 2, func(timestamp *AcknowledgementAge) {
		timestamp.Index, timestamp.Age = Index(r.ReadNumber()), time.Duration(uint32(r.ReadNumber()))*time.Millisecond
	})
	if !r.IsComplete() {
		return JournalTail{}
	}
	return tail
}

// AsksForJournalTail reports whether the result of w has a JournalTail, which does not fit a datagram.
func (w *Write) AsksForJournalTail() bool {
	return w.Kind == WriteResume && w.Key.Zone() == JournalZone || w.Kind == WriteFetch
}

// TailAbridger may replace the values of the Records of a JournalTail by shorter ones. request is the Data of the write. It
// runs at the shard's leader, must not block or panic, and must not modify a value.
type TailAbridger func(records []Item, request []byte)
