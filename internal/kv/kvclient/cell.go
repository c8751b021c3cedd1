package kvclient

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// cellRoutes is the part of a Placement that describes cells. It is immutable.
type cellRoutes struct {
	groups    []kv.Group
	neighbors [][]kv.Group
	servers   map[kv.ServerID]Location
	// members holds the servers of groups.
	members map[kv.ServerID]bool
	// neighborServers lists those of neighbors, in order.
	neighborServers []kv.ServerID
}

func newCellRoutes(placement *Placement) *cellRoutes {
	c := &cellRoutes{groups: placement.CellGroups, neighbors: placement.NeighborGroups, servers: placement.CellServers, members: map[kv.ServerID]bool{}}
	for _, group := range c.groups {
		for _, server := range group.Servers {
			if group.Epoch != 0 {
				c.members[server] = true
			}
		}
	}
	for _, groups := range c.neighbors {
		for _, group := range groups {
			if group.Epoch != 0 {
				c.neighborServers = append(c.neighborServers, group.Servers[:]...)
			}
		}
	}
	slices.Sort(c.neighborServers)
	c.neighborServers = slices.Clone(slices.Compact(c.neighborServers))
	return c
}

// isInOtherRealm reports whether server belongs to a cell, which is neither that of this process nor a neighbor.
func (c *cellRoutes) isInOtherRealm(server kv.ServerID) bool {
	_, isInCell := c.servers[server]
	return isInCell && !c.members[server] && !slices.Contains(c.neighborServers, server)
}

// RouteInCell returns the group of this process's cell that holds key. It returns false outside a cell, and for a key that
// stays in the core.
func (r *Routes) RouteInCell(key kv.Key) (kv.Group, bool) {
	return r.selectCellGroup(r.cells.Load().groups, key)
}

// RouteInNeighbor is RouteInCell for the first element of Placement.NeighborGroups, from index on and cyclically, that serves key.
func (r *Routes) RouteInNeighbor(key kv.Key, index int) (kv.Group, bool) {
	neighbors := r.cells.Load().neighbors
	for offset := range neighbors {
		if group, ok := r.selectCellGroup(neighbors[(index+offset)%len(neighbors)], key); ok {
			return group, true
		}
	}
	return kv.Group{}, false
}

func (r *Routes) selectCellGroup(groups []kv.Group, key kv.Key) (kv.Group, bool) {
	if len(groups) == 0 || !key.IsInCells() {
		return kv.Group{}, false
	}
	group := groups[key.Shard(r.GetShardCount())]
	return group, group.Epoch != 0
}

// GetCellSize returns the number of members of this process's cell, or 0 outside a cell.
func (r *Routes) GetCellSize() int { return len(r.cells.Load().members) }

// GetCellServerCount returns the number of servers in all cells.
func (r *Routes) GetCellServerCount() int { return len(r.cells.Load().servers) }

// findLocation finds a server of the core or of any cell.
func (r *Routes) findLocation(server kv.ServerID) (Location, bool) {
	location, ok := (*r.servers.Load())[server]
	if !ok {
		location, ok = r.cells.Load().servers[server]
	}
	return location, ok
}
