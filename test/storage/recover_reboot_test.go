package storage_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/test/harness"
)

// The recovery has restarted three members, which then reboot and wait for the two frozen ones.
func TestRepeatedRecoveryEndsTheWaitForFrozenMembers(t *testing.T) {
	const id kv.ShardID = 1
	c := startCluster(t, 0)
	session := connect(t, c.Cluster)
	restart := storagerpc.RestartRequest{Shard: id, CatalogVersion: session.Catalog.GetState().Version, Membership: shard.Membership{Version: 1 << 25, Epoch: 9}}
	for slot, node := range c.Nodes {
		_, err := kvclient.Call(t.Context(), session.Routes, node.ID, storagerpc.Freeze, id)
		require.NoError(t, err)
		restart.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(100 + slot), Server: node.ID}
	}
	restarted := c.Nodes[:kv.Quorum]
	for _, node := range restarted {
		_, err := kvclient.Call(t.Context(), session.Routes, node.ID, storagerpc.Restart, restart)
		require.NoError(t, err)
	}
	harness.KillAll(restarted...)
	for _, node := range restarted {
		node.Reboot()
	}
	harness.WaitUntil(t, "the assessment of shard 1", func() error {
		if result := c.Execute("shard", "recover", "1"); !strings.Contains(result.Stdout, "has left out servers [4 5]") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss", "1"), "servers [4 5] rebuild")
	waitUntilAllShardsServe(t, c.Cluster)
	c.Run("shard", "accept-loss", "--all")
	c.WaitUntilHealthy()
}
