package cells_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

func listCells(t *testing.T, cluster *harness.Cluster) []clusterstatus.CellStatus {
	t.Helper()
	return decodeJSON[[]clusterstatus.CellStatus](t, cluster.Run("cell", "list", "--json"))
}

// waitForShardCounts waits until the last cell is healthy, and its servers have the expected numbers of shards.
func waitForShardCounts(t *testing.T, cluster *harness.Cluster, expected ...int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("the servers of the cell have the shard counts ", expected), func() error {
		cells := listCells(t, cluster)
		var actual []int
		for _, server := range cells[len(cells)-1].Servers {
			actual = append(actual, server.ShardCount)
		}
		if !cells[len(cells)-1].Healthy || !slices.Equal(expected, actual) {
			return fmt.Errorf("they have %v in the groups %+v", actual, cells[len(cells)-1].Groups)
		}
		return nil
	})
}

func TestCellIsAddedGrownAndRemovedUnderLoad(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	first, nodes := cluster.Cells[0], cluster.ReserveNodes(10)
	load := harness.StartVerifiedLoad(t, cluster.Gateways[0], first...)
	second := cluster.AddCellServers(harness.FormatCell("tokyo", nodes[:5]))
	for _, server := range second {
		waitForReadiness(t, cluster, server, http.StatusOK, "")
	}
	load.SetReaders(slices.Concat(first, second)...)
	waitForShardCounts(t, cluster, 10, 10, 10, 10, 10)
	require.Regexp(t, `tokyo +5 +1/1 .* 100%`, cluster.Run("cell", "list"))

	added := cluster.AddCellServers(harness.FormatCell("tokyo", nodes))
	require.Len(t, added, 5)
	waitForShardCounts(t, cluster, slices.Repeat([]int{5}, 10)...)
	second = append(second, added...)
	load.SetReaders(slices.Concat(first, second)...)

	cluster.Run("cell", "drain", "cell1")
	waitForReadiness(t, cluster, first[0], http.StatusServiceUnavailable, "drained")
	require.Regexp(t, `cell1 .* drained`, cluster.Run("cell", "list"))
	load.WaitForSteps()
	load.SetReaders(second...)
	cluster.Run("cell", "remove", "cell1")
	applyToAll(first, (*harness.Process).Kill)
	load.WaitForSteps()
	cluster.WaitUntilHealthy()
	file, err := config.LoadCluster(cluster.Path())
	require.NoError(t, err)
	require.Len(t, file.Cells, 1)
	require.Len(t, listCells(t, cluster), 1)
}

func TestDeadCellServersAreReplacedUnderLoad(t *testing.T) {
	cluster := startCluster(t, 1, 10)
	cell := cluster.Cells[0]
	load := harness.StartVerifiedLoad(t, cluster.Gateways[0], cell[3:]...)
	cell[0].Kill()
	cell[1].Pause()
	waitForShardCounts(t, cluster, 0, 0, 5, 5, 5, 10, 10, 5, 5, 5)
	waitForStatusText(t, cluster, "2 front ends unreachable")
	// This is the third failure among the members that the group had.
	cell[2].Kill()
	load.WaitForSteps()

	cell[0].Restart()
	cell[1].Resume()
	cell[1].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	load.SetReaders(slices.Concat(cell[1:2], cell[3:])...)
	id := fmt.Sprint(cell[2].ID)
	cluster.Run("node", "replace", id, "--dns", cell[2].DNS, "--http", cell[2].HTTP, "--peer", cell[2].Peer)
	cluster.StartProcess(filepath.Join(cluster.Directory, "node16", "config.toml"))
	cluster.Run("node", "remove", id)
	waitForShardCounts(t, cluster, slices.Repeat([]int{5}, 10)...)
	load.WaitForSteps()
}

func TestCellCommandsRefuseBadInputAndRemoveAStoppedCell(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	nodes, server := cluster.ReserveNodes(kv.GroupSize), cluster.Cells[0][0]
	writeCells := func(text string) string { return harness.WriteFile(t, "cells.toml", text) }
	for expected, command := range map[string][]string{
		"name 4 failure domains":        {"cell", "add", writeCells(harness.FormatCell("tokyo", nodes[:4]))},
		"belongs to server 6":           {"cell", "add", writeCells(harness.FormatCell("tokyo", append(nodes[:4:4], server.Node)))},
		"has no [[cell]] table":         {"cell", "add", writeCells("")},
		"exists with other settings":    {"cell", "add", writeCells("[[cell]]\nname = \"cell1\"\ntrust_group = \"a\"")},
		`cell "osaka" not found`:        {"cell", "remove", "osaka"},
		"create it with":                {"node", "add", "--cell", "osaka", "--failure-domain", "fd0", "--address", "127.0.0.1"},
		`failure domain is "fd9"`:       {"node", "add", "--cell", "cell1", "--failure-domain", "fd9", "--address", "127.0.0.1"},
		`server 6 of cell "cell1" runs`: {"cell", "remove", "--stopped", "cell1"},
	} {
		result := cluster.Execute(command...)
		require.NotZero(t, result.ExitCode, command)
		require.Contains(t, result.Stderr, expected)
	}
	require.Len(t, listCells(t, cluster), 1)

	applyToAll(cluster.Cells[0], (*harness.Process).Kill)
	cluster.Run("cell", "remove", "--stopped", "cell1")
	cluster.Gateways[0].SetRecords(origin, "www.example. 300 A 192.0.2.7")
	require.Empty(t, listCells(t, cluster))
	cluster.WaitUntilHealthy()
}
