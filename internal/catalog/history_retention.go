package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// DefaultHistoryDays applies to a zone whose HistoryRetention.Days is 0.
const DefaultHistoryDays = 7

// HistoryRetention limits the changes that a zone's history keeps. A field that is 0 has its default.
type HistoryRetention struct {
	Days uint16 `cbor:",omitempty" json:"days,omitempty"`
	// MaxMiB drops the oldest changes before Days have passed. Its default follows the largest size of the zone.
	MaxMiB uint32 `cbor:",omitempty" json:"max_mib,omitempty"`
}

// GetDays returns Days or its default.
func (r HistoryRetention) GetDays() uint16 { return cmp.Or(r.Days, DefaultHistoryDays) }

// GetDuration returns GetDays as a duration.
func (r HistoryRetention) GetDuration() time.Duration {
	return time.Duration(r.GetDays()) * 24 * time.Hour
}

// SetHistoryRetention replaces the retention of a zone's history.
func (o *zoneOperations) SetHistoryRetention(ctx context.Context, id kv.ZoneID, retention HistoryRetention) error {
	_, err := o.submitAndPublish(ctx, &setHistoryRetention{ID: id, Retention: retention})
	return err
}

type setHistoryRetention struct {
	ID        kv.ZoneID
	Retention HistoryRetention
}

func (c *setHistoryRetention) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		settings := *entry.GetSettings()
		settings.History = c.Retention
		entry.Settings = &settings
		return nil
	})
}
