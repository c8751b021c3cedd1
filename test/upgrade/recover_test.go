package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// A server of format 4 ignores the receipt floor, and would apply the copy of an update whenever it leads a recovered shard.
func TestRecoveryRefusesAServerOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format4), Zones: []string{harness.ExampleZone}})
	harness.KillAll(cluster.Nodes...)
	for _, node := range cluster.Nodes[:kv.Quorum] {
		node.EmptyDataDir()
	}
	cluster.Nodes[0].Restart()
	for _, node := range cluster.Nodes[1:] {
		restartWith(node, harness.Binary(t))
	}
	waitForRefusal := func(expected string) {
		harness.WaitUntil(t, "the recovery fails with "+expected, func() error {
			result := cluster.Execute("shard", "recover")
			if !strings.Contains(result.Stdout, "are lost") || !strings.Contains(result.Stderr, expected) {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	waitForRefusal("nothing was changed")
	result := cluster.Execute("shard", "recover", "--accept-data-loss")
	require.NotZero(t, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "nothing was changed: servers [1] run an earlier release")

	restartWith(cluster.Nodes[0], harness.Binary(t))
	waitForRefusal("--accept-data-loss")
	require.Contains(t, cluster.Run("shard", "recover", "--accept-data-loss"), "For 5m0s, the recovered shards refuse DNS updates")
}
