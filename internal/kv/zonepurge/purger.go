// Package zonepurge finds the deleted zones among those that a server has records of. No log entry deletes a zone's records.
// Each member of the core or of a cell does so by itself, once its catalog says that the zone is dead.
package zonepurge

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// zonesPerStep bounds the zones that one call of Advance checks against the catalog: about 0.1 ms.
const zonesPerStep = 512

// Purger checks every zone once after each catalog change, a bounded number at a time, so that its work grows neither with the
// number of zones nor with the rate of changes. The zero value knows no dead zone.
type Purger struct {
	// isDead reports the zones that were deleted by catalog version.
	isDead  func(kv.ZoneID) bool
	version kv.CatalogVersion
	// queue holds the keys of stored, the longest unchecked first.
	stored map[kv.ZoneID]struct{}
	queue  []kv.ZoneID
	// uncheckedCount is the number of zones that were last checked against an older catalog.
	uncheckedCount int
}

// SetCatalog takes the zones that are dead at version, unless a newer version is known. isDead must stay valid.
func (p *Purger) SetCatalog(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	if version >= p.version {
		p.isDead, p.version, p.uncheckedCount = isDead, version, len(p.queue)
	}
}

// GetCatalogVersion returns the version by which IsZoneDead decides. A server raises its catalog floor to it before it drops a record.
func (p *Purger) GetCatalogVersion() kv.CatalogVersion { return p.version }

// IsZoneDead reports whether the records of zone may be dropped.
func (p *Purger) IsZoneDead(zone kv.ZoneID) bool {
	return p.isDead != nil && zone != kv.CatalogZone && p.isDead(zone)
}

// IsZoneStored reports whether AddStoredZone would change nothing.
func (p *Purger) IsZoneStored(zone kv.ZoneID) bool {
	_, isStored := p.stored[zone]
	return isStored
}

// AddStoredZone records that the server has a record of zone.
func (p *Purger) AddStoredZone(zone kv.ZoneID) {
	if p.IsZoneStored(zone) {
		return
	}
	if p.stored == nil {
		p.stored = map[kv.ZoneID]struct{}{}
	}
	p.stored[zone], p.queue = struct{}{}, append(p.queue, zone)
}

// Advance checks the next zones, and passes the dead ones to purge. It reports whether any remain unchecked.
func (p *Purger) Advance(purge func(kv.ZoneID)) (hasMoreWork bool) {
	count := min(p.uncheckedCount, zonesPerStep)
	checked := p.queue[:count]
	p.queue, p.uncheckedCount = p.queue[count:], p.uncheckedCount-count
	for _, zone := range checked {
		if p.IsZoneDead(zone) {
			delete(p.stored, zone)
			purge(zone)
		} else {
			p.queue = append(p.queue, zone)
		}
	}
	return p.uncheckedCount > 0
}

// KeepLive removes the records of dead zones from records.
func (p *Purger) KeepLive(records []kv.KeyedRecord) []kv.KeyedRecord {
	liveZone := kv.CatalogZone
	return slices.DeleteFunc(records, func(record kv.KeyedRecord) bool {
		if zone := record.Key.Zone(); zone != liveZone && p.IsZoneDead(zone) {
			return true
		}
		liveZone = record.Key.Zone()
		return false
	})
}
