// Package catalogtest builds catalogs for unit tests.
package catalogtest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// NewGenesis returns the first State of a cluster whose servers are assigned to domains in turn.
func NewGenesis(t testing.TB, serverCount int, credentials ...access.Credential) *catalog.State {
	t.Helper()
	genesis := DescribeGenesis(serverCount)
	genesis.Credentials = credentials
	state, err := catalog.NewGenesis(genesis)
	require.NoError(t, err)
	return state
}

// DescribeGenesis returns a core of serverCount servers, and a cell of each size. The cells are named "cell1", "cell2" and so on.
func DescribeGenesis(serverCount int, cellSizes ...int) catalog.Genesis {
	domains := [...]string{"fd0", "fd1", "fd2", "fd3", "fd4"}
	var lastID kv.ServerID
	listServers := func(count int) (servers []catalog.Server) {
		for index := range count {
			lastID++
			servers = append(servers, catalog.Server{ID: lastID, Domain: kv.Slot(index % kv.GroupSize), Peer: fmt.Sprintf("server%d.invalid:5302", lastID)})
		}
		return servers
	}
	genesis := catalog.Genesis{FailureDomains: domains, Servers: listServers(serverCount)}
	for index, size := range cellSizes {
		genesis.Cells = append(genesis.Cells, catalog.Cell{Name: fmt.Sprint("cell", index+1), FailureDomains: domains, Servers: listServers(size)})
	}
	return genesis
}

// ParseName is catalog.ParseName for a valid name.
func ParseName(t testing.TB, text string) catalog.Name {
	t.Helper()
	name, err := catalog.ParseName(text)
	require.NoError(t, err)
	return name
}
