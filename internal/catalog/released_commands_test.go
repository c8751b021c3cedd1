package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// CheckLoggedEndOfCellGenerations applies the command that `shard recover` of the release of kv.Format4 has logged. state has cells and three shards.
func CheckLoggedEndOfCellGenerations(t *testing.T, state *State) {
	for _, shards := range [][]kv.ShardID{{1}, {1, 2}, {kv.CatalogShard, 2}, {3, 1}} {
		next, err := state.tryCommand(&endCellGenerations{Shards: shards})
		require.NoError(t, err)
		for shard := kv.ShardID(1); shard <= 3; shard++ {
			before, after := state.GetCellPlan(shard), next.GetCellPlan(shard)
			require.Len(t, after.Groups, len(before.Groups))
			for index, group := range before.Groups {
				require.Equal(t, slices.Contains(shards, shard), after.HasEnded(group.Epoch), "shard %d after the end of %v", shard, shards)
				require.Equal(t, group.Servers, after.Groups[index].Servers)
				require.False(t, after.HasEnded(after.Groups[index].Epoch))
			}
		}
		state = next
	}
}
