package cells_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

func readStatus(t *testing.T, cluster *harness.Cluster) clusterstatus.Status {
	t.Helper()
	status, err := cluster.TryReadStatus()
	require.NoError(t, err)
	return status
}

func waitForUpdate(t *testing.T, server *harness.Process, record string) {
	t.Helper()
	harness.WaitUntil(t, "an update is acknowledged", func() error {
		response, err := server.TryUpdate(harness.NewReplacement(t, origin, record))
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("response: %s", response)
		}
		return err
	})
}

// waitForWitnessGroups waits until the newest set of witnesses has expectedCount groups.
func waitForWitnessGroups(t *testing.T, server *harness.Process, expectedCount float64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("the witnesses are ", expectedCount, " groups"), func() error {
		if count := server.ReadMetric("stripedns_cell_witness_groups"); count != expectedCount {
			return fmt.Errorf("they are %v groups", count)
		}
		return nil
	})
}

func formatIDs(servers []*harness.Process) (ids []string) {
	for _, server := range servers {
		ids = append(ids, fmt.Sprint(server.ID))
	}
	return ids
}

func TestRemovedMembersOfTheMetadataGroupAreNoWitnesses(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 10, CellCount: 1, Zones: []string{harness.ExampleZone}})
	status := readStatus(t, cluster)
	var members []*harness.Process
	for _, id := range status.MetadataGroup[:kv.Quorum] {
		members = append(members, cluster.Node(id))
	}
	result := cluster.Execute("node", "remove", "--stopped", fmt.Sprint(members[0].ID))
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, fmt.Sprintf("nothing was changed: server %d runs", members[0].ID))

	cluster.Run(append([]string{"node", "remove"}, formatIDs(members)...)...)
	harness.KillAll(members...)
	require.Empty(t, readStatus(t, cluster).MissingWitnesses)
	harness.KillAll(cluster.Cells[0]...)
	waitForUpdate(t, cluster.Gateways[0], "www.example. 300 A 192.0.2.2")
}

func TestDrainedCellsAreNoWitnesses(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{CellCount: 3, Zones: []string{harness.ExampleZone}})
	waitForWitnessGroups(t, cluster.Cells[0][0], 4)
	cluster.Run("cell", "drain", "cell1", "cell2")
	harness.KillAll(slices.Concat(cluster.Cells[:2]...)...)
	require.Empty(t, readStatus(t, cluster).MissingWitnesses)
	harness.KillAll(cluster.Cells[2]...)
	waitForUpdate(t, cluster.Gateways[0], "www.example. 300 A 192.0.2.2")
}

func TestRefusedRemovalDeclaresNoServerStopped(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	cluster.Nodes[0].Kill()
	result := cluster.Execute("node", "remove", "--stopped", fmt.Sprint(cluster.Nodes[0].ID))
	require.Contains(t, result.Stderr, "is the last one in failure domain")
	session, err := admin.Connect(t.Context(), cluster.Path())
	require.NoError(t, err)
	defer session.Close()
	state, err := session.Catalog.Refresh(t.Context())
	require.NoError(t, err)
	require.True(t, state.CellLeases.IsWitness(cluster.Nodes[0].ID))
}
