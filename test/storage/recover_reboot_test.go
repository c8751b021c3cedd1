package storage_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/test/harness"
)

// The recovery has restarted three members, which then reboot and wait for the two frozen ones.
func TestRepeatedRecoveryEndsTheWaitForFrozenMembers(t *testing.T) {
	c := startCluster(t, 0)
	c.interruptRecoveryAndReboot(1)
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss", "1"), "servers [4 5] rebuild")
	waitUntilAllShardsServe(t, c.Cluster)
	c.Run("shard", "accept-loss", "--all")
	c.WaitUntilHealthy()
}

// The metadata group cannot show that its log needs a restart until that wait has ended.
func TestRepeatedRecoveryRestartsTheLogAfterTheWaitForFrozenMembers(t *testing.T) {
	c := startCluster(t, 0)
	c.interruptRecoveryAndReboot(kv.CatalogShard)
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss"), "catalog: restored")
	c.WaitUntilHealthy()
}

// interruptRecoveryAndReboot freezes shard id, restarts it on servers 1 to 3, and reboots those.
func (c *zoneCluster) interruptRecoveryAndReboot(id kv.ShardID) {
	t := c.t
	t.Helper()
	session := connect(t, c.Cluster)
	restart := storagerpc.RestartRequest{Shard: id, CatalogVersion: session.Catalog.GetState().Version, Membership: shard.Membership{Version: 1 << 25, Epoch: 9}}
	for slot, node := range c.Nodes {
		freezeReplica(t, session.Routes, node.ID, id)
		restart.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(100 + slot), Server: node.ID}
	}
	restarted := c.Nodes[:kv.Quorum]
	for _, node := range restarted {
		if marker, version := catalog.ReseedFlag, restart.Membership.Version; id == kv.CatalogShard {
			records := pagemerge.Packed(nil).Append(marker.Key, kv.Record{Kind: kv.Full, Version: version, Data: erasure.Seal(marker.Key, version, marker.Value)})
			_, err := kvclient.Call(t.Context(), session.Routes, node.ID, storagerpc.WriteFrozen, storagerpc.WriteFrozenRequest{Shard: id, Records: records})
			require.NoError(t, err)
		}
		_, err := kvclient.Call(t.Context(), session.Routes, node.ID, storagerpc.Restart, restart)
		require.NoError(t, err)
	}
	harness.KillAll(restarted...)
	for _, node := range restarted {
		node.Reboot()
	}
	harness.WaitUntil(t, "the assessment of the shard", func() error {
		if result := c.Execute("shard", "recover", fmt.Sprint(id)); !strings.Contains(result.Stdout, "has left out servers [4 5]") {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

// freezeReplica runs the first step of a recovery on one server.
func freezeReplica(t *testing.T, routes *kvclient.Routes, server kv.ServerID, id kv.ShardID) {
	t.Helper()
	status, err := kvclient.Call(t.Context(), routes, server, storagerpc.GetStatus, struct{}{})
	require.NoError(t, err)
	request := shard.FreezeRequest{Shard: id}
	for _, replica := range status.Replicas {
		if replica.Shard == id {
			request.AssessedID = replica.ID
		}
	}
	_, err = kvclient.Call(t.Context(), routes, server, storagerpc.FreezeAssessed, request)
	require.NoError(t, err)
}
