package nsec

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// Stripes are placed by a keyed hash, so they cannot say which chain record precedes a name. *Pages* are
// an index of the chain that can. Each record is also in the stripe of its owner, unless its leaf owns it (page_owner.go).
//
// The chain keys are divided into Chain.RootCount equal ranges, each with a B-link tree of pages. Import
// chooses the count so that nearly every NSEC3 tree is a single leaf. A leaf holds every entry whose
// interval overlaps its range, so one leaf has the match or the predecessor of any key in that range.
// An interior page lists the lower bounds of its children, as entries with an empty body.
//
// A page other than a root is named by its height and lower bound, and is never merged or deleted. A
// reader with an outdated interior page therefore reaches a page that is too far to the left at worst,
// and continues with the page that is named by that one's upper bound.
//
//	page  = TagPage height upper_length upper entry...
//	      | TagOwningLeaf lower_length lower upper_length upper entry...
//	entry = key_length key body_length body
//
// An empty upper bound is infinite. The entries are sorted by key. page_delta.go defines a shorter form of an entry.
const (
	// Page names start with a byte that no domain name starts with.
	rootPageMark  = 0x88
	childPageMark = 0x89
	// blockRootMark replaces rootPageMark with Chain.HasBlocks. The index of the block follows, and then one byte for the root within it.
	blockRootMark     = 0x8a
	blockRootNameSize = 1 + 4 + 1
	// rootsPerBlock trades the shards that an update of the chain locks against the number of pages of one group that an
	// attacker can name. See journal/owning-leaves.md.
	rootsPerBlock = 8

	// MaxPageSize keeps a fragment of a page within one datagram.
	MaxPageSize = 3 << 10
	// entriesPerRoot trades the size of a read against the copies of predecessors, one for each leaf.
	// See journal/cell-lookup-cost.md.
	entriesPerRoot = 2
	// MaxPageVisits bounds a search, which a corrupt page could make circular.
	MaxPageVisits = 64
)

// IsPage reports whether a stored value is a page.
func IsPage(value []byte) bool {
	return len(value) > 0 && kv.ValueTag(value[0]) == kv.TagPage || IsOwningLeaf(value)
}

// IsInteriorPage reports whether a stored value is a page that lists other pages.
func IsInteriorPage(value []byte) bool {
	return len(value) > 1 && kv.ValueTag(value[0]) == kv.TagPage && value[1] > 0
}

// getRootIndex returns the root whose range holds key.
func (c *Chain) getRootIndex(key []byte) uint32 {
	var prefix [4]byte
	copy(prefix[:], key)
	return uint32(uint64(binary.BigEndian.Uint32(prefix[:])) * uint64(c.RootCount) >> 32)
}

// getRootBound returns the lowest key of a root's range; nil before the first root and after the last.
func (c *Chain) getRootBound(index uint32) []byte {
	if index == 0 || index == c.RootCount {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, getRootPosition(index, c.RootCount))
}

func getRootPosition(index, rootCount uint32) uint32 {
	return uint32((uint64(index)<<32 + uint64(rootCount) - 1) / uint64(rootCount))
}

// GetChainPosition returns the first 32 bits of the hash of a stripe's name, or of the lower bound of the page with that name.
// The chain has rootCount roots in blocks, no salt and no extra iterations.
func GetChainPosition(name []byte, rootCount uint32) uint32 {
	var prefix [4]byte
	switch {
	case GetBlockName(name) != nil:
		return getRootPosition(binary.BigEndian.Uint32(name[1:])*rootsPerBlock+uint32(name[blockRootNameSize-1]), rootCount)
	case len(name) >= 2 && name[0] == childPageMark:
		copy(prefix[:], name[2:])
	default:
		hash := sha1.Sum(name)
		prefix = [4]byte(hash[:])
	}
	return binary.BigEndian.Uint32(prefix[:])
}

// AppendRootName appends the name of the root page whose range holds key.
func (c *Chain) AppendRootName(dst, key []byte) []byte {
	index := c.getRootIndex(key)
	if c.HasBlocks {
		return append(binary.BigEndian.AppendUint32(append(dst, blockRootMark), index/rootsPerBlock), byte(index%rootsPerBlock))
	}
	return binary.BigEndian.AppendUint32(append(dst, rootPageMark), index)
}

// GetBlockName returns the part of name that selects its shard if name is that of a root in a block, and otherwise nil.
func GetBlockName(name []byte) []byte {
	if len(name) != blockRootNameSize || name[0] != blockRootMark {
		return nil
	}
	return name[:blockRootNameSize-1]
}

// ListAdjacentRootNames returns the names of the other roots that are next to that of key.
func (c *Chain) ListAdjacentRootNames(key []byte) (names [][]byte) {
	for _, step := range []uint32{1, c.RootCount - 1}[:min(c.RootCount-1, 2)] {
		names = append(names, c.AppendRootName(nil, c.getRootBound((c.getRootIndex(key)+step)%c.RootCount)))
	}
	return names
}

func appendChildName(dst []byte, height uint8, lower []byte) []byte {
	return append(append(dst, childPageMark, height), lower...)
}

// pageView is an encoded page.
type pageView struct {
	height uint8
	// lower is set only in an owning leaf.
	lower, upper []byte
	entries      entryReader
}

func openPage(value []byte) (view pageView, isValid bool) {
	reader := wire.MakeReader(value)
	if kv.ValueTag(reader.ReadOctet()) == kv.TagOwningLeaf {
		view.lower = reader.ReadField()
	} else {
		view.height = reader.ReadOctet()
	}
	view.upper = reader.ReadField()
	view.entries.Reader = reader
	return view, IsPage(value) && !reader.IsInvalid()
}

func isBelowBound(key, upper []byte) bool { return len(upper) == 0 || bytes.Compare(key, upper) < 0 }

// findEntry returns the last entry at or before key, or else the last of all, whose interval wraps around.
func (v *pageView) findEntry(key []byte) (found storedEntry, isFound bool) {
	isBefore := false
	for v.entries.next() {
		if bytes.Compare(v.entries.current.key, key) <= 0 {
			isBefore = true
		} else if isBefore {
			break
		}
		found, isFound = v.entries.current, true
	}
	return found, isFound && !v.entries.IsInvalid()
}

// SearchPage returns the entry of a leaf that matches or covers key. It may append the entry's body to *bodies. If the search
// continues in another page, it appends the name of that page to dst instead. It reports false if value is no page with entries.
func SearchPage(value, key, dst []byte, bodies *[]byte) (entry ChainEntry, nextName []byte, isValid bool) {
	view, isValid := openPage(value)
	found, hasEntry := view.findEntry(key)
	switch {
	case !isBelowBound(key, view.upper):
		dst = appendChildName(dst, view.height, view.upper)
	case view.height > 0:
		dst = appendChildName(dst, view.height-1, found.key)
	}
	return found.decode(bodies), dst, isValid && hasEntry
}

// page is a decoded page.
type page struct {
	isRoot bool
	// isOwner says that the page is an owning leaf.
	isOwner      bool
	height       uint8
	lower, upper []byte
	entries      []ChainEntry
	// stored is the value that the page was decoded from, if any.
	stored []byte
	// isEdited is set even if an edit had no effect, which happens when the page was read before a
	// concurrent change. The write's condition then detects that.
	isEdited bool
}

func (p *page) getName(chain *Chain) []byte {
	if p.isRoot {
		return chain.AppendRootName(nil, p.lower)
	}
	return appendChildName(nil, p.height, p.lower)
}

func (p *page) appendValue(dst []byte, chain *Chain) []byte {
	if p.isOwner {
		return hashedChain.appendPageEntries(wire.AppendField(wire.AppendField(append(dst, byte(kv.TagOwningLeaf)), p.lower), p.upper), p.entries)
	}
	return chain.appendPageEntries(wire.AppendField(append(dst, byte(kv.TagPage), p.height), p.upper), p.entries)
}

func (p *page) searchKey(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.entries, key, func(entry ChainEntry, key []byte) int { return bytes.Compare(entry.Key, key) })
}

func (p *page) putEntry(entry ChainEntry) {
	if index, isFound := p.searchKey(entry.Key); isFound {
		p.entries[index] = entry
	} else {
		p.entries = slices.Insert(p.entries, index, entry)
	}
}

func (e ChainEntry) getSize() int { return len(e.Key) + len(e.Body) + 3 }

func (p *page) getSize() (size int) {
	for _, entry := range p.entries {
		size += entry.getSize()
	}
	return size
}

// split divides an oversized page into non-root pages of about half the limit. It returns nil if the page can stay whole.
func (p *page) split() (parts []*page) {
	if p.getSize() <= MaxPageSize {
		return nil
	}
	part, size := &page{isOwner: p.isOwner, height: p.height, lower: p.lower}, 0
	parts = append(parts, part)
	for _, entry := range p.entries {
		switch {
		case !p.isInRange(entry.Key):
			parts[0].putEntry(entry) // It is the predecessor of the lower bound.
			continue
		// Two entries in each part make every level smaller than the one below it.
		case size > MaxPageSize/2 && len(part.entries) >= 2:
			part.upper, part, size = entry.Key, &page{isOwner: p.isOwner, height: p.height, lower: entry.Key}, 0
			parts = append(parts, part)
		}
		part.putEntry(entry)
		size += entry.getSize()
	}
	if part.upper = p.upper; len(parts) == 1 {
		return nil
	}
	// The last record of the chain can be in the last part, and precede the lower bound of the first too.
	if first := parts[0]; bytes.Compare(first.entries[0].Key, first.lower) > 0 {
		first.putEntry(p.entries[len(p.entries)-1])
	}
	return parts
}

// splitRoot moves the entries of an oversized root into new levels below it, and returns their pages.
func (p *page) splitRoot() (added []*page) {
	for parts := p.split(); parts != nil; parts = p.split() {
		p.height, p.entries, p.isOwner = p.height+1, nil, false
		for _, part := range parts {
			p.entries = append(p.entries, ChainEntry{Key: part.lower})
		}
		added = append(added, parts...)
	}
	return added
}
