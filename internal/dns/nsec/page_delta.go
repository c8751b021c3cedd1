package nsec

import (
	"bytes"
	"crypto/sha1"

	"github.com/stripedns/stripedns/internal/base/wire"
)

// Neighbors in an NSEC3 chain usually differ only in their hashes and signatures. With Chain.HasDeltas, a leaf stores such an
// entry as a *delta* against its *base*, which is the last whole entry before it:
//
//	entry = 0 delta_length delta
//	delta = next_hash expiration inception suffix
//
// Its key is the next hash of the preceding entry. Its body is that of the base, with these fields and its last bytes replaced.
// The first entry of a page is whole, and it is the only whole entry whose key can be empty.
const (
	// expirationOffset locates the expiration time in RRSIG data, which the inception time follows (RFC 4034, section 3.1).
	expirationOffset, validityPeriodSize = 8, 8
	deltaSuffixOffset                    = sha1.Size + validityPeriodSize
)

// deltaBase is the body of a whole entry, with the offsets of the fields that a delta replaces.
type deltaBase struct {
	body                       []byte
	nextOffset, validityOffset int
}

// parseDeltaBase reports false unless body has an NSEC3 record and a signature.
func parseDeltaBase(body []byte) (base deltaBase, isValid bool) {
	reader := wire.MakeReader(body)
	reader.ReadNumber()
	data := reader.ReadField()
	dataOffset := len(body) - len(reader.GetRest()) - len(data)
	reader.ReadNumber()
	signature := reader.ReadField()
	if len(data) < nsec3FixedSize || len(signature) < expirationOffset+validityPeriodSize {
		return deltaBase{}, false
	}
	nextOffset := nsec3FixedSize + int(data[nsec3FixedSize-1]) + 1
	return deltaBase{body, dataOffset + nextOffset, len(body) - len(reader.GetRest()) - len(signature) + expirationOffset}, len(data) >= nextOffset+sha1.Size
}

// getNext returns the next hash of body, which has the layout of b.
func (b *deltaBase) getNext(body []byte) []byte { return body[b.nextOffset:][:sha1.Size:sha1.Size] }

func (b *deltaBase) acceptsDelta(delta []byte) bool {
	return len(delta) >= deltaSuffixOffset && len(delta)-deltaSuffixOffset <= len(b.body)-b.validityOffset-validityPeriodSize
}

// appendBody appends the body that delta stands for. It requires acceptsDelta.
func (b *deltaBase) appendBody(dst, delta []byte) []byte {
	dst = append(dst, b.body...)
	body, suffix := dst[len(dst)-len(b.body):], delta[deltaSuffixOffset:]
	copy(b.getNext(body), delta)
	copy(body[b.validityOffset:], delta[sha1.Size:deltaSuffixOffset])
	copy(body[len(body)-len(suffix):], suffix)
	return dst
}

// makeDelta is the inverse of appendBody. It returns nil if body differs from the base in a field that a delta cannot replace.
func (b *deltaBase) makeDelta(body []byte) []byte {
	nextEnd, validityEnd := b.nextOffset+sha1.Size, b.validityOffset+validityPeriodSize
	if len(body) != len(b.body) || !bytes.Equal(body[:b.nextOffset], b.body[:b.nextOffset]) ||
		!bytes.Equal(body[nextEnd:b.validityOffset], b.body[nextEnd:b.validityOffset]) {
		return nil
	}
	suffixOffset := validityEnd
	for suffixOffset < len(body) && body[suffixOffset] == b.body[suffixOffset] {
		suffixOffset++
	}
	return bytes.Join([][]byte{b.getNext(body), body[b.validityOffset:validityEnd], body[suffixOffset:]}, nil)
}

// appendPageEntries encodes the sorted entries of a page.
func (c *Chain) appendPageEntries(dst []byte, entries []ChainEntry) []byte {
	var base deltaBase
	hasBase := false
	for index, entry := range entries {
		if hasBase && bytes.Equal(entry.Key, base.getNext(entries[index-1].Body)) {
			if delta := base.makeDelta(entry.Body); delta != nil {
				dst = wire.AppendField(wire.AppendField(dst, nil), delta)
				continue
			}
		}
		dst = wire.AppendField(wire.AppendField(dst, entry.Key), entry.Body)
		if c.HasDeltas {
			base, hasBase = parseDeltaBase(entry.Body)
		}
	}
	return dst
}

// storedEntry is an entry as a page holds it.
type storedEntry struct {
	key []byte
	// If delta is nil, the entry is whole, and only the body of base is set.
	base  deltaBase
	delta []byte
}

// decode appends the body to *bodies if the entry is a delta. Otherwise the result refers to the page alone.
func (e *storedEntry) decode(bodies *[]byte) ChainEntry {
	if e.delta == nil {
		return ChainEntry{e.key, e.base.body}
	}
	start := len(*bodies)
	*bodies = e.base.appendBody(*bodies, e.delta)
	return ChainEntry{e.key, (*bodies)[start:len(*bodies):len(*bodies)]}
}

// entryReader iterates over the entries of a page.
type entryReader struct {
	wire.Reader
	current    storedEntry
	hasCurrent bool
}

// next reports false at the end, and at a malformed entry.
func (r *entryReader) next() bool {
	if !r.HasMore() {
		return false
	}
	key, body, entry := r.ReadField(), r.ReadField(), &r.current
	if len(key) > 0 || !r.hasCurrent {
		entry.key, entry.base.body, entry.delta, r.hasCurrent = key, body, nil, true
		return !r.IsInvalid()
	}
	hasBase := true
	if entry.delta != nil {
		entry.key = entry.delta[:sha1.Size:sha1.Size]
	} else if entry.base, hasBase = parseDeltaBase(entry.base.body); hasBase {
		entry.key = entry.base.getNext(entry.base.body)
	}
	if entry.delta = body; !hasBase || !entry.base.acceptsDelta(body) {
		r.Invalidate()
	}
	return !r.IsInvalid()
}
