package world

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// RouteInCell implements quorumread.Router.
func (f *FrontEnd) RouteInCell(key kv.Key) (group kv.Group, ok bool) { return f.routeIn(f.Cell, key) }

// RouteInNeighbor implements quorumread.Router. Every second front end trusts all other cells.
func (f *FrontEnd) RouteInNeighbor(key kv.Key, index int) (group kv.Group, ok bool) {
	cells := f.world.Cells
	if f.Cell == nil || len(cells) < 2 || slices.Index(f.world.FrontEnds, f)%2 == 0 {
		return group, false
	}
	return f.routeIn(cells[(slices.Index(cells, f.Cell)+1+index%(len(cells)-1))%len(cells)], key)
}

func (f *FrontEnd) routeIn(cell *Cell, key kv.Key) (group kv.Group, ok bool) {
	if cell == nil || !key.IsInCells() {
		return group, false
	}
	for _, listed := range slices.Backward(f.topology.plans[key.Shard(f.world.GetShardCount())].Groups) {
		if f.world.GetCell(listed) == cell {
			return listed, true
		}
	}
	return group, false
}
