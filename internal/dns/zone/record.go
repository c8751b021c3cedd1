package zone

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/rdata"
)

const (
	// MaxTTL is the highest TTL in seconds (RFC 2181, section 8).
	MaxTTL = math.MaxInt32
	// MaxRRsetSize limits the sum of the data lengths of an RRset, plus 12 bytes for each record.
	// It leaves room for the header, question, EDNS and TSIG in a message of 65,535 bytes.
	MaxRRsetSize = 64000

	// recordOverhead is a compression pointer, type, class, TTL and data length.
	recordOverhead = 12
)

const (
	typeA     = dns.TypeA
	typeNS    = dns.TypeNS
	typeCNAME = dns.TypeCNAME
	typeSOA   = dns.TypeSOA
	typeAAAA  = dns.TypeAAAA
	typeDNAME = dns.TypeDNAME
)

// Record is one resource record of class IN.
type Record struct {
	Name []byte
	// Data is the RDATA in uncompressed wire format.
	Data []byte
	TTL  uint32
	Type uint16
}

// NewRecord converts a record of the DNS library and validates it.
func NewRecord(rr dns.RR) (Record, error) {
	header := rr.Header()
	if header.Class != dns.ClassINET {
		return Record{}, fmt.Errorf("class %s is not supported, expected IN", dns.Class(header.Class))
	}
	// Len underestimates no field, but packing empty data needs one spare byte.
	buffer := make([]byte, dns.Len(rr)+1)
	end, err := dns.PackRR(rr, buffer, 0, nil, false)
	if err != nil {
		return Record{}, fmt.Errorf("invalid %s data: %w", dns.Type(header.Rrtype), err)
	}
	nameLength := MeasureName(buffer)
	if nameLength == 0 {
		return Record{}, fmt.Errorf("invalid owner name %q", header.Name)
	}
	record := Record{
		Name: dnswire.AppendLower(buffer[:0:nameLength], buffer[:nameLength]),
		Type: header.Rrtype, TTL: header.Ttl, Data: buffer[nameLength+10 : end],
	}
	return record, record.Validate()
}

// ClearExcessiveTTL sets a TTL above MaxTTL to 0, which is its meaning (RFC 2181, section 8). It reports whether it did.
func (r *Record) ClearExcessiveTTL() bool {
	isExcessive := r.TTL > MaxTTL
	if isExcessive {
		r.TTL = 0
	}
	return isExcessive
}

// GetMinEncodedSize returns a lower bound of the bytes that the record takes in a stripe.
func (r *Record) GetMinEncodedSize() int {
	if IsNameType(r.Type) {
		return 1
	}
	return max(len(r.Data), 1)
}

// ToRR converts the record to the DNS library's form.
func (r *Record) ToRR() (dns.RR, error) {
	header := dns.RR_Header{
		Name: FormatName(r.Name), Rrtype: r.Type, Class: dns.ClassINET, Ttl: r.TTL, Rdlength: uint16(len(r.Data)),
	}
	rr, _, err := dns.UnpackRRWithHeader(header, r.Data, 0)
	return rr, err
}

// Validate checks that a stripe can hold the record. Every stored record passes it, including those
// that an earlier release accepted and that ValidateInput refuses.
func (r *Record) Validate() error {
	switch {
	case rdata.IsMetaType(r.Type):
		return fmt.Errorf("type %s cannot be stored in a zone", rdata.FormatType(r.Type))
	case r.TTL > MaxTTL:
		return fmt.Errorf("TTL %d exceeds %d", r.TTL, MaxTTL)
	case len(r.Data)+recordOverhead > MaxRRsetSize:
		return fmt.Errorf("record data of %d bytes exceeds %d", len(r.Data), MaxRRsetSize-recordOverhead)
	case !matchesLayout(r.Type, r.Data):
		return cmp.Or(rdata.Validate(r.Type, r.Data), errDataFormat)
	default:
		return nil
	}
}

// ValidateInput checks a record that is about to be added to the zone apex. Beyond Validate, it refuses
// what makes a resolver discard a response, or a secondary the whole zone.
func (r *Record) ValidateInput(apex []byte) error {
	if err := r.Validate(); err != nil {
		return err
	}
	switch {
	case r.Type == typeNS && bytes.HasPrefix(r.Name, []byte(wildcardLabel)):
		return errors.New("an NS record cannot be at a wildcard (RFC 4592, section 4.2)")
	case r.Type == dns.TypeDS && len(r.Name) == len(apex):
		return errors.New("a DS record cannot be at the zone apex: it belongs in the parent zone")
	case r.Type == dns.TypeNSEC3 && !rdata.IsHashLabel(r.Name[1:1+r.Name[0]]):
		return errors.New("the owner of an NSEC3 record must start with a hash in base32hex")
	default:
		return rdata.Validate(r.Type, r.Data)
	}
}

// CompareRecords orders records by owner (ancestors first), type and data. It ignores the TTL, and
// the letter case of names in the data.
func CompareRecords(a, b *Record) int {
	if order := compareRRsets(a, b); order != 0 {
		return order
	}
	return compareData(a.Type, a.Data, b.Data)
}

func compareNames(a, b []byte) int {
	if len(a) != len(b) {
		return cmp.Compare(len(a), len(b))
	}
	return bytes.Compare(a, b)
}

func compareRRsets(a, b *Record) int {
	if order := compareNames(a.Name, b.Name); order != 0 {
		return order
	}
	return cmp.Compare(a.Type, b.Type)
}

// RecordError is a fault that involves one record of a list.
type RecordError struct {
	// Index is the position of the record in the list.
	Index int
	// OtherIndex is the position of the record that it conflicts with, or equals Index.
	OtherIndex int
	Err        error
}

func (e *RecordError) Error() string { return e.Err.Error() }
func (e *RecordError) Unwrap() error { return e.Err }

// ErrTooLarge means that a stripe or an RRset exceeds its size limit.
var ErrTooLarge = errors.New("size limit exceeded")

// isSingleton reports whether a name holds at most one record of the type.
func isSingleton(recordType uint16) bool {
	return recordType == typeCNAME || recordType == typeDNAME || recordType == typeSOA
}

// areConflicting reports whether two different types cannot share a name (RFC 2181, section 10.1;
// RFC 4035, section 2.5; RFC 6672, section 2.3). The hash of one name can equal any other name (RFC 5155, section 7.2.8).
func areConflicting(a, b uint16, isApex bool) bool {
	if b == typeCNAME || b == typeDNAME && a != typeCNAME {
		a, b = b, a
	}
	if a == typeCNAME {
		return b != dns.TypeRRSIG && b != dns.TypeNSEC && b != dns.TypeNSEC3 && b != dns.TypeKEY
	}
	return a == typeDNAME && b == typeNS && !isApex
}

// HasConflictingTypes reports whether two of types cannot share a name below the apex. An update ignores the later of their records.
func HasConflictingTypes(types map[uint16]bool) bool {
	for other := range types {
		for _, exclusive := range []uint16{typeCNAME, typeDNAME} {
			if types[exclusive] && other != exclusive && areConflicting(exclusive, other, false) {
				return true
			}
		}
	}
	return false
}

// CheckRecords verifies the rules that relate the records of one name. The records must be sorted by
// CompareRecords and free of duplicates. A fault is reported as a *RecordError.
func CheckRecords(records []Record, apex []byte) error { return checkRecords(records, apex, false) }

// CheckStoredRecords is CheckRecords for records that are already served, here or by a primary. It allows a DNAME record at
// a zone cut, as BIND does. The cut hides that record.
func CheckStoredRecords(records []Record, apex []byte) error {
	return checkRecords(records, apex, true)
}

func checkRecords(records []Record, apex []byte, allowsDNAMEAtCut bool) error {
	var nodeStart, rrsetSize int
	for index := range records {
		record := &records[index]
		if !bytes.Equal(record.Name, records[nodeStart].Name) {
			nodeStart = index
		}
		if index == nodeStart || !areInSameRRset(record, &records[index-1]) {
			rrsetSize = 0
		}
		rrsetSize += recordOverhead + len(record.Data)
		if rrsetSize > MaxRRsetSize {
			return newRecordError(records, index, index, fmt.Errorf("%w: RRset is larger than %d bytes", ErrTooLarge, MaxRRsetSize))
		}
		if isSingleton(record.Type) {
			if err := checkSingleton(records, nodeStart, index, len(record.Name) == len(apex), allowsDNAMEAtCut); err != nil {
				return err
			}
		}
	}
	return nil
}

// areInSameRRset takes two valid records of one name. RRSIG records form no RRset (RFC 4035, section 2.2), so only those that
// cover the same type count together. Signing therefore makes no valid name exceed MaxRRsetSize.
func areInSameRRset(a, b *Record) bool {
	return a.Type == b.Type && (a.Type != dns.TypeRRSIG || bytes.HasPrefix(a.Data, b.Data[:2]))
}

func checkSingleton(records []Record, nodeStart, index int, isApex, allowsDNAMEAtCut bool) error {
	record := &records[index]
	if record.Type == typeSOA && !isApex {
		return newRecordError(records, index, index, errors.New("SOA record is not at the zone apex"))
	}
	for other := nodeStart; other < len(records) && bytes.Equal(records[other].Name, record.Name); other++ {
		switch otherType := records[other].Type; {
		case other == index:
		case otherType == record.Type:
			return newRecordError(records, index, other, errors.New("more than one record of this type at one name"))
		case areConflicting(record.Type, otherType, isApex || allowsDNAMEAtCut):
			return newRecordError(records, index, other, fmt.Errorf("%s and other data (%s) at one name", rdata.FormatType(record.Type), rdata.FormatType(otherType)))
		}
	}
	return nil
}

func newRecordError(records []Record, index, otherIndex int, cause error) error {
	record := &records[index]
	return &RecordError{index, otherIndex, fmt.Errorf("%s %s: %w", FormatName(record.Name), rdata.FormatType(record.Type), cause)}
}

// GetCoveredType returns the type that an RRSIG record signs, and otherwise the record's own type.
func (r *Record) GetCoveredType() uint16 {
	if r.Type == dns.TypeRRSIG {
		return binary.BigEndian.Uint16(r.Data)
	}
	return r.Type
}

// GetCanonicalData returns the data that a signature covers (RFC 4034, section 6.2; RFC 6840, section 5.1). It may be r.Data.
func (r *Record) GetCanonicalData() []byte {
	layout := getDataLayout(r.Type)
	// An A6 record has a prefix length, the remaining bits of the address, and a name unless that length is 0 (RFC 2874).
	if r.Type == typeA6 && len(r.Data) > 0 {
		layout = dataLayout{prefixSize: 1 + net.IPv6len - int(min(r.Data[0], 8*net.IPv6len))/8, nameCount: 1}
	}
	start, end, isValid := layout.findNames(r.Data)
	if !isValid || start == end || r.Type == dns.TypeNSEC {
		return r.Data
	}
	return append(dnswire.AppendLower(slices.Clone(r.Data[:start]), r.Data[start:end]), r.Data[end:]...)
}

const typeA6 = 38
