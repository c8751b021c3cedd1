package storage_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/test/harness"
)

func (c *zoneCluster) waitUntilDataShardsAreReduced() {
	session := connect(c.t, c.Cluster)
	for _, node := range c.Nodes {
		harness.WaitUntil(c.t, "the reduction of the data shards", func() error {
			status, err := kvclient.Call(c.t.Context(), session.Routes, node.ID, storagerpc.GetStatus, struct{}{})
			for _, replica := range status.Replicas {
				if replica.Shard != kv.CatalogShard && replica.UnreducedCount > 0 {
					return fmt.Errorf("shard %d has %d full copies", replica.Shard, replica.UnreducedCount)
				}
			}
			return err
		})
	}
}

// killAllAfterUncachedCommands calls runCommands, and kills every process before any server has stored the resulting catalog.
// A directory in place of each cached catalog stands for the delay before that file is written.
func (c *zoneCluster) killAllAfterUncachedCommands(runCommands func()) {
	t := c.t
	t.Helper()
	var cachePaths []string
	for _, node := range c.Nodes {
		settings := node.LoadConfig()
		path := settings.CatalogPath()
		harness.WaitUntil(t, "the replacement of "+path, func() error {
			_ = os.Remove(path) // Mkdir fails if the file is still there.
			return os.Mkdir(path, 0o700)
		})
		require.NoError(t, os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
		cachePaths = append(cachePaths, path)
	}
	runCommands()
	// The catalog's records would be reduced before those of the first updates, and the later ones make that durable.
	for generation := range 2 {
		c.changeNames(1+generation, 5)
		c.waitUntilDataShardsAreReduced()
	}
	harness.KillAll(c.Processes()...)
	for _, path := range cachePaths {
		require.NoError(t, os.RemoveAll(path))
	}
}

func TestRecoveryKeepsACommandThatNoServerHasCached(t *testing.T) {
	c := startCluster(t, 5)
	c.killAllAfterUncachedCommands(func() { c.Run("key", "create", "fresh.") })
	for index, node := range c.Nodes {
		if index < kv.Quorum {
			node.EmptyDataDir()
		}
		node.Restart()
	}
	for _, node := range c.Nodes[:kv.Quorum] {
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
	c.Run("shard", "recover", "--accept-data-loss")
	require.Contains(t, c.Run("key", "list"), "fresh.")
}

// cancelingWriter cancels a context at its first output.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(text []byte) (int, error) {
	w.cancel()
	return len(text), nil
}

// The recovery is interrupted when the catalog's shard has restarted. Its log is readable, because a server was down and so nothing was reduced.
func TestRepeatedRecoveryRestartsTheCatalogLog(t *testing.T) {
	c := startCluster(t, 0)
	c.Nodes[0].Kill()
	c.Run("key", "create", "fresh.")
	harness.KillAll(c.Nodes[1:kv.Quorum]...)
	for _, node := range c.Nodes[:kv.Quorum] {
		node.EmptyDataDir()
		node.Restart()
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
	session := connect(t, c.Cluster)
	plan, err := session.PlanRecovery(t.Context(), []kv.ShardID{kv.CatalogShard}, nil, io.Discard)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	require.Error(t, session.Recover(ctx, plan, cancelingWriter{cancel}))
	harness.WaitUntil(t, "the catalog's shard serves", func() error {
		_, err := session.Read(t.Context(), kv.FirstKey(kv.CatalogZone))
		return err
	})
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss"), "catalog: restored")
	waitUntilAllShardsServe(t, c.Cluster)
	require.Contains(t, c.Run("shard", "recover"), "nothing to recover")
}
