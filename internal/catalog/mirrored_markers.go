package catalog

import (
	"context"
	"fmt"
	"maps"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxMirroredMarkers bounds zone.Layout.MirroredMarkers. A zone's large split points are usually among its first.
const maxMirroredMarkers = 64

// mayMirrorMarker reports whether the list has room for name, and the catalog has the anchor above it. The apex needs neither.
func (z *Zone) mayMirrorMarker(name Name) bool {
	listed := z.Layout.MirroredMarkers
	if name == z.Name {
		return !listed[string(name)]
	}
	parent := Name(zone.TrimLabel([]byte(name)))
	return len(listed) < maxMirroredMarkers && !listed[string(name)] && (z.IsAnchor(parent) || listed[string(parent)])
}

// MirrorMarker adds the apex, or a split point that has a marker, to zone.Layout.MirroredMarkers, and publishes that. It does
// nothing if the list is full, or if the catalog lacks the anchor above name.
func (o *zoneOperations) MirrorMarker(ctx context.Context, id kv.ZoneID, name Name) error {
	state := o.GetState()
	if served := state.FindZoneByID(id); served == nil || !served.mayMirrorMarker(name) {
		return nil
	}
	version, err := o.submitAndPublish(ctx, &mirrorMarker{ID: id, Name: name})
	if err == nil {
		o.notePublication(ctx, version)
	}
	return err
}

type mirrorMarker struct {
	ID   kv.ZoneID
	Name Name
}

func (c *mirrorMarker) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		if c.Name.validate() != nil || !c.Name.IsWithin(entry.Name) || c.Name != entry.Name && entry.IsAnchor(c.Name) {
			return fmt.Errorf("%s is no split point with a marker in zone %s: %w", c.Name, entry.Name, ErrInvalid)
		}
		if !entry.mayMirrorMarker(c.Name) {
			return errUnchanged
		}
		listed := map[string]bool{string(c.Name): true}
		maps.Copy(listed, entry.Layout.MirroredMarkers)
		entry.Layout.MirroredMarkers, entry.FlagVersion = listed, state.Version
		return nil
	})
}
