package controller

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
)

// confirmationTimeout is how long a server may take to confirm a step of a rotation, and
// rotationTimeout the age at which the next step follows without every confirmation. A server that
// missed a step fetches it when its datagrams are refused.
const (
	confirmationTimeout = 2 * time.Second
	rotationTimeout     = 10 * time.Second
)

// advanceRotation performs the next step of a datagram secret rotation, as soon as every server has
// the last one.
func (c *Controller) advanceRotation(ctx context.Context, state *catalog.State) error {
	if !state.Datagram.IsRotating() {
		return nil
	}
	c.catalog.ObserveRotationStep(&state.Datagram) // rotationTimeout includes the wait for the confirmations.
	minStepAge := rotationTimeout
	if c.isConfirmed(ctx, state) && c.catalog.GetState().Datagram.ChangedAt == state.Datagram.ChangedAt {
		minStepAge = 0
	}
	return c.catalog.AdvanceDatagramRotation(ctx, minStepAge)
}

func (c *Controller) isConfirmed(ctx context.Context, state *catalog.State) bool {
	if c.options.ConfirmVersion == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, server := range state.ListAllServers() {
		calls.Go(func() error { return c.options.ConfirmVersion(ctx, server.ID, state.Version) })
	}
	return calls.Wait() == nil
}
