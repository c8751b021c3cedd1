package zone

import (
	"bytes"
	"errors"
	"slices"
)

// ErrOutdatedLeaf means that a leaf has an entry which the stripe of its owner lacks, usually because one was read before a change.
var ErrOutdatedLeaf = errors.New("a page of the chain and the stripe of one of its records disagree")

// ConvertLeaves returns the changes that make up to leafCount leaves of a hashed chain own their entries, from the leaf
// with the lower bound start. They change no record, and must be written in one transaction, on the condition of their old values.
// end is the lower bound of the next leaf, and empty after the last.
func ConvertLeaves(layout *Layout, start []byte, leafCount int, read ReadFunc) (changes []ValueChange, end []byte, err error) {
	values := NewValueSet(read)
	err = values.RunUntilComplete(func() (err error) {
		editor, chain := NewPageEditor(layout, values), layout.Chain
		editor.RequestRoots(start, chain.getRootBound(min(chain.getRootIndex(start)+uint32(leafCount), chain.RootCount)-1))
		changes, end = nil, start
		for range leafCount {
			leaf := editor.findPage(end, 0)
			if leaf == nil {
				return errors.Join(err, editor.err)
			}
			if !leaf.isOwner {
				converted, convertErr := editor.convertLeaf(leaf)
				changes, err = append(changes, converted...), errors.Join(err, convertErr)
			}
			if end = leaf.upper; len(end) == 0 {
				break
			}
		}
		return err
	})
	return changes, end, err
}

// convertLeaf takes each entry from its stripe, whose signatures are those that the secondaries have.
func (e *PageEditor) convertLeaf(leaf *page) (changes []ValueChange, err error) {
	for index, entry := range leaf.entries {
		if !leaf.isInRange(entry.Key) {
			continue
		}
		name := e.chain.AppendOwner(nil, entry.Key, e.apex)
		value, _ := e.values.Get(name)
		records, listErr := ListRecords(value, e.apex)
		remainder, removeErr := RemoveNSEC3(value, name, e.apex)
		stored := e.chain.AppendEntries(nil, records, e.apex)
		position := slices.IndexFunc(stored, func(other ChainEntry) bool { return bytes.Equal(other.Key, entry.Key) })
		// An error does not end the loop, so that one round reads every stripe.
		if err = errors.Join(err, listErr, removeErr); position < 0 {
			err = errors.Join(err, ErrOutdatedLeaf)
			continue
		}
		leaf.entries[index], changes = stored[position], append(changes, ValueChange{Name: name, Old: value, New: remainder})
	}
	leaf.isOwner = true
	return append(changes, ValueChange{Name: leaf.getName(e.chain), Old: leaf.stored, New: leaf.appendValue(nil, e.chain)}), err
}
