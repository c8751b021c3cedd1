package zone

import (
	"maps"
	"slices"
	"sort"
)

// nodeEdit holds the records of one name while changes are applied to them. Each change costs a few binary searches, however large the
// name is, because a leader evaluates in the loop that serves all its shards.
type nodeEdit struct {
	isApex bool
	// hadDNAMEAtCut says that the name had the pair that only CheckStoredRecords allows. Either RRset may then be replaced.
	hadDNAMEAtCut bool
	// stored is sorted by CompareRecords. Each element of rrsets takes the place of its records of that type.
	stored []Record
	rrsets map[uint16]*rrsetEdit
	// aliasConflictCount is the number of records that exclude a CNAME record.
	aliasConflictCount int
}

func newNodeEdit(records []Record, isApex bool) *nodeEdit {
	node := &nodeEdit{isApex: isApex, stored: records, rrsets: map[uint16]*rrsetEdit{}}
	for index := range records {
		node.addAliasConflicts(records[index].Type, 1)
	}
	node.hadDNAMEAtCut = node.countRecords(typeDNAME) > 0 && node.countRecords(typeNS) > 0
	return node
}

// findType returns the range of the sorted records of one name that have recordType.
func findType(records []Record, recordType uint16) (start, end int) {
	return sort.Search(len(records), func(index int) bool { return records[index].Type >= recordType }),
		sort.Search(len(records), func(index int) bool { return records[index].Type > recordType })
}

func (n *nodeEdit) countRecords(recordType uint16) int {
	if set := n.rrsets[recordType]; set != nil {
		return set.count
	}
	start, end := findType(n.stored, recordType)
	return end - start
}

func (n *nodeEdit) getRRset(recordType uint16) *rrsetEdit {
	if n.rrsets[recordType] == nil {
		start, end := findType(n.stored, recordType)
		n.rrsets[recordType] = &rrsetEdit{stored: n.stored[start:end], count: end - start}
	}
	return n.rrsets[recordType]
}

// editRRset applies edit to the RRset of recordType.
func (n *nodeEdit) editRRset(recordType uint16, edit func(*rrsetEdit)) {
	set := n.getRRset(recordType)
	previousCount := set.count
	edit(set)
	n.addAliasConflicts(recordType, set.count-previousCount)
}

func (n *nodeEdit) addAliasConflicts(recordType uint16, count int) {
	if recordType != typeCNAME && areConflicting(typeCNAME, recordType, n.isApex) {
		n.aliasConflictCount += count
	}
}

// isConflicting reports whether the name has another type that excludes recordType.
func (n *nodeEdit) isConflicting(recordType uint16) bool {
	if recordType == typeCNAME {
		return n.aliasConflictCount > 0
	}
	return slices.ContainsFunc([]uint16{typeCNAME, typeDNAME, typeNS}, func(other uint16) bool {
		return other != recordType && areConflicting(recordType, other, n.isApex || n.hadDNAMEAtCut) && n.countRecords(other) > 0
	})
}

// addRecord takes any type but SOA. It returns false if the record is ignored.
func (n *nodeEdit) addRecord(record *Record, isStrict bool) bool {
	switch {
	case n.isConflicting(record.Type):
		return false
	case !isSingleton(record.Type):
		n.editRRset(record.Type, func(set *rrsetEdit) { set.addRecord(record) })
	case isStrict && n.countRecords(record.Type) > 0 && !n.getRRset(record.Type).hasRecord(record):
		return false // Only RFC 2136 lets an addition replace a record.
	default:
		n.replaceRRset(record)
	}
	return true
}

// replaceRRset makes record the only one of its type.
func (n *nodeEdit) replaceRRset(record *Record) {
	n.editRRset(record.Type, func(set *rrsetEdit) { *set = rrsetEdit{stored: []Record{*record}, count: 1} })
}

func (n *nodeEdit) deleteRRset(recordType uint16) {
	n.editRRset(recordType, func(set *rrsetEdit) { *set = rrsetEdit{} })
}

// deleteRecords leaves the apex its SOA record. Unless isStrict is set, it also leaves it an NS record (RFC 2136, section 3.4.2).
func (n *nodeEdit) deleteRecords(change *Change, isStrict bool) {
	switch {
	case change.Kind == DeleteName:
		kept := map[uint16]*rrsetEdit{}
		if n.isApex {
			kept[typeSOA], kept[typeNS] = n.getRRset(typeSOA), n.getRRset(typeNS)
		}
		n.stored, n.rrsets, n.aliasConflictCount = nil, kept, 0
		for recordType, set := range kept {
			n.addAliasConflicts(recordType, set.count)
		}
	case n.isApex && change.Type == typeSOA:
	case n.isApex && change.Type == typeNS && !isStrict && (change.Kind == DeleteRRset || n.countRecords(typeNS) == 1):
	case change.Kind == DeleteRRset:
		n.deleteRRset(change.Type)
	default:
		n.editRRset(change.Type, func(set *rrsetEdit) { set.setRecord(&change.Record, false) })
	}
}

// findSOA returns the name's SOA record, or nil.
func (n *nodeEdit) findSOA() *Record { return FindSOA(n.getRRset(typeSOA).appendRecords(nil)) }

// appendRecords appends the records in the order of CompareRecords.
func (n *nodeEdit) appendRecords(dst []Record) []Record {
	stored := n.stored
	for _, recordType := range slices.Sorted(maps.Keys(n.rrsets)) {
		start, end := findType(stored, recordType)
		dst, stored = n.rrsets[recordType].appendRecords(append(dst, stored[:start]...)), stored[end:]
	}
	return append(dst, stored...)
}
