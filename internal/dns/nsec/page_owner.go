package nsec

import (
	"bytes"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// In an NSEC3 chain that the cluster signs, a leaf *owns* the entries whose keys lie in its range: no stripe has those records.
// Scans and the journal then treat the leaf as a stripe with them. Its one further entry, the predecessor, is a copy.
// The tag of each leaf says whether it owns its entries, so a zone converts one leaf at a time. It needs kv.Format4.

// hashedChain encodes and names the entries of every leaf that owns them. Neither depends on the salt or the iterations.
var hashedChain = Chain{IsHashed: true, HasDeltas: true}

// AppendHashedOwner is Chain.AppendOwner for any hashed chain.
func AppendHashedOwner(dst, key, apex []byte) []byte { return hashedChain.AppendOwner(dst, key, apex) }

// IsOwningLeaf reports whether a stored value is a leaf that owns its entries.
func IsOwningLeaf(value []byte) bool {
	return len(value) > 0 && kv.ValueTag(value[0]) == kv.TagOwningLeaf
}

func (p *page) isInRange(key []byte) bool {
	return bytes.Compare(key, p.lower) >= 0 && isBelowBound(key, p.upper)
}

// IsCopiedEntry reports whether value is an owning leaf that does not own the record of owner.
func IsCopiedEntry(value, owner, apex []byte) bool {
	if !IsOwningLeaf(value) {
		return false
	}
	view, _ := openPage(value)
	key, _ := hashedChain.AppendKeyOfOwner(nil, owner, apex)
	return !(&page{lower: view.lower, upper: view.upper}).isInRange(key)
}

// ListOwnedEntries returns none for a value other than an owning leaf.
func ListOwnedEntries(value []byte) (entries []ChainEntry, isValid bool) {
	if !IsOwningLeaf(value) {
		return nil, true
	}
	leaf, isValid := decodePage(value)
	return slices.DeleteFunc(leaf.entries, func(entry ChainEntry) bool { return !leaf.isInRange(entry.Key) }), isValid
}

// OmitCommonEntries takes two values of one page, and returns two owning leaves with the owned entries that differ. Each is
// empty if it would have no entry.
func OmitCommonEntries(oldValue, newValue []byte) (oldPart, newPart []byte) {
	before, isOldValid := ListOwnedEntries(oldValue)
	after, isNewValid := ListOwnedEntries(newValue)
	if !isOldValid || !isNewValid {
		return oldValue, newValue
	}
	return encodeMissingEntries(before, after), encodeMissingEntries(after, before)
}

// encodeMissingEntries returns an owning leaf of infinite range with those of entries that others lacks.
func encodeMissingEntries(entries, others []ChainEntry) []byte {
	missing := page{isOwner: true}
	for _, entry := range entries {
		if !slices.ContainsFunc(others, entry.IsEqual) {
			missing.entries = append(missing.entries, entry)
		}
	}
	if len(missing.entries) == 0 {
		return nil
	}
	return missing.appendValue(nil, &hashedChain)
}

// IsEqual reports whether both entries have the same key and body.
func (e ChainEntry) IsEqual(other ChainEntry) bool {
	return bytes.Equal(e.Key, other.Key) && bytes.Equal(e.Body, other.Body)
}

// FindOwnedEntry returns the well-formed entry with key, or the zero entry, if the leaf of key owns its entries.
// isRead is false if a page is unread.
func (e *PageEditor) FindOwnedEntry(key []byte) (entry ChainEntry, isOwned, isRead bool) {
	leaf := e.findPage(key, 0)
	if leaf == nil || !leaf.isOwner {
		return ChainEntry{}, false, leaf != nil
	}
	if index, isFound := leaf.searchKey(key); isFound {
		entry = leaf.entries[index]
	}
	reader := wire.MakeReader(entry.Body)
	for reader.HasMore() {
		_, _ = reader.ReadNumber(), reader.ReadField()
	}
	if reader.IsInvalid() {
		e.err = NewCorruptPageError(leaf.stored, e.apex)
		return ChainEntry{}, false, false
	}
	return entry, true, true
}

// ConvertLeaves makes up to leafCount leaves own their entries, from the leaf with the lower bound start, and passes each change to emit.
// takeEntry returns the entry that replaces a stored one. end is the lower bound of the next leaf, and empty after the last.
func (e *PageEditor) ConvertLeaves(start []byte, leafCount int, takeEntry func(ChainEntry) ChainEntry, emit func(PageChange)) (end []byte) {
	e.RequestRoots(start, e.chain.getRootBound(min(e.chain.getRootIndex(start)+uint32(leafCount), e.chain.RootCount)-1))
	end = start
	for range leafCount {
		leaf := e.findPage(end, 0)
		if leaf == nil {
			break
		}
		if !leaf.isOwner {
			for index, entry := range leaf.entries {
				if leaf.isInRange(entry.Key) {
					leaf.entries[index] = takeEntry(entry)
				}
			}
			leaf.isOwner = true
			emit(PageChange{Name: leaf.getName(e.chain), Old: leaf.stored, New: leaf.appendValue(nil, e.chain)})
		}
		if end = leaf.upper; len(end) == 0 {
			break
		}
	}
	return end
}

// GetError returns an error if a page that was read is malformed. The other methods treat such a page as unread.
func (e *PageEditor) GetError() error { return e.err }
