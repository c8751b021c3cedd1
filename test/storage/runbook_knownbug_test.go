//go:build knownbugs

package storage_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// A replacement needs the metadata group, whose recovery needs a running server in each failure domain.
func TestKnownBugN60RecoveryWithoutASpareServer(t *testing.T) {
	c := startCluster(t, 10)
	archive := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", archive)
	gone := c.Nodes[:kv.Quorum]
	harness.KillAll(gone...)
	for _, node := range gone {
		c.StartNewServer("node", "replace", fmt.Sprint(node.ID))
	}
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	c.Run("restore", "--repair", archive)
	c.expectAllNames()
}
