package clustersession

import (
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// listCellGroups returns kvclient.Placement.CellGroups for the process with the server ID self.
func listCellGroups(state *catalog.State, self kv.ServerID) []kv.Group {
	cell, _ := state.FindCellServer(self)
	if cell == nil {
		return nil
	}
	groups := make([]kv.Group, len(state.Groups))
	for shard := 1; shard < len(groups); shard++ {
		groups[shard] = state.GetCellGroup(cell, kv.ShardID(shard))
	}
	return groups
}
