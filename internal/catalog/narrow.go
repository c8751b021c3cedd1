package catalog

import (
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
)

// The release of format 3 could create a cluster of one group whose first zones are narrow: they lie in kv.NarrowShardCount shards.
// No new cluster has any. Once such a fleet has grown, a rebuild gives each narrow zone a new ID, whose keys use all shards.
// See journal/unused-mechanisms.md.

const (
	// noWideZone is State.FirstWideZone while every new zone is narrow. It is above every ID of a DNS zone, and below the auxiliary ones.
	noWideZone kv.ZoneID = math.MaxInt32
	// maxNarrowZones bounds the number of rebuilds that follow the growth of the fleet.
	maxNarrowZones = 16
)

// IsNarrowZone reports whether the keys of id lie in only kv.NarrowShardCount shards. Every State from the one that staged id
// on returns the same result.
func (s *State) IsNarrowZone(id kv.ZoneID) bool { return id < s.FirstWideZone && id > kv.ProbeZone }

// maybeEndNarrowZones makes the zone that this version stages, and every later one, use all shards if the cluster is no longer small.
func (s *State) maybeEndNarrowZones() {
	if s.FirstWideZone == noWideZone && (s.HasSeveralGroups() || s.CountZones()+len(s.Stagings) >= maxNarrowZones) {
		s.FirstWideZone = kv.ZoneID(s.Version)
	}
}

// HasSeveralGroups reports whether the core has servers for at least two groups.
func (s *State) HasSeveralGroups() bool { return len(s.Servers) >= 2*kv.GroupSize }

// NeedsWidening reports whether id is a narrow zone that should be stored again under a new ID. The second copy needs memory,
// so it waits until every failure domain has an added server, and those hold their shares of the shards.
func (s *State) NeedsWidening(id kv.ZoneID) bool {
	if !s.IsNarrowZone(id) {
		return false
	}
	var domainSizes [kv.GroupSize]int
	for _, server := range s.Servers {
		if domainSizes[server.Domain]++; server.IsDraining {
			return false
		}
	}
	return slices.Min(domainSizes[:]) > 1 && len(placement.Rebalance(listCandidates(s.Servers), s.Groups)) == 0
}
