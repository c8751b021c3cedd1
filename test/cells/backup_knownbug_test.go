//go:build knownbugs

package cells_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The paused cells are most of the witnesses, so they cannot be revoked, and the shards commit no publication.
func TestKnownBugN632BackupSavesNoZoneWhileACellBlocksCommits(t *testing.T) {
	cluster := harness.Start(t, harness.Options{CellCount: 2, Zones: []string{harness.ExampleZone}})
	waitForWitnessGroups(t, cluster.Cells[0][0], 3)
	applyToAll(cluster.ListCellServers(), (*harness.Process).Pause)
	result := cluster.Execute("backup", filepath.Join(t.TempDir(), "backup"))
	require.Contains(t, result.Stdout+result.Stderr, "1 zone", "N632: the archive has no zone")
}
