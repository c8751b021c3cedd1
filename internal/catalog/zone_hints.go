package catalog

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
)

// RecordHints sets Layout.HasHints of those zones that are still served.
func (o *zoneOperations) RecordHints(ctx context.Context, ids []kv.ZoneID) error {
	_, _, err := o.submit(ctx, &recordHints{Zones: ids})
	return err
}

type recordHints struct{ Zones []kv.ZoneID }

func (c *recordHints) apply(state *State) error {
	for _, id := range c.Zones {
		if served := state.FindZoneByID(id); served != nil {
			changed := *served
			changed.Layout.HasHints = true
			state.putZone(&changed)
		}
	}
	return nil
}
