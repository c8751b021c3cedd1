package nsec

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// PageChange is a change of the page that has Name. An absent value is empty.
type PageChange struct{ Name, Old, New []byte }

// PageEditor changes the pages of one zone in memory. Its results are valid only if every page that it has asked for was read.
type PageEditor struct {
	chain   *Chain
	apex    []byte
	getPage func(name []byte) (value []byte, isRead bool)
	pages   map[string]*page
	err     error
}

// NewPageEditor returns an editor that asks getPage for the pages.
func NewPageEditor(chain *Chain, apex []byte, getPage func(name []byte) (value []byte, isRead bool)) *PageEditor {
	return &PageEditor{chain: chain, apex: apex, getPage: getPage, pages: map[string]*page{}}
}

// loadPage returns nil if the page is unread or malformed.
func (e *PageEditor) loadPage(name, lower []byte) *page {
	if loaded := e.pages[string(name)]; loaded != nil {
		return loaded
	}
	value, isRead := e.getPage(name)
	if !isRead {
		return nil
	}
	loaded, isValid := decodePage(value)
	loaded.isRoot, loaded.lower = name[0] != childPageMark, lower
	if !isValid || loaded.height > 0 && len(loaded.entries) == 0 {
		e.err = fmt.Errorf("page %x of zone %s: %w", name, formatName(e.apex), ErrCorruptValue)
		return nil
	}
	e.pages[string(name)] = loaded
	return loaded
}

// findPage returns the page of the given height whose range holds key, or nil.
func (e *PageEditor) findPage(key []byte, height uint8) *page {
	current := e.loadPage(e.chain.AppendRootName(nil, key), e.chain.getRootBound(e.chain.getRootIndex(key)))
	for current != nil {
		switch {
		case !isBelowBound(key, current.upper):
			current = e.loadPage(appendChildName(nil, current.height, current.upper), current.upper)
		case current.height <= height:
			return current
		default:
			lower := current.entries[current.findAtOrBefore(key)].Key
			current = e.loadPage(appendChildName(nil, current.height-1, lower), lower)
		}
	}
	return nil
}

// findAtOrBefore is pageView.findEntry for a page with entries.
func (p *page) findAtOrBefore(key []byte) int {
	index, isFound := p.searchKey(key)
	if isFound {
		return index
	}
	return (index + len(p.entries) - 1) % len(p.entries)
}

// FindPredecessor returns the last entry before key, wrapping around. It reports false if a page is unread.
func (e *PageEditor) FindPredecessor(key []byte) (ChainEntry, bool) {
	before := bytes.Repeat([]byte{0xff}, maxKeySize)
	if last := len(key) - 1; last >= 0 && key[last] == 0 {
		before = key[:last]
	} else if last >= 0 {
		before[copy(before, key)-1]--
	}
	return e.FindEntry(before)
}

// FindEntry returns the entry that matches or covers key. It reports false if a page is unread.
func (e *PageEditor) FindEntry(key []byte) (ChainEntry, bool) {
	leaf := e.findPage(key, 0)
	if leaf == nil || len(leaf.entries) == 0 {
		return ChainEntry{}, false
	}
	return leaf.entries[leaf.findAtOrBefore(key)], true
}

// RequestRoots asks for the roots from the key start to the key end, before the round in which visitLeaves would ask for them.
func (e *PageEditor) RequestRoots(start, end []byte) {
	for index, last := e.chain.getRootIndex(start), e.chain.getRootIndex(end); ; index = (index + 1) % e.chain.RootCount {
		if e.getPage(e.chain.AppendRootName(nil, e.chain.getRootBound(index))); index == last {
			return
		}
	}
}

// requestDescendants asks for the pages below parent, which may be nil, that overlap the keys from start to before end.
// That takes one round for each level. Each leaf names its successor, but following those takes one round for each leaf.
func (e *PageEditor) requestDescendants(parent *page, start, end []byte) {
	if parent == nil || parent.height == 0 {
		return
	}
	index, isFound := parent.searchKey(start)
	if !isFound {
		index = max(index-1, 0)
	}
	for ; index < len(parent.entries) && isBelowBound(parent.entries[index].Key, end); index++ {
		lower := parent.entries[index].Key
		e.requestDescendants(e.loadPage(appendChildName(nil, parent.height-1, lower), lower), start, end)
	}
}

// visitLeaves visits, at least once, each leaf whose range overlaps the interval of entry.
func (e *PageEditor) visitLeaves(entry ChainEntry, visit func(*page)) {
	visitRange := func(start, end []byte) {
		for index := e.chain.getRootIndex(start); index < e.chain.RootCount && isBelowBound(e.chain.getRootBound(index), end); index++ {
			lower := e.chain.getRootBound(index)
			e.requestDescendants(e.loadPage(e.chain.AppendRootName(nil, lower), lower), start, end)
		}
		for leaf := e.findPage(start, 0); leaf != nil; leaf = e.findPage(leaf.upper, 0) {
			leaf.isEdited = true
			if visit(leaf); len(leaf.upper) == 0 || !isBelowBound(leaf.upper, end) {
				return
			}
		}
	}
	next := e.chain.GetNextKey(entry, e.apex)
	if bytes.Compare(entry.Key, next) < 0 {
		visitRange(entry.Key, next)
		return
	}
	if visitRange(entry.Key, nil); len(next) > 0 {
		visitRange(nil, next)
	}
}

// EntryChange replaces entries. Every leaf that holds one of them becomes a condition, even if nothing changes.
type EntryChange struct{ Removed, Added []ChainEntry }

// ApplyChanges updates the pages.
func (e *PageEditor) ApplyChanges(change EntryChange) {
	for _, entry := range change.Removed {
		e.visitLeaves(entry, func(leaf *page) {
			if index, isFound := leaf.searchKey(entry.Key); isFound {
				leaf.entries = slices.Delete(leaf.entries, index, index+1)
			}
		})
	}
	for _, entry := range change.Added {
		e.visitLeaves(entry, func(leaf *page) { leaf.putEntry(entry) })
	}
}

// HasBrokenLeaf reports whether the entries of an edited leaf do not cover its range exactly.
func (e *PageEditor) HasBrokenLeaf() bool {
	for _, current := range e.pages {
		if current.isEdited && current.height == 0 && !e.isLinked(current) {
			return true
		}
	}
	return false
}

// isLinked requires that one entry matches or covers the lower bound of leaf, and that its successors are exactly the entries in the range.
func (e *PageEditor) isLinked(leaf *page) bool {
	if len(leaf.entries) == 0 {
		return false
	}
	first := leaf.entries[leaf.findAtOrBefore(leaf.lower)]
	reached, next := leaf.lower, e.chain.GetNextKey(first, e.apex)
	if !bytes.Equal(first.Key, leaf.lower) && !IsBetween(first.Key, leaf.lower, next) {
		return false
	}
	for _, entry := range leaf.entries {
		entryNext := e.chain.GetNextKey(entry, e.apex)
		if !bytes.Equal(entry.Key, first.Key) && IsBetween(entry.Key, leaf.lower, entryNext) {
			return false
		}
		if bytes.Compare(entry.Key, leaf.lower) > 0 && isBelowBound(entry.Key, leaf.upper) {
			if !bytes.Equal(entry.Key, next) {
				return false
			}
			reached, next = entry.Key, entryNext
		}
	}
	return bytes.Compare(next, reached) <= 0 || !isBelowBound(next, leaf.upper)
}

// Finish splits oversized pages, and returns the changed ones.
func (e *PageEditor) Finish() ([]PageChange, error) {
	for height, hasHigher := uint8(0), true; hasHigher; height++ {
		hasHigher = false
		for _, name := range slices.Sorted(maps.Keys(e.pages)) {
			if current := e.pages[name]; current.height == height && current.isEdited {
				e.splitPage(current)
			} else if current.height > height {
				hasHigher = true
			}
		}
	}
	var changes []PageChange
	for _, name := range slices.Sorted(maps.Keys(e.pages)) {
		if current := e.pages[name]; current.isEdited {
			changes = append(changes, PageChange{Name: []byte(name), Old: current.stored, New: current.appendValue(nil, e.chain)})
		}
	}
	return changes, e.err
}

func (e *PageEditor) splitPage(current *page) {
	var added []*page
	if current.isRoot {
		added = current.splitRoot()
	} else if added = current.split(); added != nil {
		added[0].stored = current.stored
		for _, part := range added[1:] {
			if parent := e.findPage(part.lower, part.height+1); parent != nil {
				parent.putEntry(ChainEntry{Key: part.lower})
				parent.isEdited = true
			}
		}
	}
	for _, part := range added {
		e.pages[string(part.getName(e.chain))], part.isEdited = part, true
	}
}
