package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Server 6 was registered with a wrong address, and never starts.
func TestSecondReplacementReceivesTheShards(t *testing.T) {
	state := catalogtest.NewGenesis(t, kv.GroupSize)
	replaced := state.FindServer(3)
	replaced.IsDraining = true
	state.Servers = append(state.Servers, catalog.Server{ID: 6, Domain: replaced.Domain, Replaces: 3}, catalog.Server{ID: 7, Domain: replaced.Domain, Replaces: 3})
	view := &View{State: state, Reports: map[kv.ServerID]*Report{1: {}, 2: {}, 3: {err: errNoReply}, 4: {}, 5: {}, 6: {err: errNoReply}, 7: {}}}
	for _, group := range state.Groups {
		view.Shards = append(view.Shards, ShardView{Group: group})
	}
	moves := view.PlanMoves(new(placement.Planner), nil, nil)
	require.Len(t, moves, len(state.Groups))
	for _, move := range moves {
		require.EqualValues(t, 7, move.To)
	}
}

func TestFullServerGivesShardsAndReceivesNone(t *testing.T) {
	state := catalogtest.NewGenesis(t, kv.GroupSize)
	state.Servers = append(state.Servers, catalog.Server{ID: 6, Domain: state.FindServer(3).Domain})
	view := &View{State: state, Reports: map[kv.ServerID]*Report{1: {}, 2: {}, 3: {}, 4: {}, 5: {}, 6: {}}}
	for _, group := range state.Groups {
		view.Shards = append(view.Shards, ShardView{Group: group})
	}
	view.Reports[3].DiskPressure = shard.PressureRefusesGrowth
	require.Len(t, view.PlanMoves(new(placement.Planner), nil, nil), state.ShardCount/2)

	view.Reports[6].IsShortOfMemory = true
	require.Empty(t, view.PlanMoves(new(placement.Planner), nil, nil))
	view.Reports[6].DiskPressure, view.Reports[6].IsShortOfMemory = shard.PressureRefusesImports, false
	require.Empty(t, view.PlanMoves(new(placement.Planner), nil, nil))
	view.Reports[3].DiskPressure = shard.PressureNone
	require.Empty(t, view.PlanMoves(new(placement.Planner), map[kv.ServerID]bool{3: true}, nil))
}

func TestServerWithAStalledDiskReceivesNoShard(t *testing.T) {
	state := catalogtest.NewGenesis(t, kv.GroupSize)
	domain := state.FindServer(3).Domain
	state.Servers = append(state.Servers, catalog.Server{ID: 6, Domain: domain}, catalog.Server{ID: 7, Domain: domain})
	view := &View{State: state, Reports: map[kv.ServerID]*Report{1: {}, 2: {}, 3: {}, 4: {}, 5: {}, 6: {}, 7: {}}}
	for _, group := range state.Groups {
		view.Shards = append(view.Shards, ShardView{Group: group})
	}
	view.Reports[6].IsDiskStalled = true
	moves := view.PlanMoves(new(placement.Planner), map[kv.ServerID]bool{3: true}, nil)
	require.Len(t, moves, len(state.Groups))
	for _, move := range moves {
		require.EqualValues(t, 7, move.To)
	}
}

// Server 1 has the replica of an abandoned recovery, with the version of the group on servers 2 to 6.
func TestServingGroupHidesAReplicaWithTheSameVersion(t *testing.T) {
	state := catalogtest.NewGenesis(t, kv.GroupSize)
	state.Servers = append(state.Servers, catalog.Server{ID: 6, Domain: state.FindServer(1).Domain})
	abandoned, serving := shard.Membership{Version: 9, Epoch: 1}, shard.Membership{Version: 9, Epoch: 1}
	for _, server := range state.Servers[1:] {
		serving.Voters[server.Domain] = shard.Member{ID: shard.RaftID(server.ID), Server: server.ID}
	}
	reports := map[kv.ServerID]*Report{}
	for _, server := range state.Servers {
		reports[server.ID] = &Report{}
		reports[server.ID].Replicas = []shard.ReplicaStatus{{ID: shard.RaftID(server.ID), Membership: serving, Serving: true}}
	}
	abandoned.Voters[state.FindServer(1).Domain] = shard.Member{ID: 100, Server: 1}
	reports[1].Replicas = []shard.ReplicaStatus{{ID: 100, Membership: abandoned}}
	require.Equal(t, kv.GroupSize, newView(state, reports).Shards[0].CountServing())
}
