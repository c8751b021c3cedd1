package storage_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// An ordinary replacement needs the metadata group, whose recovery needs a running server in each failure domain.
func TestRecoveryWithoutASpareServer(t *testing.T) {
	c := startCluster(t, 10)
	archive := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", archive)
	gone := c.Nodes[:kv.Quorum]
	harness.KillAll(gone...)
	for _, node := range gone {
		c.StartNewServer("node", "replace", "--accept-data-loss", fmt.Sprint(node.ID))
	}
	result := c.Execute("node", "replace", "--accept-data-loss", "4", "--address", "127.0.0.1", "--dir", t.TempDir())
	require.Contains(t, result.Stderr, "server 4 is running")
	harness.WaitUntil(t, "the introduction of server 8", func() error {
		if result := c.Execute("shard", "recover", "--gone", "1,2,3"); !strings.Contains(result.Stderr, "nothing was changed") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	c.Run("restore", "--repair", archive)
	c.expectAllNames()
	for _, node := range gone {
		c.Run("node", "remove", fmt.Sprint(node.ID))
	}
	c.WaitUntilHealthy()
	c.changeNames(1, 10)
	c.expectAllNames()
}
