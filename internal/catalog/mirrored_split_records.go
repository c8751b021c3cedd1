package catalog

import (
	"context"
	"fmt"
	"maps"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxMirroredSplitRecords bounds zone.Layout.MirroredSplitRecords. A zone's large split points are usually among its first.
const maxMirroredSplitRecords = 64

// mayMirrorSplitRecord reports whether the list has room for name, and the catalog has the split point above it. The apex needs neither.
func (z *Zone) mayMirrorSplitRecord(name Name) bool {
	listed := z.Layout.MirroredSplitRecords
	if name == z.Name {
		return !listed[string(name)]
	}
	parent := Name(zone.TrimLabel([]byte(name)))
	return len(listed) < maxMirroredSplitRecords && !listed[string(name)] && (z.IsSplitPoint(parent) || listed[string(parent)])
}

// MirrorSplitRecord adds the apex, or a split point that has a split record, to zone.Layout.MirroredSplitRecords, and publishes that. It does
// nothing if the list is full, or if the catalog lacks the split point above name.
func (o *zoneOperations) MirrorSplitRecord(ctx context.Context, id kv.ZoneID, name Name) error {
	state := o.GetState()
	if served := state.FindZoneByID(id); served == nil || !served.mayMirrorSplitRecord(name) {
		return nil
	}
	version, err := o.submitAndPublish(ctx, &mirrorSplitRecord{ID: id, Name: name})
	if err == nil {
		o.notePublication(ctx, version)
	}
	return err
}

type mirrorSplitRecord struct {
	ID   kv.ZoneID
	Name Name
}

func (c *mirrorSplitRecord) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		if c.Name.Validate() != nil || !c.Name.IsWithin(entry.Name) || c.Name != entry.Name && entry.IsSplitPoint(c.Name) {
			return fmt.Errorf("%s is no split point with a split record in zone %s: %w", c.Name, entry.Name, ErrInvalid)
		}
		if !entry.mayMirrorSplitRecord(c.Name) {
			return errUnchanged
		}
		listed := map[string]bool{string(c.Name): true}
		maps.Copy(listed, entry.Layout.MirroredSplitRecords)
		entry.Layout.MirroredSplitRecords, entry.FlagVersion = listed, state.Version
		return nil
	})
}
