package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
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
