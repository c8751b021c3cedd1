package zone

import (
	"bytes"
	"fmt"
	"slices"
)

// decodePage returns a page without its name. Only an owning leaf has its lower bound.
func decodePage(value []byte) (decoded *page, isValid bool) {
	view, isValid := openPage(value)
	decoded = &page{isOwner: IsOwningLeaf(value), height: view.height, lower: view.lower, upper: view.upper, stored: value}
	var bodies []byte
	for isValid && view.entries.next() {
		decoded.entries = append(decoded.entries, view.entries.current.decode(&bodies))
	}
	return decoded, isValid && !view.entries.IsInvalid()
}

func newCorruptPageError(value, apex []byte) error {
	return fmt.Errorf("decode a page of %d bytes in zone %s: %w", len(value), FormatName(apex), ErrCorruptStripe)
}

// listPageRecords returns the chain records and signatures of a page, which may refer to value. Those of one name
// are adjacent, and sorted by CompareRecords.
func (l *Layout) listPageRecords(value []byte) (records []Record, err error) {
	decoded, isValid := decodePage(value)
	for index := 0; index < len(decoded.entries) && isValid; index++ {
		entry := decoded.entries[index]
		records, isValid = l.Chain.appendEntryRecords(records, l.Chain.AppendOwner(nil, entry.Key, l.Apex), entry.Body)
	}
	if !isValid {
		return nil, newCorruptPageError(value, l.Apex)
	}
	return records, nil
}

// replacePageRecords returns the page with records, which are the result of listPageRecords with other signatures.
func (l *Layout) replacePageRecords(value []byte, records []Record) ([]byte, error) {
	decoded, isValid := decodePage(value)
	if !isValid {
		return nil, newCorruptPageError(value, l.Apex)
	}
	for _, entry := range l.Chain.AppendEntries(nil, records, l.Apex) {
		decoded.putEntry(entry)
	}
	return decoded.appendValue(nil, l.Chain), nil
}

// hasKeyInRange reports whether one of the sorted keys is at least start and below end. An empty end is infinite.
func hasKeyInRange(keys [][]byte, start, end []byte) bool {
	index, _ := slices.BinarySearchFunc(keys, start, bytes.Compare)
	return index < len(keys) && isBelowBound(keys[index], end)
}

// HasProofOfAny reports whether value is a leaf with a record that matches or covers one of the sorted chainKeys.
func (l *Layout) HasProofOfAny(value []byte, chainKeys [][]byte) bool {
	decoded, isValid := decodePage(value)
	return isValid && decoded.height == 0 && slices.ContainsFunc(decoded.entries, func(entry ChainEntry) bool {
		next := l.Chain.GetNextKey(entry, l.Apex)
		if bytes.Compare(entry.Key, next) < 0 {
			return hasKeyInRange(chainKeys, entry.Key, next)
		}
		return hasKeyInRange(chainKeys, entry.Key, nil) || len(next) > 0 && hasKeyInRange(chainKeys, nil, next)
	})
}

// ListChildPages returns the names of the children of a page that are interior, or whose range holds one of the sorted chainKeys.
func ListChildPages(value []byte, chainKeys [][]byte) (names [][]byte) {
	decoded, isValid := decodePage(value)
	if !isValid || decoded.height == 0 {
		return nil
	}
	for index, entry := range decoded.entries {
		upper := decoded.upper
		if index+1 < len(decoded.entries) {
			upper = decoded.entries[index+1].Key
		}
		if decoded.height > 1 || hasKeyInRange(chainKeys, entry.Key, upper) {
			names = append(names, appendChildName(nil, decoded.height-1, entry.Key))
		}
	}
	return names
}
