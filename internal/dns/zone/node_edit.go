package zone

import (
	"maps"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// A WKS record replaces the one with the same address and protocol, which are its first bytes (RFC 2136, section 1.1.5).
const typeWKS, wksKeySize = 11, 5

// nodeEdit holds the records of one name while changes are applied to them. Each change takes constant time, however large the
// name is, because a leader evaluates in the loop that serves all its shards.
type nodeEdit struct {
	isApex bool
	// hadDNAMEAtCut says that the name had the pair that only CheckStoredRecords allows. Either RRset may then be replaced.
	hadDNAMEAtCut bool
	// rrsets has no empty element.
	rrsets map[uint16]*rrsetEdit
	// aliasConflictCount is the number of rrsets that exclude a CNAME record.
	aliasConflictCount int
}

type rrsetEdit struct {
	// records is indexed by makeDataKey.
	records map[string]Record
	// wksKeys lists the keys of the WKS records by their address and protocol. Some may have been deleted.
	wksKeys map[string][]string
	// ttl replaces that of every record if hasTTL is set.
	ttl    uint32
	hasTTL bool
}

func newNodeEdit(records []Record, isApex bool) *nodeEdit {
	node := &nodeEdit{isApex: isApex, rrsets: map[uint16]*rrsetEdit{}}
	for index := range records {
		node.putRecord(&records[index])
	}
	node.hadDNAMEAtCut = node.rrsets[typeDNAME] != nil && node.rrsets[typeNS] != nil
	return node
}

// makeDataKey returns a string that is equal for two records of an RRset if compareData finds them equal.
func makeDataKey(record *Record) string {
	start, end, isValid := getDataLayout(record.Type).findNames(record.Data)
	if !isValid || start == end {
		return string(record.Data)
	}
	return string(append(dnswire.AppendLower(slices.Clip(record.Data[:start]), record.Data[start:end]), record.Data[end:]...))
}

func getWKSKey(record *Record) string { return string(record.Data[:min(len(record.Data), wksKeySize)]) }

func (n *nodeEdit) countAliasConflicts(recordType uint16) int {
	if recordType != typeCNAME && areConflicting(typeCNAME, recordType, n.isApex) {
		return 1
	}
	return 0
}

// isConflicting reports whether the name has another type that excludes recordType.
func (n *nodeEdit) isConflicting(recordType uint16) bool {
	if recordType == typeCNAME {
		return n.aliasConflictCount > 0
	}
	return slices.ContainsFunc([]uint16{typeCNAME, typeDNAME, typeNS}, func(other uint16) bool {
		return other != recordType && n.rrsets[other] != nil && areConflicting(recordType, other, n.isApex || n.hadDNAMEAtCut)
	})
}

// putRecord adds record, or replaces the one with the same data.
func (n *nodeEdit) putRecord(record *Record) *rrsetEdit {
	set, key := n.rrsets[record.Type], makeDataKey(record)
	if set == nil {
		set = &rrsetEdit{records: map[string]Record{}}
		n.rrsets[record.Type] = set
		n.aliasConflictCount += n.countAliasConflicts(record.Type)
	}
	if set.records[key] = *record; record.Type == typeWKS {
		if set.wksKeys == nil {
			set.wksKeys = map[string][]string{}
		}
		set.wksKeys[getWKSKey(record)] = append(set.wksKeys[getWKSKey(record)], key)
	}
	return set
}

// addRecord takes any type but SOA. It returns false if the record is ignored.
func (n *nodeEdit) addRecord(record *Record, isStrict bool) bool {
	switch set := n.rrsets[record.Type]; {
	case n.isConflicting(record.Type):
		return false
	case set == nil:
	case record.Type == typeWKS:
		for _, key := range set.wksKeys[getWKSKey(record)] {
			delete(set.records, key)
		}
		delete(set.wksKeys, getWKSKey(record))
	case isSingleton(record.Type):
		// Only RFC 2136 lets an addition replace a record.
		if _, isPresent := set.records[makeDataKey(record)]; isStrict && !isPresent {
			return false
		}
		clear(set.records)
	}
	set := n.putRecord(record)
	set.ttl, set.hasTTL = record.TTL, record.Type != dns.TypeRRSIG
	return true
}

func (n *nodeEdit) deleteRRset(recordType uint16) {
	if n.rrsets[recordType] != nil {
		delete(n.rrsets, recordType)
		n.aliasConflictCount -= n.countAliasConflicts(recordType)
	}
}

// deleteRecords leaves the apex its SOA record. Unless isStrict is set, it also leaves it an NS record (RFC 2136, section 3.4.2).
func (n *nodeEdit) deleteRecords(change *Change, isStrict bool) {
	switch set := n.rrsets[change.Type]; {
	case change.Kind == DeleteName:
		previous := n.rrsets
		n.rrsets, n.aliasConflictCount = map[uint16]*rrsetEdit{}, 0
		for _, recordType := range []uint16{typeSOA, typeNS} {
			if n.isApex && previous[recordType] != nil {
				n.rrsets[recordType] = previous[recordType]
				n.aliasConflictCount += n.countAliasConflicts(recordType)
			}
		}
	case set == nil || n.isApex && change.Type == typeSOA:
	case n.isApex && change.Type == typeNS && !isStrict && (change.Kind == DeleteRRset || len(set.records) == 1):
	case change.Kind == DeleteRRset:
		n.deleteRRset(change.Type)
	default:
		if delete(set.records, makeDataKey(&change.Record)); len(set.records) == 0 {
			n.deleteRRset(change.Type)
		}
	}
}

// findSOA returns the name's SOA record, or nil.
func (n *nodeEdit) findSOA() *Record {
	if set := n.rrsets[typeSOA]; set != nil {
		return &slices.Collect(maps.Values(set.records))[0]
	}
	return nil
}

// appendRecords appends the records in the order of CompareRecords.
func (n *nodeEdit) appendRecords(dst []Record) []Record {
	start := len(dst)
	for _, set := range n.rrsets {
		for _, record := range set.records {
			if set.hasTTL {
				record.TTL = set.ttl
			}
			dst = append(dst, record)
		}
	}
	slices.SortFunc(dst[start:], func(a, b Record) int { return CompareRecords(&a, &b) })
	return dst
}
