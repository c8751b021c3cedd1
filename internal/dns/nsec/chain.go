package nsec

import (
	"bytes"
	"crypto/sha1"
	"encoding/base32"
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/rdata"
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
	maxKeySize = 2 * dnswire.MaxNameLength
	// nsec3FixedSize covers the algorithm, flags, iterations and salt length of NSEC3 and NSEC3PARAM data.
	nsec3FixedSize = 5
	nsec3OptOut    = 1
)

var hashEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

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
	dst = c.AppendKey(dst, name[1+name[0]:], apex)
	for _, character := range dnswire.AppendLower(make([]byte, 0, rdata.MaxLabelLength), name[1:1+name[0]]) {
		if character <= 1 {
			dst, character = append(dst, 1), character+1
		}
		dst = append(dst, character)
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
		length := rdata.MeasureName(data)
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

// ParseParameters is the inverse of AppendParameters. It returns nil for parameters with flags, which RFC 5155, section 4.1.2
// ignores, and for truncated ones, which a backup may have.
func ParseParameters(data []byte) *Chain {
	if len(data) < nsec3FixedSize || data[0] != dns.SHA1 || data[1] != 0 {
		return nil
	}
	return &Chain{IsHashed: true, Iterations: binary.BigEndian.Uint16(data[2:]), Salt: slices.Clone(data[nsec3FixedSize:])}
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

// AppendKeyOfOwner is the inverse of AppendOwner. It reports false if no chain record can have this owner.
func (c *Chain) AppendKeyOfOwner(dst, owner, apex []byte) ([]byte, bool) {
	if !c.IsHashed {
		return c.AppendKey(dst, owner, apex), true
	}
	if !IsHashedOwner(owner, apex) {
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

// IsHashedOwner reports whether name has the length and position of the owner of an NSEC3 record.
func IsHashedOwner(name, apex []byte) bool {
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
