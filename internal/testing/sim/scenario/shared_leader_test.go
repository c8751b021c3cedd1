package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leadership"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// newSharedLeaderCluster returns a group of 6 shards, and its servers in the order in which they should lead.
func newSharedLeaderCluster(t *testing.T) (c *cluster, leaders []*world.Server) {
	t.Helper()
	c = newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, kv.GroupSize))
	c.Config.SharesLeaders = true
	for _, slot := range leadership.ListPreferredSlots(dataShard, firstGroup, true) {
		leaders = append(leaders, c.GetServer(firstGroup.Servers[slot]))
	}
	c.requireSoleLeader(leaders[0])
	return c, leaders
}

// writeAllKeys writes to every shard in turn. The simulated network would reorder concurrent appends.
func (c *cluster) writeAllKeys() {
	c.t.Helper()
	for _, c.key = range c.registers.Keys {
		c.write()
		c.RunFor(2 * time.Millisecond)
	}
}

func (c *cluster) requireSoleLeader(expected *world.Server) {
	c.t.Helper()
	c.require("one leader of all shards", func() bool {
		return !slices.ContainsFunc(c.Shards, func(id kv.ShardID) bool {
			status, _ := expected.GetStatus(id)
			return !status.Leading
		})
	})
}

func TestShardsOfAGroupShareTheirLeader(t *testing.T) {
	c, leaders := newSharedLeaderCluster(t)
	leaders[0].Crash()
	leaders[1].Crash()
	c.writeAllKeys()
	c.requireSoleLeader(leaders[2])
	leaders[0].Start()
	leaders[1].Start()
	c.requireSoleLeader(leaders[0])
	c.verify()
}

// All followers are equally fast, so each shard by itself would choose any two.
func TestShardsOfAGroupShareTheirStandbys(t *testing.T) {
	const roundCount = 10
	c, leaders := newSharedLeaderCluster(t)
	for range roundCount {
		c.writeAllKeys()
	}
	var syncCounts [kv.GroupSize]uint64
	for rank, server := range leaders {
		syncCounts[rank] = server.Disk.Marker.Counter
	}
	for range roundCount {
		c.writeAllKeys()
	}
	activeCount := 0
	for rank, server := range leaders {
		if server.Disk.Marker.Counter-syncCounts[rank] > uint64(roundCount*len(c.registers.Keys)*3/4) {
			activeCount++
		}
	}
	if activeCount != kv.Quorum {
		t.Fatalf("%s %d servers synced most writes, expected %d", violationPrefix, activeCount, kv.Quorum)
	}
	c.verify()
}
