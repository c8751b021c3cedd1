package bench

import (
	"slices"

	"github.com/stripedns/stripedns/internal/config"
)

// ListCellServers returns the servers of all cells, in a new slice.
func ListCellServers(cluster *config.Cluster) (servers []config.Node) {
	for _, cell := range cluster.Cells {
		servers = append(servers, cell.Servers...)
	}
	return servers
}

// ListLookupServers returns the servers that clients ask, in a new slice: those of the cells, or else those of the core.
func ListLookupServers(cluster *config.Cluster) []config.Node {
	if len(cluster.Cells) == 0 {
		return slices.Clone(cluster.Nodes)
	}
	return ListCellServers(cluster)
}
