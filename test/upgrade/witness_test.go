package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// The release of format 4 leaves the servers of `shard recover --gone` in a witness set, which can then never end.
func TestWitnessesThatFormat4HasLostAreDeclaredStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format4), NodeCount: 10, CellCount: 1, Zones: []string{harness.ExampleZone}})
	status, err := cluster.TryReadStatus()
	require.NoError(t, err)
	var gone []*harness.Process
	var ids []string
	for _, id := range status.MetadataGroup[:kv.Quorum] {
		gone, ids = append(gone, cluster.Node(id)), append(ids, fmt.Sprint(id))
	}
	// Every member of the metadata group is to cache the witness set.
	cluster.ImportZone(harness.ExampleZone, "--replace")
	harness.KillAll(slices.Concat(gone, cluster.Cells[0])...)
	runRelease(t, cluster, "shard", "recover", "--accept-data-loss", "--cells-stopped", "--gone", strings.Join(ids, ","))
	for _, process := range cluster.Processes() {
		if !slices.Contains(gone, process) {
			restartWith(process, harness.Binary(t))
		}
	}
	harness.WaitUntil(t, "the core serves", func() error {
		if status, err = cluster.TryReadStatus(); err == nil && len(status.UnhealthyShards) > 0 {
			err = fmt.Errorf("%d unhealthy shards", len(status.UnhealthyShards))
		}
		return err
	})
	cluster.ImportZone(harness.ExampleZone, "--replace")

	result := cluster.Execute(append([]string{"node", "remove"}, ids...)...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "drained, but still needed as witnesses")
	command := append([]string{"node", "remove", "--stopped"}, ids...)
	result = cluster.Execute(command...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "repeat the command after the upgrade")
	upgradeCluster(t, cluster)
	harness.WaitUntil(t, "only the witnesses are a problem", func() error {
		if result := cluster.Execute("status", "--wait", "--timeout", "1s"); !strings.Contains(result.Stderr, "not healthy: no majority of the witnesses\n") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	cluster.Run(command...)
	cluster.WaitUntilHealthy()
	harness.KillAll(cluster.Cells[0]...)
	harness.WaitUntil(t, "a change is published without the cell", func() error {
		if result := cluster.Execute("zone", "import", "--replace", harness.WriteFile(t, "test.zone", harness.ExampleZone)); result.ExitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}
