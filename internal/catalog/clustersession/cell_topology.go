package clustersession

import (
	"math/rand/v2"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// listCellGroups returns kvclient.Placement.CellGroups and NeighborGroups for the process with the server ID self.
func listCellGroups(state *catalog.State, self kv.ServerID) (groups []kv.Group, neighborGroups [][]kv.Group) {
	own, _ := state.FindCellServer(self)
	if own == nil {
		return nil, nil
	}
	for index := range state.Cells {
		if cell := &state.Cells[index]; cell != own && own.TrustGroup != "" && cell.TrustGroup == own.TrustGroup {
			neighborGroups = append(neighborGroups, listGroupsByShard(state, cell))
		}
	}
	// The servers of a cell thereby spread their reads over all neighbors.
	rand.New(rand.NewPCG(uint64(self), 0)).Shuffle(len(neighborGroups), func(i, j int) {
		neighborGroups[i], neighborGroups[j] = neighborGroups[j], neighborGroups[i]
	})
	return listGroupsByShard(state, own), neighborGroups
}

func listGroupsByShard(state *catalog.State, cell *catalog.Cell) []kv.Group {
	groups := make([]kv.Group, len(state.Groups))
	for shard := 1; shard < len(groups); shard++ {
		groups[shard] = state.GetCellGroup(cell, kv.ShardID(shard))
	}
	return groups
}
