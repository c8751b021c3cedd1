package catalog

import (
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxPendingRepairs bounds State.PendingRepairs.
const maxPendingRepairs = 16

// RepairID identifies a restore by its archive and its selection of zones.
type RepairID uint64

// SetRepairPending adds id to State.PendingRepairs or removes it. It does nothing below kv.Format5.
func (o *zoneOperations) SetRepairPending(ctx context.Context, id RepairID, isPending bool) error {
	_, _, err := o.submit(ctx, &setRepairPending{ID: id, IsPending: isPending})
	return err
}

type setRepairPending struct {
	ID        RepairID
	IsPending bool `cbor:",omitempty"`
}

func (c *setRepairPending) apply(state *State) error {
	switch {
	case state.GetFormat() < kv.Format5 || slices.Contains(state.PendingRepairs, c.ID) == c.IsPending:
		return errUnchanged
	case c.IsPending:
		state.PendingRepairs = appendBounded(state.PendingRepairs, c.ID, maxPendingRepairs)
	case len(state.PendingRepairs) == 1:
		state.PendingRepairs = nil
	default:
		state.PendingRepairs = slices.DeleteFunc(slices.Clone(state.PendingRepairs), func(id RepairID) bool { return id == c.ID })
	}
	return nil
}
