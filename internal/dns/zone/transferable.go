package zone

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/miekg/dns"
)

// The RFCs allow a KEY record beside a CNAME record, and names that a DNAME record hides. Knot DNS rejects every transfer of a zone that has
// either, so an update with Update.KeepsTransferable must not create them. It may still change a stripe that already has them.
// The same holds for several NSEC3PARAM records at the apex, and with BIND for several RESINFO records or many types at one name.

// checkTransferableData refuses valid data for which Knot DNS rejects a transfer.
func (r *Record) checkTransferableData(apex []byte) error {
	switch {
	case r.Type == dns.TypeNSEC3PARAM && len(r.Name) == len(apex) && len(r.Data) > 0 && r.Data[0] > dns.SHA1:
		return errors.New("secondaries reject an NSEC3PARAM record at the apex whose hash algorithm is above 1")
	case r.Type == dns.TypeNULL && len(r.Data) == 0:
		return errors.New("secondaries reject a NULL record without data")
	case r.Type == dns.TypeLOC && len(r.Data) > 0 && r.Data[0] != 0:
		return errors.New("secondaries reject a LOC record whose version is not 0")
	default:
		return nil
	}
}

// isUntransferable takes the sorted records of one stripe. parent, unless nil, is a name with children in other stripes.
// A DNAME record at the apex does not count, because no stripe shows whether the apex has children. Package update checks that.
func (e *editor) isUntransferable(records []Record, parent []byte) bool {
	var dnameOwners map[string]bool
	var aliasName []byte
	for index := range records {
		record := &records[index]
		switch record.Type {
		case dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3:
			if !e.hasNoChain {
				continue // The signer removes those of a deleted name later.
			}
		case dns.TypeRESINFO, dns.TypeNSEC3PARAM:
			isSingleton := record.Type == dns.TypeRESINFO || e.isApex(record.Name)
			if isSingleton && index > 0 && compareRRsets(&records[index-1], record) == 0 {
				return true
			}
		case typeCNAME:
			aliasName = record.Name
		case dns.TypeKEY:
			if bytes.Equal(record.Name, aliasName) {
				return true
			}
		case typeDNAME:
			if dnameOwners == nil {
				dnameOwners = map[string]bool{}
			}
			dnameOwners[string(record.Name)] = len(record.Name) > len(e.apex)
		}
		for name := record.Name; dnameOwners != nil && len(name) > 1; {
			if name = TrimLabel(name); dnameOwners[string(name)] {
				return true
			}
		}
	}
	return dnameOwners[string(parent)]
}

// becomesUntransferable compares the present records with oldRecords.
func (e *editor) becomesUntransferable(oldRecords []Record) bool {
	var parent []byte
	if e.isSplitPoint && !e.IsChildless {
		parent = e.stripe
	}
	return e.keepsTransferable && (e.isUntransferable(e.Records, parent) && !e.isUntransferable(oldRecords, parent) || e.addsTooManyTypes(oldRecords))
}

// maxTypesPerName follows from BIND's default of 100 for max-types-per-name, which counts the signatures of a type as a further type.
// It leaves room for the five types that signing adds, also in an unsigned zone, which can be signed later.
const maxTypesPerName = 100/2 - 5

// addsTooManyTypes reports whether a name has over maxTypesPerName types, and more than in oldRecords.
func (e *editor) addsTooManyTypes(oldRecords []Record) bool {
	oldCounts := e.findExcessTypeCounts(oldRecords)
	for name, typeCount := range e.findExcessTypeCounts(e.Records) {
		if typeCount > oldCounts[name] {
			return true
		}
	}
	return false
}

// findExcessTypeCounts takes sorted records, and returns the number of types of each name that has over maxTypesPerName.
func (e *editor) findExcessTypeCounts(records []Record) (counts map[string]int) {
	for len(records) > maxTypesPerName {
		name, recordCount := records[0].Name, 1
		for recordCount < len(records) && bytes.Equal(records[recordCount].Name, name) {
			recordCount++
		}
		if recordCount > maxTypesPerName {
			if typeCount := e.countTypes(records[:recordCount]); typeCount > maxTypesPerName {
				if counts == nil {
					counts = map[string]int{}
				}
				counts[string(name)] = typeCount
			}
		}
		records = records[recordCount:]
	}
	return counts
}

// countTypes takes the records of one name. It omits the types that signing adds, and counts a client's signature as the type that it covers.
func (e *editor) countTypes(records []Record) int {
	types := map[uint16]bool{}
	for index := range records {
		if record := &records[index]; record.Type != dns.TypeRRSIG {
			types[record.Type] = true
		} else if e.hasNoChain && len(record.Data) >= 2 {
			types[binary.BigEndian.Uint16(record.Data)] = true
		}
	}
	for _, added := range [...]uint16{dns.TypeNSEC, dns.TypeNSEC3PARAM, dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY} {
		delete(types, added)
	}
	return len(types)
}

// AddsChildBelowDNAME reports whether the change gives a split point that has a DNAME record its first child.
func (c *ValueChange) AddsChildBelowDNAME(apex []byte) bool {
	if !IsStripe(c.Old) {
		return false
	}
	if _, view, _ := parseHeader(c.Old); !view.isChildless {
		return false
	}
	stripe, err := DecodeStripe(c.New, c.Name, apex)
	return err == nil && !stripe.IsChildless &&
		slices.ContainsFunc(stripe.Records, func(record Record) bool { return record.IsDNAMEAt(c.Name) })
}

// IsDNAMEAt reports whether the record is a DNAME record with the owner name.
func (r *Record) IsDNAMEAt(name []byte) bool { return r.Type == typeDNAME && bytes.Equal(r.Name, name) }

// HasApexDNAME reports whether value, which is empty or the stripe of apex, has a DNAME record at apex.
func HasApexDNAME(value, apex []byte) (bool, error) {
	records, err := ListRecords(value, apex)
	return slices.ContainsFunc(records, func(record Record) bool { return record.IsDNAMEAt(apex) }), err
}

// CreatesNameBelow reports whether a name below apex has records only in c.New. A value that is no stripe has no records.
func (c *ValueChange) CreatesNameBelow(apex []byte) (bool, error) {
	oldNames, oldErr := listNamesBelow(c.Old, apex)
	newNames, newErr := listNamesBelow(c.New, apex)
	if err := errors.Join(oldErr, newErr); err != nil {
		return false, err
	}
	for name := range newNames {
		if !oldNames[name] {
			return true, nil
		}
	}
	return false, nil
}

func listNamesBelow(value, apex []byte) (map[string]bool, error) {
	if !IsStripe(value) {
		return nil, nil
	}
	records, err := ListRecords(value, apex)
	names := map[string]bool{}
	for _, record := range records {
		if len(record.Name) > len(apex) {
			names[string(record.Name)] = true
		}
	}
	return names, err
}
