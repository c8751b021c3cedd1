package kvclient_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// Only one of the new members knows of the move, and the catalog does not.
func TestGroupIsFoundAfterAllItsMembersWereReplaced(t *testing.T) {
	c := newFakeCluster(t, 10)
	routes := c.connect(t).Routes
	original := c.state.Groups[1]
	moved := kv.Group{Epoch: original.Epoch + kv.GroupSize}
	for _, server := range c.state.Servers {
		if slices.Contains(original.Servers[:], server.ID) {
			_ = c.servers[server.ID-1].listener.Close()
		} else {
			moved.Servers[server.Domain] = server.ID
		}
	}
	var shards []kv.ShardID
	for shard, group := range c.state.Groups {
		if group == original {
			shards = append(shards, kv.ShardID(shard))
			c.servers[moved.Servers[0]-1].routes.UpdateGroup(kv.ShardID(shard), moved)
		}
	}
	require.Greater(t, len(shards), 1)
	require.Eventually(t, func() bool {
		for _, shard := range shards {
			if group, _ := routes.GetGroup(shard); group != moved {
				routes.ReportStaleRoute(shard, 0, 0)
				return false
			}
		}
		return true
	}, 30*time.Second, 10*time.Millisecond)
}
