package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// IsGatewayRemoved reports whether every certificate of the gateway with this ID is withdrawn.
func (s *State) IsGatewayRemoved(id kv.ServerID) bool { return slices.Contains(s.RemovedGateways, id) }

// AddGateway reserves an ID, which must exceed State.MaxGatewayID; otherwise the result is ErrConflict.
func (o *fleetOperations) AddGateway(ctx context.Context, id kv.ServerID) error {
	_, _, err := o.submit(ctx, &addGateway{ID: id})
	return err
}

// RemoveGateway makes every process reject all certificates of a gateway, and starts a rotation of the datagram secret.
func (o *fleetOperations) RemoveGateway(ctx context.Context, id kv.ServerID) error {
	return o.announce(ctx, &removeGateway{ID: id, Now: o.getDeadline(0)})
}

type addGateway struct{ ID kv.ServerID }

func (c *addGateway) apply(state *State) error {
	if c.ID <= state.MaxGatewayID {
		return fmt.Errorf("gateway ID %d, expected above %d, %w", c.ID, state.MaxGatewayID, ErrConflict)
	}
	state.MaxGatewayID = c.ID
	return nil
}

type removeGateway struct {
	ID  kv.ServerID
	Now UnixMilli
}

func (c *removeGateway) apply(state *State) error {
	if state.IsGatewayRemoved(c.ID) {
		return errUnchanged
	}
	state.RemovedGateways, state.MaxGatewayID = append(slices.Clip(state.RemovedGateways), c.ID), max(state.MaxGatewayID, c.ID)
	state.Datagram.startRotation(c.Now)
	return nil
}
