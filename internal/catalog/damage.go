package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// IsZoneDamaged reports whether zone id is affected by a shard's loss of records at catalog version
// damagedAt. It is not if it was imported later, is deleted, or the operator has accepted the loss.
func (s *State) IsZoneDamaged(id kv.ZoneID, damagedAt kv.CatalogVersion) bool {
	return kv.CatalogVersion(id) <= damagedAt && !s.IsZoneDead(id) && max(s.AcceptedLosses[id], s.AcceptedLosses[allZones]) <= damagedAt
}

// allZones stands for every zone in State.AcceptedLosses.
const allZones = kv.CatalogZone

// SelectEarliestDamageable returns the IDs of a few of zones, of which one is damaged in a shard if any of zones is.
func (s *State) SelectEarliestDamageable(zones []*Zone) []kv.ZoneID {
	lowestIDs := map[kv.CatalogVersion]kv.ZoneID{}
	for _, served := range zones {
		acceptedAt := s.AcceptedLosses[served.ID]
		lowestIDs[acceptedAt] = min(served.ID, cmp.Or(lowestIDs[acceptedAt], served.ID))
	}
	return slices.Sorted(maps.Values(lowestIDs))
}

// acceptLoss declares that the names which the zones have lost so far do not exist. Only an earlier
// release submits it.
type acceptLoss struct{ Zones []kv.ZoneID }

func (c *acceptLoss) apply(state *State) error {
	accepted := map[kv.ZoneID]kv.CatalogVersion{}
	maps.Copy(accepted, state.AcceptedLosses)
	maps.DeleteFunc(accepted, func(id kv.ZoneID, _ kv.CatalogVersion) bool { return state.IsZoneDead(id) })
	for _, id := range c.Zones {
		accepted[id] = state.Version
	}
	state.AcceptedLosses = accepted
	return nil
}

// ListDamagedZones returns the names of the zones for which IsZoneDamaged holds. A damagedAt of 0 means no loss.
func (s *State) ListDamagedZones(damagedAt kv.CatalogVersion) (names []string) {
	if damagedAt == 0 {
		return nil
	}
	for _, zone := range s.ListZones() {
		if s.IsZoneDamaged(zone.ID, damagedAt) {
			names = append(names, zone.Name.String())
		}
	}
	return names
}
