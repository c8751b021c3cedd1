// Package apitest provides a fleet of simulated servers for the tests of the API and the dashboard.
package apitest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dnsserver"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/shard"
)

// LookupsPerSecond is the rate that each server reports.
const LookupsPerSecond = 1000

// Fleet implements api.Fleet. Its servers serve the shards that State gives them.
type Fleet struct {
	State *meta.State
	// Edit, if set, changes the status of a server, or returns why it is unreachable.
	Edit func(*noderpc.Status) error
	// PollCount counts the calls of GetServerStatus.
	PollCount atomic.Int64
}

// GetServerStatus implements control.Fleet.
func (f *Fleet) GetServerStatus(_ context.Context, server model.ServerID) (noderpc.Status, error) {
	f.PollCount.Add(1)
	status := noderpc.Status{Server: server}
	for _, id := range f.State.ListShards(server) {
		group := f.State.Groups[id]
		replica := shard.ReplicaStatus{
			Shard: id, Phase: shard.Following, Serving: true, Membership: shard.Membership{Version: 1, Epoch: group.Epoch},
			Leading: group.Servers[0] == server, Leader: group.Servers[0], CurrentCount: model.GroupSize,
		}
		for slot, member := range group.Servers {
			replica.Membership.Voters[slot].Server = member
		}
		status.Replicas = append(status.Replicas, replica)
	}
	if f.Edit != nil {
		if err := f.Edit(&status); err != nil {
			return noderpc.Status{}, err
		}
	}
	return status, nil
}

// GetTraffic implements api.Fleet.
func (f *Fleet) GetTraffic(context.Context, model.ServerID) (dnsserver.Snapshot, error) {
	return dnsserver.Snapshot{LookupsPerSecond: LookupsPerSecond, LookupP50: time.Millisecond, LookupP99: 4 * time.Millisecond}, nil
}

// Adopt implements control.Fleet. The API never calls it.
func (f *Fleet) Adopt(context.Context, model.ServerID, noderpc.AdoptRequest) error {
	return errors.ErrUnsupported
}
