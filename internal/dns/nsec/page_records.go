package nsec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/rdata"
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

// ErrCorruptValue means that a stored page or stripe is malformed.
var ErrCorruptValue = errors.New("malformed stripe")

func formatName(name []byte) []byte { return rdata.AppendNameText(nil, name) }

// NewCorruptPageError returns an ErrCorruptValue for the page value.
func NewCorruptPageError(value, apex []byte) error {
	return fmt.Errorf("decode a page of %d bytes in zone %s: %w", len(value), formatName(apex), ErrCorruptValue)
}

// ListEntries returns the entries of a page, which may refer to value.
func ListEntries(value []byte) (entries []ChainEntry, isValid bool) {
	decoded, isValid := decodePage(value)
	return decoded.entries, isValid
}

// ReplaceEntries returns the page value with entries in place of those that have their keys.
func (c *Chain) ReplaceEntries(value []byte, entries []ChainEntry, apex []byte) ([]byte, error) {
	decoded, isValid := decodePage(value)
	if !isValid {
		return nil, NewCorruptPageError(value, apex)
	}
	for _, entry := range entries {
		decoded.putEntry(entry)
	}
	return decoded.appendValue(nil, c), nil
}

// hasKeyInRange reports whether one of the sorted keys is at least start and below end. An empty end is infinite.
func hasKeyInRange(keys [][]byte, start, end []byte) bool {
	index, _ := slices.BinarySearchFunc(keys, start, bytes.Compare)
	return index < len(keys) && isBelowBound(keys[index], end)
}

// HasProofOfAny reports whether value is a leaf with a record that matches or covers one of the sorted chainKeys.
func (c *Chain) HasProofOfAny(value []byte, chainKeys [][]byte, apex []byte) bool {
	decoded, isValid := decodePage(value)
	return isValid && decoded.height == 0 && slices.ContainsFunc(decoded.entries, func(entry ChainEntry) bool {
		next := c.GetNextKey(entry, apex)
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
