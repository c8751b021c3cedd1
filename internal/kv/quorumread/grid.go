package quorumread

import (
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// goldenRatio is 2^32 divided by the golden ratio. Its multiples spread consecutive integers evenly.
const goldenRatio = 0x9E3779B9

// Grid arranges the members of each failure domain in the rows of a square, by their IDs. It is immutable.
// Front ends need not agree on it: any combiner is safe, and another than the grid's costs only datagrams.
type Grid struct {
	servers [kv.GroupSize][]kv.ServerID
}

// NewGrid returns the grid of the members of groups, of which there is at least one.
func NewGrid(groups []kv.Group) *Grid {
	g := &Grid{}
	for slot := range g.servers {
		servers := make([]kv.ServerID, len(groups))
		for i := range groups {
			servers[i] = groups[i].Servers[slot]
		}
		slices.Sort(servers)
		g.servers[slot] = slices.Compact(servers)
	}
	return g
}

// GetGridWidth returns the number of servers in a row, for a failure domain of domainSize servers.
func GetGridWidth(domainSize int) int { return int(math.Ceil(math.Sqrt(float64(domainSize)))) }

// findCombiner returns the server of domain that shares a row with the front end and a column with relay. That may be
// either of the two. A front end that is not in the grid of domain takes a position that its ID selects.
func (g *Grid) findCombiner(domain kv.Slot, frontEndID uint32, relay kv.ServerID) kv.ServerID {
	servers := g.servers[domain]
	source, isInGrid := slices.BinarySearch(servers, kv.ServerID(frontEndID))
	if !isInGrid {
		// The positions differ between domains, because equal ones hold the members of one group, which are overloaded together.
		source = int(uint64((frontEndID+uint32(domain)<<20)*goldenRatio) * uint64(len(servers)) >> 32)
	}
	target, _ := slices.BinarySearch(servers, relay)
	target = min(target, len(servers)-1)
	width := GetGridWidth(len(servers))
	if index := source - source%width + target%width; index < len(servers) {
		return servers[index]
	}
	// The last row is too short, so the read takes the column first.
	return servers[target-target%width+source%width]
}
