package zone

import (
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// A WKS record replaces the one with the same address and protocol, which are its first bytes (RFC 2136, section 1.1.5).
const typeWKS, wksKeySize = 11, 5

// rrsetEdit holds the changes of one RRset apart from its stored records, so that a change costs a binary search at most.
type rrsetEdit struct {
	// stored is sorted by CompareRecords.
	stored []Record
	// edits is indexed by makeDataKey. Each takes the place of the stored record with the same data.
	edits map[string]recordEdit
	count int
	// wksRecords lists the records by their address and protocol, once one is added. Some may have been deleted.
	wksRecords map[string][]Record
	// ttl replaces that of every record if hasTTL is set.
	ttl    uint32
	hasTTL bool
}

type recordEdit struct {
	Record
	isPresent bool
}

func compareRecordValues(a, b Record) int { return CompareRecords(&a, &b) }

// makeDataKey returns a string that is equal for two records of an RRset if compareData finds them equal.
func makeDataKey(record *Record) string {
	start, end, isValid := getDataLayout(record.Type).findNames(record.Data)
	if !isValid || start == end {
		return string(record.Data)
	}
	return string(append(dnswire.AppendLower(slices.Clip(record.Data[:start]), record.Data[start:end]), record.Data[end:]...))
}

func (s *rrsetEdit) hasRecord(record *Record) bool {
	if edit, isEdited := s.edits[makeDataKey(record)]; isEdited {
		return edit.isPresent
	}
	_, isStored := slices.BinarySearchFunc(s.stored, *record, compareRecordValues)
	return isStored
}

// setRecord adds record or deletes it. It replaces one with the same data.
func (s *rrsetEdit) setRecord(record *Record, isPresent bool) {
	if wasPresent := s.hasRecord(record); isPresent && !wasPresent {
		s.count++
	} else if wasPresent && !isPresent {
		s.count--
	}
	if s.edits == nil {
		s.edits = map[string]recordEdit{}
	}
	s.edits[makeDataKey(record)] = recordEdit{*record, isPresent}
}

// addRecord adds record, and gives the RRset its TTL.
func (s *rrsetEdit) addRecord(record *Record) {
	if record.Type == typeWKS {
		s.replaceWKS(record)
	}
	s.setRecord(record, true)
	s.ttl, s.hasTTL = record.TTL, record.Type != dns.TypeRRSIG
}

// replaceWKS deletes the records that record replaces.
func (s *rrsetEdit) replaceWKS(record *Record) {
	getKey := func(record *Record) string { return string(record.Data[:min(len(record.Data), wksKeySize)]) }
	if s.wksRecords == nil {
		s.wksRecords = map[string][]Record{}
		for _, stored := range s.stored {
			s.wksRecords[getKey(&stored)] = append(s.wksRecords[getKey(&stored)], stored)
		}
	}
	for _, replaced := range s.wksRecords[getKey(record)] {
		s.setRecord(&replaced, false)
	}
	s.wksRecords[getKey(record)] = []Record{*record}
}

// appendRecords appends the records in the order of CompareRecords.
func (s *rrsetEdit) appendRecords(dst []Record) []Record {
	edits, stored, start := make([]recordEdit, 0, len(s.edits)), s.stored, len(dst)
	for _, edit := range s.edits {
		edits = append(edits, edit)
	}
	slices.SortFunc(edits, func(a, b recordEdit) int { return CompareRecords(&a.Record, &b.Record) })
	for _, edit := range edits {
		index, isStored := slices.BinarySearchFunc(stored, edit.Record, compareRecordValues)
		if dst, stored = append(dst, stored[:index]...), stored[index:]; isStored {
			stored = stored[1:]
		}
		if edit.isPresent {
			dst = append(dst, edit.Record)
		}
	}
	dst = append(dst, stored...)
	for index := start; index < len(dst) && s.hasTTL; index++ {
		dst[index].TTL = s.ttl
	}
	return dst
}
