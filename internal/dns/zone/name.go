package zone

import (
	"errors"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/rdata"
)

// The limits of RFC 1035, section 2.3.4, in bytes of wire format.
const (
	MaxNameLength  = dnswire.MaxNameLength
	MaxLabelLength = rdata.MaxLabelLength
)

// wildcardLabel is the label "*" with its length byte.
const wildcardLabel = "\x01*"

// AppendWildcard appends the wildcard whose parent is name.
func AppendWildcard(dst, name []byte) []byte { return append(append(dst, wildcardLabel...), name...) }

// MeasureName returns the length of the uncompressed name at the start of data, or 0 if there is
// no valid one.
func MeasureName(data []byte) int { return rdata.MeasureName(data) }

// TrimLabel returns name without its first label. The root gives an empty slice.
func TrimLabel(name []byte) []byte { return name[1+int(name[0]):] }

// toLower leaves length bytes alone, because they are at most 63.
func toLower(character byte) byte {
	if character-'A' < 26 {
		return character + ('a' - 'A')
	}
	return character
}

// compareFolded orders two strings of equal length without regard to ASCII case.
func compareFolded(a, b []byte) int {
	for index, character := range a {
		if difference := int(toLower(character)) - int(toLower(b[index])); difference != 0 {
			return difference
		}
	}
	return 0
}

// hasFoldedSuffix ignores ASCII case and label boundaries, so it is true of every subdomain of suffix
// and of a few other names.
func hasFoldedSuffix(name, suffix []byte) bool {
	return len(name) >= len(suffix) && compareFolded(name[len(name)-len(suffix):], suffix) == 0
}

// IsSubdomain reports whether name is at or below ancestor. Letter case is significant.
func IsSubdomain(name, ancestor []byte) bool {
	for len(name) > len(ancestor) {
		name = TrimLabel(name)
	}
	return string(name) == string(ancestor)
}

// measureCommonSuffix returns the length in bytes of the trailing labels that a and b share.
func measureCommonSuffix(a, b []byte) int {
	for byteCount := countCommonBytes(a, b); len(a) > byteCount; {
		a = TrimLabel(a)
	}
	for len(a) != len(b) {
		if len(a) > len(b) {
			a = TrimLabel(a)
		} else {
			b = TrimLabel(b)
		}
	}
	return len(a)
}

// countCommonBytes returns the number of trailing bytes that a and b share.
func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}

// GetStripeName returns the suffix of name that identifies its stripe, given the length of the
// deepest split point at or above name: the split point's child, or the split point for itself and its "*" subtree.
func GetStripeName(name []byte, splitPointLength int) []byte {
	for len(name) > splitPointLength {
		parent := TrimLabel(name)
		if len(parent) == splitPointLength && string(name[:2]) != wildcardLabel {
			break
		}
		name = parent
	}
	return name
}

// ParseName converts a name in master file syntax to lower-case wire format. The final dot is optional.
func ParseName(text string) ([]byte, error) {
	if text == "@" {
		return nil, errors.New(`name "@" has no origin here: write the zone's name`)
	}
	name, err := rdata.Parser{Origin: rootName}.AppendName(nil, []byte(text))
	return dnswire.AppendLower(name[:0], name), err
}

// FormatName returns a valid wire-format name in master file syntax, with the final dot.
func FormatName(name []byte) string { return string(rdata.AppendNameText(nil, name)) }
