package meta

import (
	"fmt"
	"unsafe"

	"github.com/miekg/dns"
)

const maxNameSize = 255

// Name is a domain name in lower-case, uncompressed wire format.
type Name string

// ParseName converts a name in presentation format; the final dot is optional.
func ParseName(text string) (Name, error) {
	var buffer [maxNameSize]byte
	size, err := dns.PackDomainName(dns.Fqdn(text), buffer[:], 0, nil, false)
	if err != nil || text == "" {
		return "", fmt.Errorf("%q is not a valid domain name: %w", text, ErrInvalid)
	}
	for index, character := range buffer[:size] {
		// A length byte is at most 63, so it is never in this range.
		if 'A' <= character && character <= 'Z' {
			buffer[index] += 'a' - 'A'
		}
	}
	return Name(buffer[:size]), nil
}

// String returns the name in presentation format, with the final dot.
func (n Name) String() string {
	text, _, err := dns.UnpackDomainName([]byte(n), 0)
	if err != nil {
		return fmt.Sprintf("%q", string(n))
	}
	return text
}

// IsWithin reports whether the name equals ancestor or lies below it.
func (n Name) IsWithin(ancestor Name) bool {
	for len(n) > len(ancestor) {
		n = n.getParent()
	}
	return n == ancestor
}

// getParent removes the first label. The parent of the root, or of a truncated name, is empty.
func (n Name) getParent() Name {
	return n[min(1+int(n[0]), len(n)):]
}

func (n Name) validate() error {
	if parsed, err := ParseName(n.String()); err != nil || parsed != n {
		return fmt.Errorf("name %q is not in lower-case wire format: %w", string(n), ErrInvalid)
	}
	return nil
}

// viewName returns wireName as a Name without copying it. The result must not be retained.
func viewName(wireName []byte) Name {
	return Name(unsafe.String(unsafe.SliceData(wireName), len(wireName))) //nolint:gosec // Read-only view for map lookups.
}
