package zone

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"
)

// An update can write an RRset without changing it. A command that keeps later updates must know of that too, so the journal gets a
// *note*: a stripe with one record of the reserved type typeUnchanged for each such RRset, whose data is the RRset's type. An event has
// the note as its old and its new value, so every other reader, of any release, finds no change in it.

const (
	typeUnchanged = dns.TypeReserved
	// MaxNoteSize keeps a note and two values of its stripe within one lock. A larger note is replaced by one for all RRsets at the name of the stripe.
	MaxNoteSize = 60 << 10
)

// MakeNote returns the note for the operations that have led from oldValue to newValue, or nil if they have changed every RRset that they name.
// The deletion of a name always gets the type ANY, because it also writes the RRsets that the name does not have.
func MakeNote(oldValue, newValue []byte, operations []Operation) []byte {
	var e editor
	var changes []Change
	for _, encoded := range operations {
		operation, _ := decodeOperation(encoded.Data)
		e.operationHeader, changes = operation.operationHeader, append(changes, operation.changes...)
	}
	if len(changes) == 0 {
		return nil
	}
	// Evaluate has decoded the operations and the values.
	oldRecords, _ := ListRecords(oldValue, e.apex)
	e.Records, _ = ListRecords(newValue, e.apex)
	return e.makeNote(changes, oldRecords)
}

func (e *editor) makeNote(changes []Change, oldRecords []Record) []byte {
	written := make([]Record, 0, 8)
	for index := range changes {
		rrset := Record{Name: changes[index].Name, Type: changes[index].Type}
		if changes[index].Kind == DeleteName {
			rrset.Type = dns.TypeANY
		}
		written = append(written, rrset)
	}
	compare := func(a, b Record) int { return cmp.Or(compareNames(a.Name, b.Name), cmp.Compare(a.Type, b.Type)) }
	slices.SortFunc(written, compare)
	note, before := Stripe{Name: e.stripe}, editor{Stripe: Stripe{Records: oldRecords}}
	for _, rrset := range slices.CompactFunc(written, func(a, b Record) bool { return compare(a, b) == 0 }) {
		if rrset.Type == dns.TypeANY || slices.EqualFunc(before.listRRset(rrset.Name, rrset.Type), e.listRRset(rrset.Name, rrset.Type), func(a, b Record) bool {
			return a.Type == b.Type && a.TTL == b.TTL && bytes.Equal(a.Data, b.Data)
		}) {
			note.Records = append(note.Records, makeNoteRecord(rrset.Name, rrset.Type))
		}
	}
	if len(note.Records) == 0 {
		return nil
	}
	value, err := note.AppendValue(nil, e.apex)
	if err != nil || len(value) > MaxNoteSize {
		note.Records = []Record{makeNoteRecord(e.stripe, dns.TypeANY)}
		value, _ = note.AppendValue(nil, e.apex) // One record fits.
	}
	return value
}

func makeNoteRecord(name []byte, recordType uint16) Record {
	return Record{Name: name, Type: typeUnchanged, Data: binary.BigEndian.AppendUint16(nil, recordType)}
}

func (e *editor) listRRset(name []byte, recordType uint16) []Record {
	start, end := e.findNode(name)
	node := e.Records[start:end]
	start, end = findType(node, recordType)
	return node[start:end]
}

// ListUnchanged returns the name and the type of each RRset of a note, where ANY stands for all RRsets of the name. It returns none for
// the values of any other event.
func ListUnchanged(oldValue, newValue, apex []byte) (rrsets []Record) {
	if !bytes.Equal(oldValue, newValue) {
		return nil
	}
	records, _ := ListRecords(newValue, apex) // A malformed value is no note.
	for _, record := range records {
		if record.Type == typeUnchanged && len(record.Data) == 2 {
			rrsets = append(rrsets, Record{Name: record.Name, Type: binary.BigEndian.Uint16(record.Data)})
		}
	}
	return rrsets
}
