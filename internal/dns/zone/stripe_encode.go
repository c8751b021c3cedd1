package zone

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// The stripe format, whose version is its tag. Integers are unsigned varints.
//
//	stripe = TagStripe labels(name relative to the apex) 0 [stored_at, apex only] [split record] [childless] rrset...
//	rrset  = head [labels(owner relative to the stripe) 0] [type] [ttl] body_length body
//	head   = has_owner:1 ttl_code:3 type_code:4
//
// A code indexes commonTTLs or commonTypes; 0 means that the field follows. Without has_owner the
// owner is the previous one, at first the stripe's name. The body is the concatenated addresses for
// A and AAAA, a list of labels and a suffix token for types whose data is one name, and otherwise a
// list of length and data.
const (
	headHasOwner = 0x80
	headTTLShift = 4
	headTTLMask  = 0x07
	headTypeMask = 0x0f

	suffixRoot   = 0x00
	suffixApex   = 0x40
	suffixStripe = 0x41
	// suffixPrevious plus n is the previous name of the RRset without its first n labels.
	suffixPrevious = 0x80
)

// MaxStripeSize is the largest encoded stripe in bytes: under half of kv.MaxValueSize, because an
// intent holds two stripes.
const MaxStripeSize = 480 << 10

// Both tables are part of the format.
var (
	commonTTLs  = [headTTLMask + 1]uint32{1: 60, 300, 900, 3600, 7200, 86400, 172800}
	commonTypes = [headTypeMask + 1]uint16{
		1: typeA, typeNS, typeCNAME, typeSOA, dns.TypePTR, dns.TypeMX, dns.TypeTXT, typeAAAA,
		dns.TypeSRV, dns.TypeNAPTR, dns.TypeDS, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeHTTPS, dns.TypeCAA,
	}
)

// Stripe is the decoded content of one stored value.
type Stripe struct {
	Name []byte
	// Records are valid, at or below Name, and sorted by CompareRecords.
	Records []Record
	// StoredAt is SOA.StoredAt in the apex stripe, and otherwise 0.
	StoredAt    int64
	SplitRecord SplitRecord
	// IsChildless says that the stripe is that of a split point, and that none of its children exists.
	IsChildless bool
}

// AppendValue appends the encoded stripe. The error wraps ErrTooLarge.
func (s *Stripe) AppendValue(dst, apex []byte) ([]byte, error) {
	start := len(dst)
	dst = appendRelativeName(append(dst, byte(kv.TagStripe)), s.Name, apex)
	if len(s.Name) == len(apex) {
		dst = binary.AppendUvarint(dst, uint64(s.StoredAt))
	}
	if dst = s.SplitRecord.appendTo(dst); s.IsChildless {
		dst = append(dst, childlessMark...)
	}
	owner := s.Name
	for records := s.Records; len(records) > 0; {
		count := 1
		// Only RRSIG records of one name and type differ in TTL.
		for count < len(records) && compareRRsets(&records[0], &records[count]) == 0 && records[0].TTL == records[count].TTL {
			count++
		}
		dst = s.appendHead(dst, &records[0], owner)
		dst = s.appendBody(dst, records[:count], apex)
		owner, records = records[0].Name, records[count:]
	}
	if size := len(dst) - start; size > MaxStripeSize {
		return dst[:start], fmt.Errorf("%w: the stripe %s needs %d bytes, at most %d are allowed", ErrTooLarge, FormatName(s.Name), size, MaxStripeSize)
	}
	return dst, nil
}

func appendRelativeName(dst, name, ancestor []byte) []byte {
	return append(append(dst, name[:len(name)-len(ancestor)]...), 0)
}

func (s *Stripe) appendHead(dst []byte, record *Record, previousOwner []byte) []byte {
	typeCode := slices.Index(commonTypes[1:], record.Type) + 1
	ttlCode := slices.Index(commonTTLs[1:], record.TTL) + 1
	head := byte(ttlCode<<headTTLShift | typeCode)
	if bytes.Equal(record.Name, previousOwner) {
		dst = append(dst, head)
	} else {
		dst = appendRelativeName(append(dst, head|headHasOwner), record.Name, s.Name)
	}
	if typeCode == 0 {
		dst = binary.AppendUvarint(dst, uint64(record.Type))
	}
	if ttlCode == 0 {
		dst = binary.AppendUvarint(dst, uint64(record.TTL))
	}
	return dst
}

func (s *Stripe) appendBody(dst []byte, records []Record, apex []byte) []byte {
	start := len(dst)
	var previous []byte
	for index := range records {
		switch record := &records[index]; {
		case getFixedSize(record.Type) > 0:
			dst = append(dst, record.Data...)
		case IsNameType(record.Type):
			dst, previous = s.appendTarget(dst, record.Data, previous, apex), record.Data
		default:
			dst = wire.AppendField(dst, record.Data)
		}
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(dst, start, length[:binary.PutUvarint(length[:], uint64(len(dst)-start))]...)
}

// appendTarget appends name with its longest known suffix replaced by a token.
func (s *Stripe) appendTarget(dst, name, previous, apex []byte) []byte {
	token, suffixLength := byte(suffixRoot), 1
	if IsSubdomain(name, s.Name) {
		token, suffixLength = suffixStripe, len(s.Name)
	} else if IsSubdomain(name, apex) {
		token, suffixLength = suffixApex, len(apex)
	}
	if shared := measureCommonSuffix(name, previous); shared > suffixLength {
		for token, suffixLength = suffixPrevious, shared; len(previous) > shared; previous = TrimLabel(previous) {
			token++
		}
	}
	return append(append(dst, name[:len(name)-suffixLength]...), token)
}

// getFixedSize returns the data length of an address type, and otherwise 0.
func getFixedSize(recordType uint16) int {
	switch recordType {
	case typeA:
		return 4
	case typeAAAA:
		return 16
	default:
		return 0
	}
}

// IsNameType reports whether the type is NS, CNAME, DNAME or PTR, whose data is one name.
func IsNameType(recordType uint16) bool {
	return recordType == typeNS || recordType == typeCNAME || recordType == typeDNAME || recordType == dns.TypePTR
}
