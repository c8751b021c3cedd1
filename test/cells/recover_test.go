package cells_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func emptyDisks(t *testing.T, servers []*harness.Process) {
	harness.KillAll(servers...)
	for _, server := range servers {
		server.EmptyDataDir()
		server.Restart()
		waitForMetric(t, server, "stripedns_disk_stale_total", 1)
	}
}

// With 5 servers the metadata group is lost too. With 10 it is in the second group, which stays intact.
func TestRecoveryNeedsStoppedCells(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 10} {
		t.Run(fmt.Sprint(nodeCount, " servers"), func(t *testing.T) {
			t.Parallel()
			zone := harness.ExampleZone
			for index := range 40 {
				zone += fmt.Sprintf("host%d A 192.0.2.1\n", index)
			}
			cluster := harness.Start(t, harness.Options{NodeCount: nodeCount, CellCount: 1, Zones: []string{zone}})
			cell, archive := cluster.Cells[0], filepath.Join(t.TempDir(), "backup")
			cluster.Run("backup", archive)
			name, members := findNameOutsideMetadataGroup(t, cluster)
			cell[0].SetRecords(origin, name+" 300 A 192.0.2.66")
			cluster.WaitUntilHealthy()
			emptyDisks(t, members[:kv.Quorum])

			harness.KillAll(cell[1:]...)
			result := cluster.Execute("shard", "recover", "--accept-data-loss", "--cells-stopped")
			require.NotZero(t, result.ExitCode)
			require.Contains(t, result.Stderr, fmt.Sprintf("stop them first: servers [%d] of cell cell1", cell[0].ID))
			cell[0].Kill()
			result = cluster.Execute("shard", "recover", "--accept-data-loss")
			require.NotZero(t, result.ExitCode)
			require.Contains(t, result.Stderr, "repeat the command with --cells-stopped")
			require.Contains(t, cluster.Run("shard", "recover", "--accept-data-loss", "--cells-stopped"), "Start the cell servers")

			applyToAll(cell, restart)
			waitForStatusText(t, cluster, "not healthy: 1 zone damaged\n")
			require.Equal(t, dns.RcodeServerFailure, cell[1].Query(name, dns.TypeA).Rcode)
			cluster.Run("restore", "--replace", archive)
			cluster.WaitUntilHealthy()
			cell[2].ExpectAnswer(name, dns.TypeA, "192.0.2.1")
			cell[3].SetRecords(origin, name+" 300 A 192.0.2.7")
			cell[4].ExpectAnswer(name, dns.TypeA, "192.0.2.7")
		})
	}
}

// findNameOutsideMetadataGroup returns any name if the core has only one group.
func findNameOutsideMetadataGroup(t *testing.T, cluster *harness.Cluster) (name string, members []*harness.Process) {
	status, err := cluster.TryReadStatus()
	require.NoError(t, err)
	for index := range 40 {
		name = fmt.Sprintf("host%d.example.", index)
		if members = cluster.Locate(name); members[0].ID != status.MetadataGroup[0] || len(cluster.Nodes) == kv.GroupSize {
			break
		}
	}
	return name, members
}
