package zone

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// ErrOutdatedLeaf means that a leaf has an entry which the stripe of its owner lacks, usually because one was read before a change.
var ErrOutdatedLeaf = errors.New("a page of the chain and the stripe of one of its records disagree")

// ConvertLeaves returns the changes that make up to leafCount leaves of a hashed chain own their entries, from the leaf
// with the lower bound start. They change no record, and must be written in one transaction, on the condition of their old values.
// end is the lower bound of the next leaf, and empty after the last.
func ConvertLeaves(layout *Layout, start []byte, leafCount int, read ReadFunc) (changes []ValueChange, end []byte, err error) {
	values := NewValueSet(read)
	err = values.RunUntilComplete(func() (err error) {
		// Each entry is taken from its stripe, whose signatures are those that the secondaries have. An error does not end
		// the conversion, so that one round reads every stripe.
		takeEntry := func(entry nsec.ChainEntry) nsec.ChainEntry {
			name := layout.Chain.AppendOwner(nil, entry.Key, layout.Apex)
			value, _ := values.Get(name)
			records, listErr := ListRecords(value, layout.Apex)
			remainder, removeErr := RemoveNSEC3(value, name, layout.Apex)
			stored := AppendChainEntries(nil, layout.Chain, records, layout.Apex)
			position := slices.IndexFunc(stored, func(other nsec.ChainEntry) bool { return bytes.Equal(other.Key, entry.Key) })
			if err = errors.Join(err, listErr, removeErr); position < 0 {
				err = errors.Join(err, ErrOutdatedLeaf)
				return entry
			}
			changes = append(changes, ValueChange{Name: name, Old: value, New: remainder})
			return stored[position]
		}
		editor := nsec.NewPageEditor(layout.Chain, layout.Apex, values.Get)
		changes = nil
		end = editor.ConvertLeaves(start, leafCount, takeEntry, func(leaf nsec.PageChange) { changes = append(changes, ValueChange(leaf)) })
		return errors.Join(err, editor.GetError())
	})
	return changes, end, err
}

// ErrChainChanged means that a change signs a zone, removes its signatures or gives it other NSEC3
// parameters, or that the changed records do not link up with the indexed ones. Its pages must then be built again by an import.
var ErrChainChanged = errors.New("the change replaces the zone's NSEC3 or NSEC chain")

// IndexChanges returns the changes of pages that go with another signer's changes of stripes; none for an unsigned zone.
// All must be written in one transaction, on the condition of their old values. The error may be ErrChainChanged.
func IndexChanges(layout *Layout, stripes []ValueChange, read ReadFunc) ([]ValueChange, error) {
	// The signer may have broken its chain. A change of a split point can also move the NSEC records of unchanged stripes
	// out of the chain, or back into it (SkipsDescendants).
	return NewValueSet(read).indexChanges(layout, stripes, nsec.EntryChange{}, true)
}

// IndexChanges is the function of that name for the cluster's own signer, which may have read some of the pages.
func (s *ValueSet) IndexChanges(layout *Layout, stripes []ValueChange, owned nsec.EntryChange) ([]ValueChange, error) {
	return s.indexChanges(layout, stripes, owned, false)
}

func (s *ValueSet) indexChanges(layout *Layout, stripes []ValueChange, owned nsec.EntryChange, checksLinks bool) (pages []ValueChange, err error) {
	if index := slices.IndexFunc(stripes, func(change ValueChange) bool { return bytes.Equal(change.Name, layout.Apex) }); index >= 0 {
		records, err := ListRecords(stripes[index].New, layout.Apex)
		if err != nil {
			return nil, err
		}
		// As in a full transfer, a secondary zone whose signed apex announces no chain counts as unsigned.
		if announced, _ := FindChain(records, layout.Apex); !layout.Chain.HasEqualParameters(announced) {
			return nil, ErrChainChanged
		}
	}
	if layout.Chain == nil {
		return nil, nil
	}
	change, err := listEntryChanges(layout, stripes, owned)
	if err != nil {
		return nil, err
	}
	err = s.RunUntilComplete(func() error {
		editor := nsec.NewPageEditor(layout.Chain, layout.Apex, s.Get)
		if editor.ApplyChanges(change); checksLinks && editor.HasBrokenLeaf() {
			return cmp.Or(editor.GetError(), ErrChainChanged)
		}
		changes, err := editor.Finish()
		pages = nil
		for _, changed := range changes {
			pages = append(pages, ValueChange(changed))
		}
		return err
	})
	return pages, err
}

// listEntryChanges returns owned with the entries that the changes of stripes replace.
func listEntryChanges(layout *Layout, stripes []ValueChange, owned nsec.EntryChange) (nsec.EntryChange, error) {
	removed, added := slices.Clip(owned.Removed), slices.Clip(owned.Added)
	for _, change := range stripes {
		oldRecords, oldErr := ListRecords(change.Old, layout.Apex)
		newRecords, newErr := ListRecords(change.New, layout.Apex)
		if err := errors.Join(oldErr, newErr); err != nil {
			return nsec.EntryChange{}, err
		}
		before, after := AppendChainEntries(nil, layout.Chain, oldRecords, layout.Apex), AppendChainEntries(nil, layout.Chain, newRecords, layout.Apex)
		if !slices.EqualFunc(before, after, nsec.ChainEntry.IsEqual) {
			removed, added = append(removed, before...), append(added, after...)
		}
	}
	return nsec.EntryChange{Removed: removed, Added: added}, nil
}
