package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// attackInterval is the time in which a group must replace a failed member.
const attackInterval = 5 * time.Second

// newEvacuatingCluster returns an idle cluster with 3 servers in each failure domain.
func newEvacuatingCluster(t *testing.T) *cluster {
	t.Helper()
	c := newClusterWithSpares(t, 2*kv.GroupSize, func(tuning *shard.Tuning) { tuning.ReturnDelay = 10 * time.Minute })
	c.RunFor(attackInterval)
	return c
}

func (c *cluster) requireEpochAfter(duration time.Duration, expected kv.Epoch) {
	c.t.Helper()
	c.RunFor(duration)
	c.requireNoViolation()
	if m := c.GetMembership(dataShard); m.Epoch != expected || m.IsChanging() {
		c.t.Fatalf("%s epoch %d, expected %d and no change under way:%s", violationPrefix, m.Epoch, expected, c.DescribeShard(dataShard))
	}
}

// All five members fail in turn. They return together, and reach only each other and a front end with the first map.
func TestGroupMovesAwayFromASpreadingAttack(t *testing.T) {
	for name, bringBack := range map[string]func(*world.Server, *world.Backup){
		"resumed":  func(server *world.Server, _ *world.Backup) { server.GetProcess().Resume() },
		"rebooted": func(server *world.Server, _ *world.Backup) { reboot(server) },
		"restored": func(server *world.Server, backup *world.Backup) {
			if server.Slot >= kv.Quorum {
				server.Restore(backup, world.MachineWithoutStale)
			}
			reboot(server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEvacuatingCluster(t)
			c.reader.IsMapFrozen = true
			former, backups := c.Servers[:kv.GroupSize], map[*world.Server]*world.Backup{}
			for _, server := range former {
				backups[server] = server.TakeBackup()
			}
			for index, server := range former {
				server.GetProcess().Pause()
				c.requireEpochAfter(attackInterval, kv.Epoch(index+1))
				c.write()
				c.CheckDurability()
			}
			c.setLinks(former, c.Servers[kv.GroupSize:], world.Disconnected)
			for _, server := range former {
				bringBack(server, backups[server])
			}
			c.RunFor(electionPeriod)
			c.readFrom(c.reader, former...)
			c.verify()
		})
	}
}

func TestBrokenLinksOfAMinorityEvictNobody(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.setLinks([]*world.Server{c.A, c.B}, []*world.Server{c.E}, world.Disconnected)
	c.requireEpochAfter(time.Minute, 0)
	c.verify()
}

func TestAnnouncedStopMovesNothing(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.A.Call((*shard.Host).AnnounceStop)
	c.RunFor(roundTrips)
	c.A.Crash()
	c.requireEpochAfter(time.Minute, 0)
	c.A.Start()
	c.RunFor(attackInterval)
	c.A.Crash()
	c.requireEpochAfter(attackInterval, 1)
	c.verify()
}

func TestSaturatedLinkCountsAsAFailure(t *testing.T) {
	c := newEvacuatingCluster(t)
	for epoch, roundTrip := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		for _, server := range c.Servers {
			c.Network.SetRoundTrip(c.E.GetNode(), server.GetNode(), roundTrip)
		}
		c.requireEpochAfter(attackInterval, kv.Epoch(epoch))
	}
}

func TestOverloadedServersTakeNoShard(t *testing.T) {
	c := newEvacuatingCluster(t)
	for _, server := range c.Servers {
		server.IsOverloaded = true
	}
	c.E.Crash()
	c.requireEpochAfter(time.Minute, 0)
	c.F.IsOverloaded = false
	c.requireEpochAfter(attackInterval, 1)
	c.verify()
}

func TestFailedReceiverIsReplacedToo(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.E.Crash()
	c.await("a learner", func() bool { return getStatus(c.A).Membership.Learner.ID != 0 })
	c.GetServer(getStatus(c.A).Membership.Learner.Server).Crash()
	c.requireEpochAfter(2*attackInterval, 1)
	c.verify()
	c.requireEpochAfter(time.Minute, 1)
}

// The spare servers of a domain return a second before its member does.
func TestAttackThatShiftsBetweenDomainsMovesNothing(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 10 * time.Second, time.Minute} {
		c := newEvacuatingCluster(t)
		for round := range kv.Slot(kv.GroupSize) {
			for index, server := range c.Servers {
				if (server.Slot+2*round)%kv.GroupSize >= kv.ParityFragments {
					continue
				}
				duration := period
				if index >= kv.GroupSize {
					duration -= time.Second
				}
				server.GetProcess().Pause()
				c.After(duration, server.GetProcess().Resume)
			}
			c.requireEpochAfter(period+roundTrips, 0)
		}
		c.verify()
	}
}

// The shards of a group have several leaders, each of which selects a receiver by itself.
func TestShardsOfAGroupMoveToOneServer(t *testing.T) {
	const shardCount = 6
	c := newClusterWithGroups(t, 2*kv.GroupSize, slices.Repeat([]kv.Group{firstGroup}, shardCount-1))
	c.RunFor(attackInterval)
	c.E.Crash()
	c.requireEpochAfter(attackInterval, 1)
	expected := c.GetMembership(dataShard).Voters[0].Server
	for id := range kv.ShardID(shardCount) {
		if actual := c.GetMembership(id + 1).Voters[0].Server; actual != expected {
			t.Errorf("shard %d moved to server %d, expected %d", id+1, actual, expected)
		}
	}
}

// E is in two groups, which select their receivers at the same time. Each spare server must take one,
// even if both groups rank the same one first.
func TestGroupsOfOneServerMoveWholeToDifferentServers(t *testing.T) {
	const groupShardCount = 3
	for _, servers := range [][kv.GroupSize]kv.ServerID{{1, 7, 8, 9, 10}, {1, 12, 8, 9, 10}, {1, 7, 13, 9, 10}, {1, 7, 8, 14, 10}, {1, 7, 8, 9, 15}} {
		c := newClusterWithGroups(t, 2*kv.GroupSize,
			slices.Concat(slices.Repeat([]kv.Group{firstGroup}, groupShardCount-1), slices.Repeat([]kv.Group{{Servers: servers}}, groupShardCount)))
		c.RunFor(attackInterval)
		c.E.Crash()
		c.RunFor(attackInterval)
		var actual []kv.ServerID
		for _, id := range c.Shards {
			actual = append(actual, c.GetMembership(id).Voters[0].Server)
		}
		require.Contains(t, [][]kv.ServerID{{6, 6, 6, 11, 11, 11}, {11, 11, 11, 6, 6, 6}}, actual, "second group %v", servers)
	}
}

// Each shard has 4 pages. With four pages in flight, 12 shards would take 12 round trips.
func TestEvacuationFetchesThePagesOfAllShardsAtOnce(t *testing.T) {
	const shardCount, roundTrip, maxRoundTripCount = 12, 100 * time.Millisecond, 7
	c := newClusterWithGroups(t, kv.GroupSize, slices.Repeat([]kv.Group{firstGroup}, shardCount-1), func(tuning *shard.Tuning) { tuning.PageBytes = 1 })
	for _, server := range c.Servers {
		c.Network.SetRoundTrip(c.F.GetNode(), server.GetNode(), roundTrip)
	}
	c.RunFor(attackInterval)
	c.E.Crash()
	isRebuilding := func() bool {
		return slices.ContainsFunc(c.Shards, func(id kv.ShardID) bool { status, _ := c.F.GetStatus(id); return status.Phase == shard.Rebuilding })
	}
	c.await("the start of a rebuild", isRebuilding)
	require.True(t, c.RunUntil(maxRoundTripCount*roundTrip, func() bool { return !isRebuilding() }), "the rebuilds exceed %d round trips", maxRoundTripCount)
	c.verify()
}

// Both servers of a domain flap in turn. The shard returns to the first only when it has three members left.
func TestFlappingServersDoNotPassAShardBackAndForth(t *testing.T) {
	c := newClusterWithSpares(t, kv.GroupSize)
	c.RunFor(attackInterval)
	for range 10 {
		for _, server := range []*world.Server{c.E, c.F} {
			server.GetProcess().Pause()
			c.RunFor(2 * attackInterval)
			server.GetProcess().Resume()
			c.requireEpochAfter(2*attackInterval, 1)
		}
	}
	c.Servers[kv.GroupSize+1].Crash()
	c.A.Crash()
	c.F.Crash()
	c.requireEpochAfter(attackInterval, 2)
	c.verify()
}

// The round trips between all members vary from 1 to 3 s. The spare servers have no load, so they could offer in time.
func TestGeneralCongestionMovesNothing(t *testing.T) {
	const jitterInterval = 100 * time.Millisecond
	c := newEvacuatingCluster(t)
	setRoundTrips := func(drawRoundTrip func() time.Duration) {
		for index, a := range c.Servers[:kv.GroupSize] {
			for _, b := range c.Servers[:index] {
				c.Network.SetRoundTrip(a.GetNode(), b.GetNode(), drawRoundTrip())
			}
		}
	}
	for range time.Minute / jitterInterval {
		setRoundTrips(func() time.Duration { return time.Second + c.DrawDuration(2*time.Second) })
		c.requireEpochAfter(jitterInterval, 0)
	}
	setRoundTrips(func() time.Duration { return 0 })
	c.requireEpochAfter(3*attackInterval, 0)
	c.E.Crash()
	c.requireEpochAfter(attackInterval, 1)
	c.verify()
}

// Only E exceeds the ping timeout, but the other members are slow too, so the group can still commit a replacement.
func TestSlowestServerOfACongestedGroupIsNotEvacuated(t *testing.T) {
	c := newEvacuatingCluster(t)
	for index, a := range c.Servers[:kv.GroupSize] {
		for _, b := range c.Servers[:index] {
			roundTrip := 600 * time.Millisecond
			if a == c.E || b == c.E {
				roundTrip = 2 * time.Second
			}
			c.Network.SetRoundTrip(a.GetNode(), b.GetNode(), roundTrip)
		}
	}
	c.requireEpochAfter(time.Minute, 0)
}

func TestTwoSaturatedLinksAreNotCongestion(t *testing.T) {
	c := newEvacuatingCluster(t)
	for _, server := range c.Servers {
		c.Network.SetRoundTrip(c.A.GetNode(), server.GetNode(), 1500*time.Millisecond)
		c.Network.SetRoundTrip(c.E.GetNode(), server.GetNode(), 1500*time.Millisecond)
	}
	c.requireEpochAfter(2*attackInterval, 2)
}
