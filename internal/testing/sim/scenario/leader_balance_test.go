package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// newBusyGroup returns a group of 10 data shards, each of which gets a write every 20 ms.
func newBusyGroup(t *testing.T) *cluster {
	t.Helper()
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, 2*kv.GroupSize-1))
	c.startWritingToAllShards(20 * time.Millisecond)
	return c
}

func (c *cluster) startWritingToAllShards(interval time.Duration) {
	for id := range kv.ShardID(c.GetShardCount()) {
		item := kv.Item{Key: kv.MakeShardKey(c.key.Zone()+1, id+1, c.GetShardCount(), 0), Value: []byte{1}}
		c.writer.GetProcess().Go(func() {
			for {
				c.writer.Write(c.t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: id + 1, Items: []kv.Item{item}})
				c.GetTask().Sleep(interval)
			}
		})
	}
	c.RunFor(time.Second)
}

func (c *cluster) countLedShards(servers []*world.Server) (counts []int) {
	for _, server := range servers {
		count := 0
		for _, id := range c.Shards {
			if status, _ := server.GetStatus(id); status.Leading && id != kv.CatalogShard {
				count++
			}
		}
		counts = append(counts, count)
	}
	return counts
}

func countTransfers(servers []*world.Server) (count uint64) {
	for _, server := range servers {
		count += server.GetCounters().LeadershipTransfers.Load()
	}
	return count
}

// C and D miss the last entries of the two paused leaders, so only B can win the elections.
func TestSurvivorsShareTheShardsOfFailedLeaders(t *testing.T) {
	c := newBusyGroup(t)
	failed, survivors := []*world.Server{c.E, c.A}, []*world.Server{c.B, c.C, c.D}
	c.setLinks(failed, survivors[1:], world.Disconnected)
	c.RunFor(50 * time.Millisecond)
	for _, server := range failed {
		server.GetProcess().Pause()
	}
	before := countTransfers(survivors)
	c.RunFor(1200 * time.Millisecond)
	counts := c.countLedShards(survivors)
	if slices.Max(counts) > 4 || counts[0]+counts[1]+counts[2] != c.GetShardCount() {
		t.Fatalf("%s the survivors lead %v shards, expected all and at most 4 each", violationPrefix, counts)
	}
	c.RunFor(15 * time.Second)
	if count := countTransfers(survivors) - before; count != 2 {
		t.Fatalf("%s %d transfers, expected 2", violationPrefix, count)
	}
}

// stallLinks delays the messages of server that are sent during duration until its end, except on its links to spared.
func (c *cluster) stallLinks(server *world.Server, duration time.Duration, spared ...world.Node) {
	const step = 10 * time.Millisecond
	for remaining := duration; remaining >= 0; remaining -= step {
		c.delayLinks(server, 2*remaining)
		for _, node := range spared {
			c.Network.SetRoundTrip(server.GetNode(), node, 0)
		}
		c.RunFor(step)
	}
}

// staggerTicks gives the ticks of servers different phases, as on separate machines. Servers that have started at one instant
// campaign at one instant too, and may split the vote.
func (c *cluster) staggerTicks(servers []*world.Server) {
	for _, server := range servers {
		server.GetProcess().Pause()
	}
	c.RunFor(50 * time.Millisecond)
	for _, server := range servers {
		server.GetProcess().Resume()
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(time.Second)
}

func TestLeaderOnANoisyMachineStays(t *testing.T) {
	c := newBusyGroup(t)
	group := c.Servers[:kv.GroupSize]
	c.staggerTicks(group)
	before := countTransfers(group)
	// A leader without a pending write notices only the stalls that delay a report of its standbys. Writes therefore arrive during
	// the first ones. Whatever the phase of the ticks, one of these makes a heartbeat late before any makes three.
	for _, milliseconds := range []time.Duration{150, 160, 170, 180} {
		c.stallLinks(c.A, milliseconds*time.Millisecond, c.writer.Node)
		c.RunFor(1510 * time.Millisecond)
	}
	c.checkLeaderSurvivesOnlyShortStalls(before)
}

// The result depends on the phase of the ticks, so this test fails for some values of -scheduler-seed (journal/leader-transfers.md).
func TestLeaderWithoutEarlierStallsStays(t *testing.T) {
	c := newBusyGroup(t)
	c.checkLeaderSurvivesOnlyShortStalls(countTransfers(c.Servers[:kv.GroupSize]))
}

func (c *cluster) checkLeaderSurvivesOnlyShortStalls(previousTransferCount uint64) {
	t, group := c.t, c.Servers[:kv.GroupSize]
	t.Helper()
	for _, milliseconds := range []time.Duration{140, 170, 200, 240, 150, 250, 280, 230, 270, 280} {
		c.stallLinks(c.A, milliseconds*time.Millisecond)
		c.RunFor(1510 * time.Millisecond)
	}
	if count := countTransfers(group) - previousTransferCount; count != 0 {
		t.Fatalf("%s %d transfers after stalls of up to 280 ms, expected none", violationPrefix, count)
	}
	c.delayLinks(c.A, 400*time.Millisecond)
	if !c.RunUntil(time.Second, func() bool { return c.hasNewLeader(dataShard) }) {
		t.Fatalf("%s no new leader 1 s after the links became slow for good", violationPrefix)
	}
}
