package nsec

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/miekg/dns"
)

// PageBuilder turns a whole chain into pages, and checks that each record names the next.
type PageBuilder struct {
	chain *Chain
	apex  []byte
	emit  func(name, value []byte) error
	// HasOwningLeaves, if it is set before the first entry is added, makes the leaves of a hashed chain own their entries.
	HasOwningLeaves bool

	// previous is the entry before the next one; at first, the last of the chain.
	previous ChainEntry
	// root lists the finished leaves of the current range.
	root, leaf page
	leafSize   int
	rootIndex  uint32
	buffer     []byte
	err        error
}

// NewPageBuilder sets chain.RootCount for a chain of entryCount entries, of which last has the highest key.
// The arguments of emit are valid only during the call.
func NewPageBuilder(chain *Chain, apex []byte, entryCount int, last ChainEntry, emit func(name, value []byte) error) *PageBuilder {
	if chain.RootCount = 1; chain.IsHashed {
		chain.RootCount = uint32(max(entryCount/entriesPerRoot, 1))
	}
	b := &PageBuilder{chain: chain, apex: apex, emit: emit, previous: last}
	b.startRoot()
	return b
}

// Add takes the entries in ascending order of key. They must stay unchanged until Finish.
func (b *PageBuilder) Add(entry ChainEntry) error {
	if next := b.chain.GetNextKey(b.previous, b.apex); !bytes.Equal(next, entry.Key) {
		formatOwner := func(key []byte) []byte { return formatName(b.chain.AppendOwner(nil, key, b.apex)) }
		return fmt.Errorf("the %s chain is broken: the record at %s names %s as the next, but the next is at %s",
			dns.Type(b.chain.GetType()), formatOwner(b.previous.Key), formatOwner(next), formatOwner(entry.Key))
	}
	for !isBelowBound(entry.Key, b.root.upper) {
		b.finishRoot()
		b.startRoot()
	}
	if b.leafSize > 0 && b.leafSize+entry.getSize() > MaxPageSize {
		b.finishLeaf(entry.Key)
		b.leaf, b.leafSize = page{lower: entry.Key}, 0
	} else if bytes.Equal(entry.Key, b.leaf.lower) {
		b.leaf.entries = nil // The predecessor's interval ends before the range.
	}
	b.leaf.putEntry(entry)
	b.leafSize, b.previous = b.leafSize+entry.getSize(), entry
	return b.err
}

// Finish emits the remaining pages.
func (b *PageBuilder) Finish() error {
	for b.finishRoot(); b.rootIndex < b.chain.RootCount; b.finishRoot() {
		b.startRoot()
	}
	return b.err
}

func (b *PageBuilder) startRoot() {
	b.root = page{isRoot: true, height: 1, lower: b.chain.getRootBound(b.rootIndex), upper: b.chain.getRootBound(b.rootIndex + 1)}
	b.leaf, b.leafSize = page{lower: b.root.lower, entries: append(b.leaf.entries[:0], b.previous)}, 0
}

func (b *PageBuilder) finishLeaf(upper []byte) {
	b.leaf.upper = upper
	b.emitPage(&b.leaf)
	b.root.entries = append(b.root.entries, ChainEntry{Key: slices.Clone(b.leaf.lower)})
}

func (b *PageBuilder) finishRoot() {
	b.rootIndex++
	if len(b.root.entries) == 0 {
		b.leaf.isRoot, b.leaf.upper = true, b.root.upper
		b.emitPage(&b.leaf)
		return
	}
	b.finishLeaf(b.root.upper)
	for _, added := range append(b.root.splitRoot(), &b.root) {
		b.emitPage(added)
	}
}

func (b *PageBuilder) emitPage(finished *page) {
	finished.isOwner = b.HasOwningLeaves && finished.height == 0
	if b.buffer = finished.appendValue(b.buffer[:0], b.chain); b.err == nil {
		b.err = b.emit(finished.getName(b.chain), b.buffer)
	}
}
