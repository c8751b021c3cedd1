package cells_test

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

func TestCellServerRestartsWhileTheCoreIsPaused(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	waitForWitnesses(t, cluster)
	restartWhileTheCoreIsPaused(t, cluster)
}

func TestSingleCellWithoutLeasesRestartsWhileTheCoreIsPaused(t *testing.T) {
	t.Parallel()
	restartWhileTheCoreIsPaused(t, harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}, Arguments: []string{"--no-leases"}}))
}

// The restarted server has not seen the import, and gets the catalog from its cell.
func restartWhileTheCoreIsPaused(t *testing.T, cluster *harness.Cluster) {
	cell := cluster.Cells[0]
	cell[0].Kill()
	cluster.ImportZone(formatHostZone(constantOrigin, 1))
	for _, server := range cell[1:] {
		server.WaitUntilAnswer(formatHost(constantOrigin, 0), dns.TypeA, "192.0.2.1")
		waitForMetric(t, server, "stripedns_cell_pending_keys", 0)
	}
	applyToAll(cluster.Nodes, (*harness.Process).Pause)
	cell[0].Restart()
	for index := range hostCount {
		cell[0].WaitUntilAnswer(formatHost(constantOrigin, index), dns.TypeA, "192.0.2.1")
	}
}

// waitForWitnesses returns once the leases no longer need the core.
func waitForWitnesses(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, server := range cluster.ListCellServers() {
		waitForMetric(t, server, "stripedns_cell_witness_groups", float64(1+len(cluster.Cells)))
	}
}

// A publication during a rotation of the datagram secret carries no commands, so each cell server has to fetch them.
func TestCellsAnswerIfTheCoreFailsJustAfterARevocation(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	waitForWitnesses(t, cluster)
	cluster.ImportZone(formatHostZone(constantOrigin, 1))
	for _, server := range cluster.ListCellServers() {
		server.WaitUntilAnswer(formatHost(constantOrigin, 0), dns.TypeA, "192.0.2.1")
		waitForMetric(t, server, "stripedns_cell_pending_keys", 0)
	}
	cluster.Run("cert", "revoke", "--yes", "abc")
	applyToAll(cluster.Nodes, (*harness.Process).Kill)
	for _, server := range cluster.ListCellServers() {
		server.WaitUntilAnswer(formatHost(constantOrigin, 0), dns.TypeA, "192.0.2.1")
	}
}
