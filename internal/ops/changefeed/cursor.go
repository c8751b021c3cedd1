package changefeed

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
)

// Each format starts with its version. A process of a release before kv.Format5 knows only the first.
const (
	serialCursorFormat   = "1-%016x-%d-%d"
	positionCursorFormat = "2-%016x-%d-%d-%d-%d-%d"
)

// Cursor is a position in the history of one import of a zone. Every front end accepts it.
type Cursor struct {
	zoneTag uint64
	serial  uint32
	// index is the next changelog.Change.Index of the step from serial.
	index int
	// start is that of the step if hasPosition. Otherwise serial names the step, although it can recur, and index is in changelog.OrderByShard.
	start       changelog.Position
	hasPosition bool
}

func (c *Cursor) getOrder() changelog.Order {
	if c.hasPosition {
		return changelog.OrderByName
	}
	return changelog.OrderByShard
}

// makeZoneTag identifies a zone's ID in one cluster. No domain name starts with the byte 0xfe.
func makeZoneTag(state *catalog.State, served *catalog.Zone) uint64 {
	key := state.HashSecret.MakeKey(served.ID, []byte("\xfecursor"))
	return binary.BigEndian.Uint64(key[8:])
}

func (c Cursor) String() string {
	if c.hasPosition {
		return fmt.Sprintf(positionCursorFormat, c.zoneTag, c.serial, c.index, c.start.Generation, c.start.Segment, c.start.Batch)
	}
	return fmt.Sprintf(serialCursorFormat, c.zoneTag, c.serial, c.index)
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	c := Cursor{hasPosition: strings.HasPrefix(text, "2-")}
	format, fields := serialCursorFormat, []any{&c.zoneTag, &c.serial, &c.index}
	if c.hasPosition {
		format, fields = positionCursorFormat, append(fields, &c.start.Generation, &c.start.Segment, &c.start.Batch)
	}
	if _, err := fmt.Sscanf(text, format, fields...); err != nil || c.index < 0 || c.String() != text {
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
