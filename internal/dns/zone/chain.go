package zone

import (
	"bytes"
	"crypto/sha1"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// Chain describes the NSEC3 or NSEC chain of a signed zone. Each record of the chain has a *chain key*,
// whose bytewise order is the order of the chain. It is immutable once shared.
type Chain struct {
	// IsHashed is true for NSEC3, whose parameters follow, and false for NSEC.
	IsHashed   bool   `cbor:",omitempty"`
	Iterations uint16 `cbor:",omitempty"`
	Salt       []byte `cbor:",omitempty"`
	// RootCount is the number of equal ranges of chain keys, each of which has a root page. It is 1 for NSEC.
	RootCount uint32
	// HasDeltas lets the leaves of a hashed chain store entries as deltas (page_delta.go).
	HasDeltas bool `cbor:",omitempty"`
	// HasBlocks gives each rootsPerBlock adjacent roots one shard. It needs kv.Format4.
	HasBlocks bool `cbor:",omitempty"`
}

const (
	// hashedLabelLength is the length of an NSEC3 owner's first label.
	hashedLabelLength = 32
	// maxKeySize exceeds the key of a name in which every byte is escaped.
	maxKeySize = 2 * MaxNameLength
	// nsec3FixedSize covers the algorithm, flags, iterations and salt length of NSEC3 and NSEC3PARAM data.
	nsec3FixedSize = 5
	nsec3OptOut    = 1
	typeA6         = 38
)

var hashEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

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

// FindChain returns the chain, without its RootCount, that the records of an apex stripe announce.
// It returns nil for an unsigned zone, which is one whose SOA record has no signature.
func FindChain(records []Record, apex []byte) (*Chain, error) {
	var isSigned, hasNSEC bool
	var chain *Chain
	for index := 0; index < len(records) && len(records[index].Name) == len(apex); index++ {
		switch record := &records[index]; {
		case record.Type == dns.TypeRRSIG:
			isSigned = isSigned || record.GetCoveredType() == typeSOA
		case record.Type == dns.TypeNSEC:
			hasNSEC = true
		// RFC 5155, section 4.1.2: parameters with flags are ignored. A backup may have truncated ones.
		case record.Type == dns.TypeNSEC3PARAM && chain == nil && len(record.Data) >= nsec3FixedSize &&
			record.Data[0] == dns.SHA1 && record.Data[1] == 0:
			chain = &Chain{IsHashed: true, Iterations: binary.BigEndian.Uint16(record.Data[2:]), Salt: slices.Clone(record.Data[nsec3FixedSize:])}
		}
	}
	switch {
	case !isSigned:
		return nil, nil
	case chain != nil:
		return chain, nil
	case hasNSEC:
		return &Chain{}, nil
	default:
		return nil, errors.New("the SOA record is signed (DNSSEC), but the apex has neither an NSEC record nor NSEC3PARAM with algorithm 1 and flags 0")
	}
}

// HasEqualParameters reports whether both chains, either of which may be nil, give names the same keys.
func (c *Chain) HasEqualParameters(other *Chain) bool {
	if c == nil || other == nil {
		return c == other
	}
	return c.IsHashed == other.IsHashed && c.Iterations == other.Iterations && bytes.Equal(c.Salt, other.Salt)
}

// GetType returns the type of the chain's records.
func (c *Chain) GetType() uint16 {
	if c.IsHashed {
		return dns.TypeNSEC3
	}
	return dns.TypeNSEC
}

// AppendKey appends the chain key of name: its hash (RFC 5155, section 5), or else its labels below the
// apex in reverse order, each ending with a 0 byte and with the bytes 0 and 1 escaped (RFC 4034, section 6.1).
func (c *Chain) AppendKey(dst, name, apex []byte) []byte {
	start := len(dst)
	if c.IsHashed {
		for round := 0; round <= int(c.Iterations); round++ {
			dst = append(append(dst[:start], name...), c.Salt...)
			hash := sha1.Sum(dst[start:])
			dst = append(dst[:start], hash[:]...)
			name = dst[start:]
		}
		return dst
	}
	if len(name) <= len(apex) {
		return dst
	}
	dst = c.AppendKey(dst, TrimLabel(name), apex)
	for _, character := range name[1 : 1+name[0]] {
		if character <= 1 {
			dst, character = append(dst, 1), character+1
		}
		dst = append(dst, toLower(character))
	}
	return append(dst, 0)
}

// AppendOwner appends the owner of the chain record that has key.
func (c *Chain) AppendOwner(dst, key, apex []byte) []byte {
	if c.IsHashed {
		return append(hashEncoding.AppendEncode(append(dst, hashedLabelLength), key), apex...)
	}
	for len(key) > 0 {
		labelStart, lengthOffset := bytes.LastIndexByte(key[:len(key)-1], 0)+1, len(dst)
		dst = append(dst, 0)
		for label := key[labelStart : len(key)-1]; len(label) > 0; label = label[1:] {
			character := label[0]
			if character == 1 && len(label) > 1 {
				label, character = label[1:], label[1]-1
			}
			dst = append(dst, character)
		}
		dst[lengthOffset], key = byte(len(dst)-lengthOffset-1), key[:labelStart]
	}
	return append(dst, apex...)
}

// Link is the data of an NSEC3 or NSEC record. Its slices refer to that data.
type Link struct {
	// Next is the next hash, or the next name in any letter case.
	Next []byte
	// Bitmap lists the types at the name (RFC 4034, section 4.1.2).
	Bitmap   []byte
	IsOptOut bool
}

// ParseLink reports false unless data is that of a record of this chain.
func (c *Chain) ParseLink(data []byte) (Link, bool) {
	if !c.IsHashed {
		length := MeasureName(data)
		return Link{Next: data[:length], Bitmap: data[length:]}, length > 0
	}
	nextStart := nsec3FixedSize + len(c.Salt) + 1
	if len(data) < nextStart+sha1.Size || data[0] != dns.SHA1 || binary.BigEndian.Uint16(data[2:]) != c.Iterations ||
		int(data[4]) != len(c.Salt) || !bytes.Equal(data[nsec3FixedSize:nextStart-1], c.Salt) || data[nextStart-1] != sha1.Size {
		return Link{}, false
	}
	return Link{Next: data[nextStart : nextStart+sha1.Size], Bitmap: data[nextStart+sha1.Size:], IsOptOut: data[1]&nsec3OptOut != 0}, true
}

// AppendLink is the inverse of ParseLink.
func (c *Chain) AppendLink(dst []byte, link Link) []byte {
	if c.IsHashed {
		start := len(dst)
		if dst = append(c.AppendParameters(dst), sha1.Size); link.IsOptOut {
			dst[start+1] = nsec3OptOut
		}
	}
	return append(append(dst, link.Next...), link.Bitmap...)
}

// AppendParameters appends the data of the NSEC3PARAM record of a hashed chain.
func (c *Chain) AppendParameters(dst []byte) []byte {
	return append(append(dst, dns.SHA1, 0, byte(c.Iterations>>8), byte(c.Iterations), byte(len(c.Salt))), c.Salt...)
}

// HasType reports whether the bitmap lists recordType.
func (l *Link) HasType(recordType uint16) bool {
	window, offset := byte(recordType>>8), int(recordType&0xff)/8
	for bitmap := l.Bitmap; len(bitmap) >= 2 && len(bitmap) >= 2+int(bitmap[1]); bitmap = bitmap[2+int(bitmap[1]):] {
		if bitmap[0] == window {
			return offset < int(bitmap[1]) && bitmap[2+offset]&(0x80>>(recordType%8)) != 0
		}
	}
	return false
}

// ChainEntry is one record of the chain with its signatures, as a page holds it:
//
//	body = (ttl data_length data)...
//
// The chain record comes first, and then its RRSIG records.
type ChainEntry struct{ Key, Body []byte }

// SkipsDescendants reports whether the owner of the first of the sorted records is a zone cut or has a DNAME record, and has an NSEC record whose
// next name is not below it. Knot DNS leaves NSEC records below a new zone cut, although its chain skips them. PowerDNS links to
// nested zone cuts, also below an occluded DNAME record, whose owner has no NSEC record.
func (c *Chain) SkipsDescendants(records []Record, apex []byte) bool {
	isOccluding := false
	for index := 0; !c.IsHashed && index < len(records) && bytes.Equal(records[index].Name, records[0].Name); index++ {
		switch record := &records[index]; {
		case record.Type == typeDNAME || record.Type == typeNS && len(record.Name) > len(apex):
			isOccluding = true
		case record.Type == dns.TypeNSEC && isOccluding:
			link, isValid := c.ParseLink(record.Data)
			return !isValid || len(link.Next) <= len(record.Name) || !IsSubdomain(dnswire.AppendLower(nil, link.Next), record.Name)
		}
	}
	return false
}

// AppendEntries appends the entries that the sorted records of one stripe contribute to the chain. It cannot know whether
// SkipsDescendants holds for a split point above the stripe.
func (c *Chain) AppendEntries(entries []ChainEntry, records []Record, apex []byte) []ChainEntry {
	var occluders map[string]bool
	for index := range records {
		record := &records[index]
		if !c.IsHashed && len(record.Name) < len(records[len(records)-1].Name) &&
			(index == 0 || !bytes.Equal(record.Name, records[index-1].Name)) && c.SkipsDescendants(records[index:], apex) {
			if occluders == nil {
				occluders = map[string]bool{}
			}
			occluders[string(record.Name)] = true
		}
		if record.Type != c.GetType() || IsBelowAny(record.Name, occluders) {
			continue
		}
		key, isInChain := c.getRecordKey(record, apex)
		if !isInChain || len(entries) > 0 && bytes.Equal(entries[len(entries)-1].Key, key) {
			continue
		}
		body := wire.AppendField(binary.AppendUvarint(nil, uint64(record.TTL)), record.Data)
		// RRSIG sorts before NSEC and NSEC3.
		for other := index - 1; other >= 0 && bytes.Equal(records[other].Name, record.Name); other-- {
			if signature := &records[other]; signature.Type == dns.TypeRRSIG && signature.GetCoveredType() == record.Type {
				body = wire.AppendField(binary.AppendUvarint(body, uint64(signature.TTL)), signature.Data)
			}
		}
		entries = append(entries, ChainEntry{key, body})
	}
	return entries
}

// IsBelowAny reports whether name is strictly below one of ancestors.
func IsBelowAny(name []byte, ancestors map[string]bool) bool {
	for len(ancestors) > 0 && len(name) > 1 {
		if name = TrimLabel(name); ancestors[string(name)] {
			return true
		}
	}
	return false
}

// getRecordKey reports false for a record of another chain, as exists while a zone changes its parameters.
func (c *Chain) getRecordKey(record *Record, apex []byte) (key []byte, isInChain bool) {
	link, isValid := c.ParseLink(record.Data)
	if !isValid || !c.IsHashed && !IsSubdomain(dnswire.AppendLower(nil, link.Next), apex) {
		return nil, false
	}
	return c.AppendKeyOfOwner(nil, record.Name, apex)
}

// AppendKeyOfOwner is the inverse of AppendOwner. It reports false if no chain record can have this owner.
func (c *Chain) AppendKeyOfOwner(dst, owner, apex []byte) ([]byte, bool) {
	if !c.IsHashed {
		return c.AppendKey(dst, owner, apex), true
	}
	if !isHashedOwner(owner, apex) {
		return dst, false
	}
	extended, err := hashEncoding.AppendDecode(dst, owner[1:1+hashedLabelLength])
	return extended, err == nil && len(extended) == len(dst)+sha1.Size
}

// IsBetween reports whether key lies strictly inside the interval from start to end, which may wrap around.
func IsBetween(start, key, end []byte) bool {
	isAfterStart, isBeforeEnd := bytes.Compare(start, key) < 0, bytes.Compare(key, end) < 0
	return isAfterStart && isBeforeEnd || bytes.Compare(start, end) >= 0 && (isAfterStart || isBeforeEnd)
}

func isHashedOwner(name, apex []byte) bool {
	return name[0] == hashedLabelLength && len(name) == 1+hashedLabelLength+len(apex)
}

// GetLink returns the entry's chain record. It reports false if the entry is malformed.
func (c *Chain) GetLink(entry ChainEntry) (Link, bool) {
	reader := wire.MakeReader(entry.Body)
	reader.ReadNumber()
	return c.ParseLink(reader.ReadField())
}

// GetNextKey returns the key of the record that follows entry, according to entry itself.
func (c *Chain) GetNextKey(entry ChainEntry, apex []byte) []byte {
	link, _ := c.GetLink(entry)
	return c.GetKeyOfNext(link, apex)
}

// GetKeyOfNext returns the key of link.Next.
func (c *Chain) GetKeyOfNext(link Link, apex []byte) []byte {
	if c.IsHashed {
		return link.Next
	}
	return c.AppendKey(nil, link.Next, apex)
}
