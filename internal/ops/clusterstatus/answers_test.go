package clusterstatus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestOneShardHoldsATenthOfANarrowZone(t *testing.T) {
	state := *querytest.NewCluster(t, "example. 1 SOA ns.invalid. admin.invalid. 1 1 1 1 1\nexample. 1 NS ns.invalid.\n").Catalog.GetState()
	state.ShardCount, state.FirstWideZone = 120, kv.ZoneID(state.Version)
	for shard, expectedShare := range map[kv.ShardID]float64{13: 0.1, 14: 1.0 / 120} {
		view := &View{State: &state, Shards: slices.Repeat([]ShardView{{isServing: [kv.GroupSize]bool{true, true, true}}}, state.ShardCount+1)}
		view.Shards[shard] = ShardView{}
		status := Status{UnavailableShare: 1.0 / 120}
		status.addFailingAnswers(view)
		require.InDelta(t, expectedShare, status.FailingAnswerShare, 1e-9, "shard %d", shard)
	}
}
