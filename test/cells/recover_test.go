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

// startAndLoseDisks returns a cluster whose archive has 192.0.2.1 for name, and which has lost three disks since it acknowledged 192.0.2.66.
// beforeLoss runs in between.
func startAndLoseDisks(t *testing.T, options harness.Options, beforeLoss func(*harness.Cluster)) (cluster *harness.Cluster, name, archive string) {
	zone := harness.ExampleZone
	for index := range 40 {
		zone += fmt.Sprintf("host%d A 192.0.2.1\n", index)
	}
	options.Zones = []string{zone}
	cluster, archive = harness.Start(t, options), filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", archive)
	name, members := findNameOutsideMetadataGroup(t, cluster)
	cluster.Cells[0][0].SetRecords(origin, name+" 300 A 192.0.2.66")
	cluster.WaitUntilHealthy()
	beforeLoss(cluster)
	emptyDisks(t, members[:kv.Quorum])
	return cluster, name, archive
}

func requireRestore(t *testing.T, cluster *harness.Cluster, name, archive string) {
	t.Helper()
	cell := cluster.Cells[0]
	waitForStatusText(t, cluster, "not healthy: 1 zone damaged\n")
	require.Equal(t, dns.RcodeServerFailure, cell[1].Query(name, dns.TypeA).Rcode)
	cluster.Run("restore", "--replace", archive)
	cluster.WaitUntilHealthy()
	cell[2].ExpectAnswer(name, dns.TypeA, "192.0.2.1")
	cell[3].SetRecords(origin, name+" 300 A 192.0.2.7")
	cell[4].ExpectAnswer(name, dns.TypeA, "192.0.2.7")
}

// With 5 servers the metadata group is lost too. With 10 it is in the second group, which stays intact.
func TestRecoveryBesideRunningCells(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 10} {
		t.Run(fmt.Sprint(nodeCount, " servers"), func(t *testing.T) {
			t.Parallel()
			cluster, name, archive := startAndLoseDisks(t, harness.Options{NodeCount: nodeCount, CellCount: 1}, func(*harness.Cluster) {})
			require.NotContains(t, cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s"), "do not reply")
			requireRestore(t, cluster, name, archive)

			harness.KillAll(cluster.Cells[0]...)
			applyToAll(cluster.Cells[0], restart)
			cluster.WaitUntilHealthy()
		})
	}
}

// The paused cells are most of the witnesses, so they cannot be revoked.
func TestRecoveredShardsWaitForPausedCells(t *testing.T) {
	t.Parallel()
	cluster, name, archive := startAndLoseDisks(t, harness.Options{CellCount: 2}, func(cluster *harness.Cluster) {
		waitForWitnessGroups(t, cluster.Cells[0][0], 3)
		applyToAll(cluster.ListCellServers(), (*harness.Process).Pause)
	})
	require.Contains(t, cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s", "--cells-stopped"), "The cells [cell1 cell2] do not reply")
	require.Contains(t, cluster.Execute("restore", "--replace", "--timeout", "5s", archive).Stderr, "--timeout 5s expired")

	applyToAll(cluster.Cells[0], (*harness.Process).Resume)
	harness.KillAll(cluster.Cells[1]...)
	cluster.Run("cell", "remove", "--stopped", "cell2")
	requireRestore(t, cluster, name, archive)
}

// The controller replaces the stopped servers by the others of their cell, which keep running.
func TestRecoveryAfterTheStopOfOneCellGroup(t *testing.T) {
	t.Parallel()
	cluster, name, archive := startAndLoseDisks(t, harness.Options{NodeCount: 10, CellCount: 1, CellSize: 10}, func(*harness.Cluster) {})
	stopped := cluster.Cells[0][:kv.GroupSize]
	harness.KillAll(stopped...)
	waitForStatusText(t, cluster, "1 cell changing")
	cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s", "--cells-stopped")
	applyToAll(stopped, restart)
	requireRestore(t, cluster, name, archive)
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
