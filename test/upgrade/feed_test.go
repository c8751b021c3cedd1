package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestFeedListsTheChangesOfTheRelease(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format3), Zones: []string{harness.ExampleZone}})
	cluster.Nodes[0].SetRecords("example.", "www.example. 300 A 192.0.2.2", "other.example. 300 A 192.0.2.2")
	cluster.Nodes[0].WaitUntilSerialAbove("example.", 1)
	restartAll(t, cluster)
	require.Contains(t, cluster.Execute("key", "limit", "admin", "--max-deletions", "1").Stderr, "stripedns cluster upgrade")
	upgradeCluster(t, cluster)
	cluster.Nodes[0].SetRecords("example.", "www.example. 300 A 192.0.2.3")
	// An export waits until every update has its serial.
	cluster.Run("zone", "export", "example.")
	require.Regexp(t, `^; serial 2 at \S+ without a credential\n-.*192.0.2.1\n\+.*192.0.2.2\n; serial \d+ at \S+ by key admin.\n-.*192.0.2.2\n\+.*192.0.2.3\n$`,
		cluster.Run("zone", "changes", "example.", "--name", "www.example."))
}
