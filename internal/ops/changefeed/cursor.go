package changefeed

import (
	"encoding/binary"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
)

// cursorFormat starts with its version.
const cursorFormat = "1-%016x-%d-%d"

// Cursor is a position in the history of one import of a zone. Every front end accepts it.
type Cursor struct {
	zoneTag uint64
	serial  uint32
	// index is the next changelog.Change.Index of the step from serial.
	index int
}

// makeZoneTag identifies a zone's ID in one cluster. No domain name starts with the byte 0xfe.
func makeZoneTag(state *catalog.State, served *catalog.Zone) uint64 {
	key := state.HashSecret.MakeKey(served.ID, []byte("\xfecursor"))
	return binary.BigEndian.Uint64(key[8:])
}

func (c Cursor) String() string { return fmt.Sprintf(cursorFormat, c.zoneTag, c.serial, c.index) }

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	var c Cursor
	if _, err := fmt.Sscanf(text, cursorFormat, &c.zoneTag, &c.serial, &c.index); err != nil || c.index < 0 || c.String() != text {
		return nil, fmt.Errorf("cursor %.64q is malformed, expected one that the feed has returned: %w", text, catalog.ErrInvalid)
	}
	return &c, nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	parsed, err := ParseCursor(string(text))
	if err == nil {
		*c = *parsed
	}
	return err
}
