package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
)

// Location says where the stripe of a name is stored, whether or not the name exists.
type Location struct {
	Zone   string        `json:"zone"`
	Stripe string        `json:"stripe"`
	Shard  model.ShardID `json:"shard"`
	// Nodes is indexed by failure domain.
	Nodes [model.GroupSize]model.ServerID `json:"nodes"`
	// Fragments holds each node's fragment index; those below model.DataFragments are data, the others parity.
	Fragments [model.GroupSize]int `json:"fragments"`
}

// Locate returns the present holders of name. The error wraps meta.ErrNotFound if no served zone
// contains the name.
func Locate(ctx context.Context, fleet Fleet, catalog *meta.Catalog, name meta.Name) (*Location, error) {
	state := getRecentState(ctx, catalog)
	route := state.Route([]byte(name))
	if route.Zone == nil {
		return nil, fmt.Errorf("zone that contains %s %w", name, meta.ErrNotFound)
	}
	key := state.MakeKey(route.Zone.ID, route.Stripe)
	location := &Location{Zone: route.Zone.Name.String(), Stripe: meta.Name(route.Stripe).String(), Shard: key.Shard(state.ShardCount)}
	location.Nodes = findGroup(ctx, fleet, state, location.Shard).Servers
	for slot := range location.Fragments {
		location.Fragments[slot] = key.FragmentIndex(model.Slot(slot))
	}
	return location, nil
}

// findGroup asks the recorded members, because the record lags behind a move. A quorum of replies
// includes one that has applied every completed replacement.
func findGroup(ctx context.Context, fleet Fleet, state *meta.State, id model.ShardID) model.Group {
	group := state.Groups[id]
	members := slices.DeleteFunc(slices.Clone(state.Servers), func(server meta.Server) bool { return group.Servers[server.Domain] != server.ID })
	for _, reported := range pollServers(ctx, fleet, members, model.Quorum) {
		for _, replica := range reported.Replicas {
			if replica.Shard == id && replica.Membership.Epoch > group.Epoch {
				group = replica.Membership.GetGroup()
			}
		}
	}
	return group
}
