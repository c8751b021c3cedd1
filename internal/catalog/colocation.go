package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// A *colocated* zone selects the shard of each stripe and page by its position in the NSEC3 chain. A name and its proof then lie
// in one shard, so one log entry can change both. See SigningPolicy.IsColocated.

// maxColocatedZones bounds the search that each key takes. It includes the staged copies, but not the retired ones.
const maxColocatedZones = 32

// ColocatedZone holds the zone.Chain.RootCount of a colocated zone, whose chain has no salt and no extra iterations.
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

func (s *State) countLiveColocatedZones() (count int) {
	for _, colocated := range s.ColocatedZones {
		if !s.IsZoneDead(colocated.ID) {
			count++
		}
	}
	return count
}

// Colocate changes the keys of the zone, so it must precede the first write. It needs kv.Format4.
func (z *StagedZone) Colocate(ctx context.Context, chain *zone.Chain) error {
	if !chain.HasEqualParameters(&zone.Chain{IsHashed: true}) || !chain.HasBlocks {
		return fmt.Errorf("zone %s needs NSEC3 without a salt and extra iterations to be colocated: %w", z.Name, ErrInvalid)
	}
	_, _, err := z.catalog.submit(ctx, &colocateZone{ColocatedZone{ID: z.ID, RootCount: chain.RootCount}})
	return err
}

type colocateZone struct{ Zone ColocatedZone }

func (c *colocateZone) apply(state *State) error {
	switch {
	case state.findStaging(c.Zone.ID) < 0:
		return fmt.Errorf("the lease of the import expired: %w", ErrAborted)
	case state.IsColocatedZone(c.Zone.ID):
		return errUnchanged
	case state.IsNarrowZone(c.Zone.ID):
		return fmt.Errorf("a narrow zone cannot be colocated: %w", ErrInvalid)
	}
	state.ColocatedZones = slices.DeleteFunc(slices.Clone(state.ColocatedZones), func(other ColocatedZone) bool {
		// A repeated message needs the keys of a retired zone to find its receipt.
		return state.IsZoneDead(other.ID) &&
			!slices.ContainsFunc(state.Receipts.RetiredZones, func(retired RetiredZone) bool { return retired.ID == other.ID })
	})
	if state.countLiveColocatedZones() >= maxColocatedZones {
		return fmt.Errorf("the cluster already has %d colocated zones, which is the limit: %w", maxColocatedZones, ErrInvalid)
	}
	state.ColocatedZones = append(state.ColocatedZones, c.Zone)
	return nil
}
