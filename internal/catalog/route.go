package catalog

import (
	"encoding/binary"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Route says where a name is stored. Its slices refer to the name that was routed.
type Route struct {
	// Route is zero if Zone is nil.
	zone.Route
	// Zone is the longest matching served zone, or nil. The absence of a zone is current only
	// after a read of any data shard has shown no newer catalog version.
	Zone *Zone
	// Version is the last catalog version that changed which zone answers for the name.
	Version kv.CatalogVersion
	// IsPending says that an uncommitted change affects the name. The route is then valid only if
	// Catalog.Refresh, called after the stripes were read, returns a State with an equal route.
	IsPending bool
}

// Route locates name, a valid lower-case wire-format name. It does not allocate, and follows no split split record.
func (s *State) Route(name []byte) Route { return s.routeFrom(name, name, nil) }

// RouteThrough is Route, following the split split records that the cache holds.
func (s *State) RouteThrough(name []byte, splitRecords *zone.SplitRecordCache) Route {
	return s.routeFrom(name, name, splitRecords)
}

// RouteToParent is RouteThrough, ignoring a zone whose apex is name itself. It locates the DS record of a
// served zone. If the result has no Zone, the answer also depends on the result of Route.
func (s *State) RouteToParent(name []byte, splitRecords *zone.SplitRecordCache) Route {
	return s.routeFrom(name, zone.TrimLabel(name), splitRecords)
}

func (s *State) routeFrom(name, suffix []byte, splitRecords *zone.SplitRecordCache) (route Route) {
	for ; len(suffix) > 0; suffix = zone.TrimLabel(suffix) {
		if !s.nameSizes.contains(len(suffix)) {
			continue
		}
		apex := viewName(suffix)
		route.IsPending = route.IsPending || s.changes.get(apex) != nil
		if route.Zone = s.zones.get(apex); route.Zone != nil {
			route.Version = max(route.Version, route.Zone.Version)
			route.Route = route.Zone.Layout.RouteThrough(name, &zone.SplitRecords{Cache: splitRecords, Zone: route.Zone.ID})
			break
		}
		route.Version = max(route.Version, s.deletedZones.get(apex).Version)
	}
	return route
}

// MakeKey returns the key of the stripe with this lower-case wire-format name. s must not be older than the staging of id,
// or its StagedZone.Colocate.
func (s *State) MakeKey(id kv.ZoneID, stripe []byte) kv.Key {
	if colocated := s.findColocatedZone(id); colocated != nil {
		return s.HashSecret.MakeKeyAtPosition(id, stripe, nsec.GetChainPosition(stripe, colocated.RootCount))
	}
	key := s.makeHashedKey(id, stripe)
	if block := nsec.GetBlockName(stripe); block != nil {
		return s.makeHashedKey(id, block).WithSuffix(binary.BigEndian.Uint64(key[8:]))
	}
	return key
}

func (s *State) makeHashedKey(id kv.ZoneID, name []byte) kv.Key {
	if s.IsNarrowZone(id) {
		return s.HashSecret.MakeNarrowKey(id, name)
	}
	return s.HashSecret.MakeKey(id, name)
}

// MakeKeys is MakeKey for several names.
func (s *State) MakeKeys(id kv.ZoneID, names [][]byte) []kv.Key {
	keys := make([]kv.Key, len(names))
	for index, name := range names {
		keys[index] = s.MakeKey(id, name)
	}
	return keys
}

// GetSplitRecordCache returns the split split records that this process has met.
func (c *Catalog) GetSplitRecordCache() *zone.SplitRecordCache { return &c.splitRecords }

// GetLayout returns a layout of served that follows the split split records which this process has met. It
// is for one goroutine, and a name keeps its route in it.
func (c *Catalog) GetLayout(served *Zone) *zone.Layout {
	layout := served.Layout
	layout.SplitRecords = zone.SplitRecords{Zone: served.ID, AllowsSplits: layout.CountsChildren()}
	if !c.splitRecords.IsEmpty() {
		layout.SplitRecords.Cache, layout.SplitRecords.Known = &c.splitRecords, map[string]zone.SplitRecord{}
	}
	return &layout
}
