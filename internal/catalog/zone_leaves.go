package catalog

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
)

// RecordOwningLeaves sets Layout.HasOwningLeaves if the zone is still served. It needs kv.Format4.
func (o *zoneOperations) RecordOwningLeaves(ctx context.Context, id kv.ZoneID) error {
	_, _, err := o.submit(ctx, &recordOwningLeaves{Zone: id})
	return err
}

type recordOwningLeaves struct{ Zone kv.ZoneID }

func (c *recordOwningLeaves) apply(state *State) error {
	served := state.FindZoneByID(c.Zone)
	if served == nil {
		return errUnchanged
	}
	changed := *served
	changed.Layout.HasOwningLeaves = true
	state.putZone(&changed)
	return nil
}
