package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxPendingRepairs bounds State.PendingRepairs.
const maxPendingRepairs = 16

// RepairID identifies a restore by its archive and its selection of zones.
type RepairID uint64

// PendingRepair is a restore that has begun to repair the zones in DamagedIDs.
type PendingRepair struct {
	ID         RepairID
	DamagedIDs []kv.ZoneID `cbor:",omitempty"`
}

// SetRepairPending stores id in State.PendingRepairs, or removes it if damagedIDs is empty. It does nothing below kv.Format5.
func (o *zoneOperations) SetRepairPending(ctx context.Context, id RepairID, damagedIDs []kv.ZoneID) error {
	_, _, err := o.submit(ctx, &setRepairPending{ID: id, DamagedIDs: damagedIDs})
	return err
}

// AbandonRepairs removes the entries of State.PendingRepairs that list damagedID, which another command is about to replace.
// If that command fails, the zone stays damaged, and the repetition of the restore stores its entry again.
func (o *zoneOperations) AbandonRepairs(ctx context.Context, damagedID kv.ZoneID) error {
	for _, repair := range o.GetState().PendingRepairs {
		if slices.Contains(repair.DamagedIDs, damagedID) {
			if err := o.SetRepairPending(ctx, repair.ID, nil); err != nil {
				return fmt.Errorf("abandon the unfinished restore of the zone: %w", err)
			}
		}
	}
	return nil
}

// IsRepairPending reports whether PendingRepairs has id.
func (s *State) IsRepairPending(id RepairID) bool {
	return slices.ContainsFunc(s.PendingRepairs, func(repair PendingRepair) bool { return repair.ID == id })
}

type setRepairPending PendingRepair

func (c *setRepairPending) apply(state *State) error {
	if state.GetFormat() < kv.Format5 || len(c.DamagedIDs) == 0 && !state.IsRepairPending(c.ID) {
		return errUnchanged
	}
	state.PendingRepairs = slices.DeleteFunc(slices.Clone(state.PendingRepairs), func(repair PendingRepair) bool { return repair.ID == c.ID })
	if len(c.DamagedIDs) > 0 {
		state.PendingRepairs = appendBounded(state.PendingRepairs, PendingRepair(*c), maxPendingRepairs)
	} else if len(state.PendingRepairs) == 0 {
		state.PendingRepairs = nil
	}
	return nil
}
