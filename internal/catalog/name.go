package catalog

import (
	"unsafe"

	"github.com/stripedns/stripedns/internal/catalog/schema"
)

// Name is schema.Name, which most operations of the catalog take.
type Name = schema.Name

// UnixMilli is schema.UnixMilli.
type UnixMilli = schema.UnixMilli

// ParseName is schema.ParseName.
func ParseName(text string) (Name, error) { return schema.ParseName(text) }

// viewName returns wireName as a Name without copying it. The result must not be retained.
func viewName(wireName []byte) Name {
	return Name(unsafe.String(unsafe.SliceData(wireName), len(wireName))) //nolint:gosec // Read-only view for map lookups.
}
