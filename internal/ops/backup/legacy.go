package backup

import "github.com/stripedns/stripedns/internal/kv"

// This file interprets the manifest of a backup that was taken before the conversion (catalog/legacy.go).

// hasReceiptExpiry reports whether ReceiptExpiry covers the updates in the archive.
func (m *manifest) hasReceiptExpiry() bool { return m.StorageFormat >= kv.Format2 }

// followsConversion reports whether the backup is later than every deletion that was recorded without a zone ID.
func (m *manifest) followsConversion() bool { return m.StorageFormat >= kv.MinFormat }
