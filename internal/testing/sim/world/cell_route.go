package world

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// RouteInCell implements quorumread.Router.
func (f *FrontEnd) RouteInCell(key kv.Key) (group kv.Group, ok bool) {
	if f.Cell == nil || !key.IsInCells() {
		return group, false
	}
	for _, listed := range slices.Backward(f.topology.plans[key.Shard(f.world.GetShardCount())].Groups) {
		if f.world.GetCell(listed) == f.Cell {
			return listed, true
		}
	}
	return group, false
}
