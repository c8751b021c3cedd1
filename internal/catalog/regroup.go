package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/placement"
)

// SetGroupsPerServer makes the controller move shards until each server is in count distinct groups.
// It refuses a count that the present servers do not allow.
func (o *fleetOperations) SetGroupsPerServer(ctx context.Context, count int) error {
	if count < 1 || count > placement.ShardsPerServer {
		return fmt.Errorf("%d groups per server, expected 1 to %d: %w", count, placement.ShardsPerServer, ErrInvalid)
	}
	state, err := o.Refresh(ctx)
	if err != nil {
		return err
	}
	servers := listCandidates(slices.DeleteFunc(slices.Clone(state.Servers), func(server Server) bool { return server.IsDraining }))
	if err := placement.CheckRegrouping(servers, state.Groups, count); err != nil {
		return fmt.Errorf("%d groups per server: %w: %w", count, err, ErrInvalid)
	}
	_, err = o.submitAndPublish(ctx, &setGroupsPerServer{Count: count})
	return err
}

type setGroupsPerServer struct{ Count int }

func (c *setGroupsPerServer) apply(state *State) error {
	state.GroupsPerServer = c.Count
	return nil
}
