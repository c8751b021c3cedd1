//go:build knownbugs

package cellplan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

// With a dead_server_timeout of 0 the controller reports no server as dead, so the killed replacement is merely unresponsive.
func TestKnownBugN637DeadReplacementKeepsItsJoiningGroup(t *testing.T) {
	state, err := catalog.NewGenesis(catalogtest.DescribeGenesis(kv.GroupSize, kv.GroupSize))
	require.NoError(t, err)
	input := Input{Cell: &state.Cells[0], ShardCount: state.ShardCount, Servers: map[kv.ServerID]Server{}}
	cell := input.Cell
	const killedID, runningID kv.ServerID = 11, 12
	killed, running := cell.Servers[0], cell.Servers[0]
	killed.ID, killed.Replaces, killed.IsDraining = killedID, cell.Servers[0].ID, true
	running.ID, running.Replaces = runningID, killedID
	cell.Servers[0].IsDraining = true
	cell.Servers = append(cell.Servers, killed, running)
	joining := cell.Groups[0]
	joining.Stage, joining.Epoch, joining.Servers[0] = catalog.CellJoining, joining.Epoch+1, killedID
	cell.Groups = append(cell.Groups, joining)
	for _, entry := range cell.Servers {
		input.Servers[entry.ID] = Server{
			Health: Health{IsResponsive: true, IsAvailable: true, IsStable: true}, CatalogVersion: state.Version, FreeShardCount: state.ShardCount,
			Serves: func(kv.Generation, kv.ShardID) bool { return true },
		}
	}
	input.Servers[killedID] = Server{}

	for _, group := range Plan(input) {
		require.False(t, group.HasMember(killedID) && group.Stage != catalog.CellRetired, "N637: the group %+v waits for the draining server %d", group, killedID)
	}
}
