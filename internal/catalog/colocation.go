package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/kv"
)

// A *colocated* zone selects the shard of each stripe and page by its position in the NSEC3 chain. A name and its proof then lie
// in one shard, so one log entry can change both. In return, anyone can compute names that one group answers. See journal/colocation.md.

const (
	// maxColocatedZones bounds the search that each key takes. From kv.Format5 on, a zone and its staged copies count once.
	maxColocatedZones = 32
	// With fewer than minColocatedRootsPerShard, over a sixteenth of the chain's changes span two shards, and so take locks anyway.
	// A zone with fewer than minColocatedRoots has too few changes to be worth the exposure.
	minColocatedRootsPerShard, minColocatedRoots = 16, 4096
	// maxColocatedServers bounds the servers whose lookups an attacker can direct at one group. With cells, they are those of one cell.
	maxColocatedServers = 60
)

// ShouldColocate reports whether the staged zone id, whose leaves own their records, is to be colocated.
func (s *State) ShouldColocate(id kv.ZoneID, choice zonekeys.Colocation, chain *nsec.Chain) bool {
	isSuitable := int(chain.RootCount) >= max(minColocatedRootsPerShard*s.ShardCount, minColocatedRoots) &&
		(len(s.Cells) > 0 || len(s.Servers) <= maxColocatedServers)
	return (choice == zonekeys.ColocationAlways || choice == zonekeys.ColocationAutomatic && isSuitable) && s.checkColocation(id, s.findLiveName(id)) == nil
}

// CheckColocation returns the reason why the next import of name cannot be colocated, or nil.
func (s *State) CheckColocation(name Name) error {
	next := *s
	next.Version++
	next.maybeEndNarrowZones()
	return next.checkColocation(kv.ZoneID(next.Version), name)
}

// findLiveName returns the name of the served or staged zone id, or an empty one.
func (s *State) findLiveName(id kv.ZoneID) Name {
	if served := s.FindZoneByID(id); served != nil {
		return served.Name
	}
	if index := s.findStaging(id); index >= 0 {
		return s.Stagings[index].Name
	}
	return ""
}

func (s *State) checkColocation(id kv.ZoneID, name Name) error {
	liveCount, isCounted := 0, map[Name]bool{name: true}
	for _, colocated := range s.ColocatedZones {
		if other := s.findLiveName(colocated.ID); !s.IsZoneDead(colocated.ID) && (s.GetFormat() < kv.Format5 || !isCounted[other]) {
			liveCount, isCounted[other] = liveCount+1, true
		}
	}
	switch {
	case s.IsNarrowZone(id):
		return fmt.Errorf("a narrow zone cannot be colocated: %w", ErrInvalid)
	case liveCount >= maxColocatedZones:
		return fmt.Errorf("the cluster already has %d colocated zones, which is the limit: %w", liveCount, ErrInvalid)
	default:
		return nil
	}
}

// ColocatedZone holds the nsec.Chain.RootCount of a colocated zone, whose chain has no salt and no extra iterations.
type ColocatedZone struct {
	ID        kv.ZoneID
	RootCount uint32
}

func (s *State) findColocatedZone(id kv.ZoneID) *ColocatedZone {
	for index := range s.ColocatedZones {
		if s.ColocatedZones[index].ID == id {
			return &s.ColocatedZones[index]
		}
	}
	return nil
}

// IsColocatedZone has the same result in every State that serves id, or lists it in Receipts.RetiredZones.
func (s *State) IsColocatedZone(id kv.ZoneID) bool { return s.findColocatedZone(id) != nil }

// Colocate changes the keys of the zone, so it must precede the first write. It needs kv.Format4.
func (z *StagedZone) Colocate(ctx context.Context, chain *nsec.Chain) error {
	if !chain.HasEqualParameters(&nsec.Chain{IsHashed: true}) || !chain.HasBlocks {
		return fmt.Errorf("zone %s needs NSEC3 without a salt and extra iterations to be colocated: %w", z.Name, ErrInvalid)
	}
	_, _, err := z.catalog.submit(ctx, &colocateZone{ColocatedZone{ID: z.ID, RootCount: chain.RootCount}})
	return err
}

type colocateZone struct{ Zone ColocatedZone }

func (c *colocateZone) apply(state *State) error {
	switch {
	case state.findStaging(c.Zone.ID) < 0:
		return fmt.Errorf("the reservation of the import expired: %w", ErrAborted)
	case state.IsColocatedZone(c.Zone.ID):
		return errUnchanged
	}
	if err := state.checkColocation(c.Zone.ID, state.findLiveName(c.Zone.ID)); err != nil {
		return err
	}
	state.ColocatedZones = slices.DeleteFunc(slices.Clone(state.ColocatedZones), func(other ColocatedZone) bool {
		// A repeated message needs the keys of a retired zone to find its receipt.
		return state.IsZoneDead(other.ID) &&
			!slices.ContainsFunc(state.Receipts.RetiredZones, func(retired RetiredZone) bool { return retired.ID == other.ID })
	})
	state.ColocatedZones = append(state.ColocatedZones, c.Zone)
	return nil
}
