// Package schema holds the basic types and the encoding that package catalog shares with the packages of its entries.
package schema

import (
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// ErrInvalid means that an argument is malformed or exceeds a limit.
var ErrInvalid = errors.New("invalid argument")

// Name is a domain name in lower-case, uncompressed wire format.
type Name string

// ParseName converts a name in presentation format; the final dot is optional.
func ParseName(text string) (Name, error) {
	name, err := zone.ParseName(text)
	if err != nil {
		return "", fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	return Name(name), nil
}

// String returns the name in presentation format, with the final dot.
func (n Name) String() string {
	if n.Validate() != nil {
		return fmt.Sprintf("%q", string(n))
	}
	return zone.FormatName([]byte(n))
}

// IsWithin reports whether the name equals ancestor or lies below it.
func (n Name) IsWithin(ancestor Name) bool { return zone.IsSubdomain([]byte(n), []byte(ancestor)) }

// Validate checks the form of a name that was not parsed.
func (n Name) Validate() error {
	if name := []byte(n); n == "" || zone.MeasureName(name) != len(n) || Name(dnswire.AppendLower(nil, name)) != n {
		return fmt.Errorf("name %q is not in lower-case wire format: %w", string(n), ErrInvalid)
	}
	return nil
}

// UnixMilli is a wall-clock time in milliseconds. It affects liveness only.
type UnixMilli int64
