package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func newClusterWithDatagrams(t *testing.T) *cluster {
	t.Helper()
	c := newEvacuatingCluster(t)
	c.Config.PingsInDatagrams = true
	restart(c.Servers...)
	c.await("the leadership of A", func() bool { return getStatus(c.A).Leading })
	c.RunFor(attackInterval)
	return c
}

// A leader needs datagrams to find a receiver. A is the preferred leader, so it would also get the shard back.
func TestLeaderWithoutDatagramsIsEvacuated(t *testing.T) {
	for _, count := range []int{1, 2} {
		c := newClusterWithDatagrams(t)
		for _, server := range []*world.Server{c.A, c.B}[:count] {
			server.DropsDatagrams = true
		}
		c.requireEpochAfter(time.Duration(count)*attackInterval, kv.Epoch(count))
		c.verify()
	}
}

func TestLeadershipStaysIfNoServerGetsDatagrams(t *testing.T) {
	c := newClusterWithDatagrams(t)
	term := getStatus(c.A).Term
	for _, server := range c.Servers {
		server.DropsDatagrams = true
	}
	c.RunFor(time.Minute)
	if actual := getStatus(c.A).Term; actual != term {
		t.Fatalf("%s term %d, expected %d", violationPrefix, actual, term)
	}
}

// No other server of its domain is connected, so A stays a member.
func TestLeadershipDoesNotReturnToAServerWithoutDatagrams(t *testing.T) {
	c := newClusterWithDatagrams(t)
	for _, spare := range c.Servers[kv.GroupSize:] {
		spare.Crash()
	}
	c.A.DropsDatagrams = true
	c.RunFor(attackInterval)
	term := getStatus(c.A).Term
	for range 30 {
		c.write()
		c.RunFor(time.Second)
	}
	if status := getStatus(c.A); status.Leading || status.Term != term {
		t.Fatalf("%s A leads: %t, in term %d; expected another leader in term %d", violationPrefix, status.Leading, status.Term, term)
	}
}

// newClusterWithOneReceiver returns a cluster in which only E and F are left of their failure domain.
func newClusterWithOneReceiver(t *testing.T) *cluster {
	t.Helper()
	c := newEvacuatingCluster(t)
	c.Servers[c.F.ID-1+kv.GroupSize].Crash()
	return c
}

// E learns of its evacuation only after its restart.
func TestRestartedServerOffersAgain(t *testing.T) {
	c := newClusterWithOneReceiver(t)
	c.E.Crash()
	c.requireEpochAfter(attackInterval, 1)
	c.E.Start()
	c.RunFor(2 * attackInterval)
	c.F.Crash()
	c.requireEpochAfter(attackInterval, 2)
	c.verify()
}

// D is not evacuated, because it has announced its stop. The group still has only three members without F.
func TestEvacuatedServerHelpsAGroupWithAStoppedMember(t *testing.T) {
	c := newClusterWithOneReceiver(t)
	c.E.GetProcess().Pause()
	c.requireEpochAfter(attackInterval, 1)
	c.E.GetProcess().Resume()
	c.RunFor(2 * attackInterval)
	c.D.Call((*shard.Host).AnnounceStop)
	c.RunFor(roundTrips)
	c.D.Crash()
	c.F.Crash()
	c.requireEpochAfter(2*attackInterval, 2)
	c.verify()
}

// Every member is replaced while E is down. The former members are then gone, or have only the membership that they left.
func TestObsoleteReplicaAcceptsAMove(t *testing.T) {
	for _, areFormerMembersUp := range []bool{true, false} {
		c := newClusterWithSpares(t, kv.GroupSize)
		c.Config.Evacuates = false
		restart(c.Servers...)
		c.E.Crash()
		for _, spare := range c.Servers[kv.GroupSize:] {
			c.startMove(spare)
			c.await("a new member to serve", func() bool { return getStatus(spare).Serving })
			c.RunFor(electionPeriod)
		}
		if !areFormerMembersUp {
			c.isolate(c.A, c.B, c.C, c.D)
		}
		c.E.Start()
		if c.RunFor(electionPeriod); areFormerMembersUp && getStatus(c.E).ID != 0 {
			t.Fatalf("%s E keeps its Raft ID:%s", violationPrefix, c.DescribeShard(dataShard))
		}
		// The controller repeats its request.
		for range 2 {
			c.startMove(c.E)
			c.RunFor(time.Second)
		}
		c.require("E to serve", func() bool { return getStatus(c.E).Serving })
		c.verify()
	}
}

func TestMoveEndsWhenTheReceiverRunsOutOfSpace(t *testing.T) {
	c := newCluster(t, limitPagesToOneRecord)
	c.startMove(c.F)
	c.await("F to become a learner", func() bool { return getStatus(c.F).Phase == shard.Rebuilding })
	c.F.Disk.Pressure = shard.PressureRefusesImports
	c.RunFor(electionPeriod)
	if count := getStatus(c.F).RecordCount; count > 0 {
		t.Fatalf("%s F stores %d records, expected none", violationPrefix, count)
	}
	membership := c.GetMembership(dataShard)
	c.F.Call(func(host *shard.Host) {
		if host.Adopt(dataShard, membership.GetGroup()) == nil {
			t.Errorf("%s F accepts a shard without disk space", violationPrefix)
		}
	})
	c.RunFor(roundTrips)
	c.F.Disk.Pressure = shard.PressureNone
	c.startMove(c.F)
	c.require("F to serve", func() bool { return getStatus(c.F).Serving })
	c.verify()
}

// The three copies of a page take several retry delays on the link of E.
func TestRebuildOverASlowLinkRepeatsFewPages(t *testing.T) {
	rebuildOverASlowLink(t, 12, 100_000, 100_000, func(*cluster) {})
}

// The requests of E wait in its connections during the interruption, and the sources then answer each.
func TestInterruptedRebuildOverASlowLinkRepeatsFewPages(t *testing.T) {
	rebuildOverASlowLink(t, 40, 300_000, 500_000, func(c *cluster) {
		sources := []*world.Server{c.A, c.B, c.C, c.D}
		c.RunFor(3 * time.Second)
		c.setLinks([]*world.Server{c.E}, sources, world.Buffering)
		c.RunFor(8 * time.Second)
		c.setLinks([]*world.Server{c.E}, sources, world.Connected)
	})
}

// startRebuildOverASlowLink stores one value in each shard, and starts E with an empty disk.
func startRebuildOverASlowLink(t *testing.T, shardCount, valueSize, bytesPerSecond int) *cluster {
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, shardCount-1))
	for id := range kv.ShardID(shardCount) {
		write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.MakeShardKey(kv.ProbeZone, id+1, shardCount, 0), Data: make([]byte, valueSize)}
		c.await("a large write", c.start(c.writer, func() bool { return c.writer.Write(t.Context(), write)[0].Outcome == kv.Applied }))
	}
	c.AwaitConvergence()
	c.emptyDisks(c.E)
	c.Network.LimitBandwidth(c.E.GetNode(), bytesPerSecond)
	c.E.Start()
	return c
}

// rebuildOverASlowLink calls interrupt after E has started with an empty disk.
func rebuildOverASlowLink(t *testing.T, shardCount, valueSize, bytesPerSecond int, interrupt func(*cluster)) {
	c := startRebuildOverASlowLink(t, shardCount, valueSize, bytesPerSecond)
	interrupt(c)
	requiredSize := shardCount * valueSize
	isRebuilt := c.RunUntil(2*time.Duration(requiredSize/bytesPerSecond)*time.Second, func() bool {
		return !slices.ContainsFunc(c.Shards, func(id kv.ShardID) bool { status, _ := c.E.GetStatus(id); return !status.Serving })
	})
	sentSize := uint64(0)
	for _, source := range []*world.Server{c.A, c.B, c.C, c.D} {
		sentSize += source.GetCounters().PageBytesSent.Load()
	}
	if !isRebuilt || sentSize > 2*uint64(requiredSize) {
		t.Fatalf("%s E is rebuilt in twice the time that %d bytes take: %t; the sources have sent %d", violationPrefix, requiredSize, isRebuilt, sentSize)
	}
}

// E rebuilds the shards of two groups. The first group is cut off from it once E is a learner of all its shards.
func TestSilentSourcesDelayNoOtherRebuild(t *testing.T) {
	const stalledCount = 24
	otherGroup, otherShard := kv.Group{Servers: [...]kv.ServerID{1, 7, 8, 9, 10}}, kv.ShardID(stalledCount+1)
	c := newClusterWithGroups(t, kv.GroupSize, append(slices.Repeat([]kv.Group{firstGroup}, stalledCount-1), otherGroup), limitPagesToOneRecord)
	c.Config.BackgroundPause = time.Second
	c.F.Crash()
	c.emptyDisks(c.E)
	c.setLinks([]*world.Server{c.E}, c.Servers[kv.GroupSize:], world.Disconnected)
	c.E.Start()
	c.await("E to rebuild the shards of the first group", func() bool {
		rebuildingCount := 0
		for _, id := range c.Shards {
			if status, _ := c.E.GetStatus(id); status.Phase == shard.Rebuilding {
				rebuildingCount++
			}
		}
		return rebuildingCount > stalledCount/2
	})
	c.setLinks([]*world.Server{c.E}, []*world.Server{c.A, c.B, c.C, c.D}, world.Disconnected)
	c.Config.BackgroundPause = 0
	c.RunFor(2 * electionPeriod)
	c.connect(append([]*world.Server{c.E}, c.Servers[kv.GroupSize:]...)...)
	if !c.RunUntil(electionPeriod, func() bool { status, _ := c.E.GetStatus(otherShard); return status.Serving }) {
		t.Fatalf("%s E has not rebuilt the shard of the other group in %v", violationPrefix, electionPeriod)
	}
}

// F answers pings, but has given its move up and is still the learner.
func TestAbandonedMoveDelaysNoEvacuation(t *testing.T) {
	c := newEvacuatingCluster(t)
	c.startMove(c.F)
	c.await("F to become a learner", func() bool { return getStatus(c.F).Phase == shard.Rebuilding })
	c.F.Disk.Pressure = shard.PressureRefusesImports
	c.RunFor(attackInterval)
	c.D.Crash()
	c.requireEpochAfter(attackInterval, 1)
	c.verify()
}

// The member that F replaces is down, and so cannot permit the deletion. The deletion ends the pressure of F.
func TestAbandonedEvacuationDeletesItsRecords(t *testing.T) {
	c := newClusterWithSpares(t, kv.GroupSize, limitPagesToOneRecord)
	c.RunFor(attackInterval)
	for suffix := range uint64(30) {
		c.storeLargeValue(suffix, 0)
	}
	c.AwaitConvergence()
	c.E.Crash()
	c.await("F to store a record", func() bool { return getStatus(c.F).RecordCount > 0 })
	c.F.Disk.Pressure = shard.PressureRefusesImports
	c.require("F to delete its records", func() bool { return getStatus(c.F).RecordCount == 0 })
	c.F.Disk.Pressure = shard.PressureNone
	if c.RunUntil(stepTimeout, func() bool { return getStatus(c.F).RecordCount > 0 }) {
		t.Fatalf("%s F copies the shard again", violationPrefix)
	}
	c.E.Start()
	c.verify()
}

const slowBytesPerSecond = 45_000

// newClusterWithSlowReceiver returns a cluster whose shard takes F over a minute to copy.
func newClusterWithSlowReceiver(t *testing.T) *cluster {
	t.Helper()
	c := newClusterWithSpares(t, kv.GroupSize, limitPagesToOneRecord)
	c.RunFor(attackInterval)
	for suffix := range uint64(30) {
		c.storeLargeValue(suffix, 0)
	}
	c.AwaitConvergence()
	c.Network.LimitBandwidth(c.F.GetNode(), slowBytesPerSecond)
	return c
}

// startSlowMove repeats the request to F for 5 s, as the controller does, and requires F to be the learner.
func (c *cluster) startSlowMove() {
	c.t.Helper()
	for range 5 {
		c.startMove(c.F)
		c.RunFor(time.Second)
	}
	c.require("F to be the learner", func() bool { return c.GetMembership(dataShard).Learner.Server == c.F.ID })
}

// F answers heartbeats throughout, and its move is requested again after each evacuation, as the controller does.
func TestSlowMoveDelaysNoEvacuation(t *testing.T) {
	c := newClusterWithSlowReceiver(t)
	for index, server := range []*world.Server{c.D, c.A, c.B} {
		c.startSlowMove()
		server.Crash()
		c.requireEpochAfter(attackInterval, kv.Epoch(index+1))
	}
	c.require("F to delete its partial copy", func() bool {
		return getStatus(c.F).Phase != shard.Rebuilding && getStatus(c.F).RecordCount == 0
	})
	c.startSlowMove()
	c.requireEpochAfter(3*time.Minute, 4)
	c.verify()
}

// The member of each learner's slot has failed, so neither learner takes precedence.
func TestSlowEvacuationsDoNotDisplaceEachOther(t *testing.T) {
	c := newClusterWithSlowReceiver(t)
	c.Network.LimitBandwidth(c.Servers[c.D.ID-1+kv.GroupSize].GetNode(), slowBytesPerSecond)
	c.E.Crash()
	c.await("F to become the learner", func() bool { return c.GetMembership(dataShard).Learner.Server == c.F.ID })
	c.D.Crash()
	c.requireEpochAfter(5*time.Minute, 2)
	for _, server := range c.Servers {
		if server != c.D && server != c.E && server.GetCounters().RemovedLearners.Load() > 0 {
			t.Fatalf("%s server %d has removed a learner", violationPrefix, server.ID)
		}
	}
	c.verify()
}

// The server of each lost disk answers pings, so it does not count as failed.
func TestSlowMoveDelaysNoDiskRebuild(t *testing.T) {
	c := newClusterWithSlowReceiver(t)
	for index, server := range []*world.Server{c.D, c.A, c.B} {
		c.startSlowMove()
		c.emptyDisks(server)
		server.Start()
		c.requireEpochAfter(attackInterval, kv.Epoch(index+1))
	}
	c.startSlowMove()
	c.requireEpochAfter(3*time.Minute, 4)
	c.verify()
}

// The spares of D and E are down. A slow link delays pings, and a spare would rightly displace its server by an evacuation.
func TestSlowDiskRebuildsDoNotDisplaceEachOther(t *testing.T) {
	c := newClusterWithSlowReceiver(t)
	spare := c.getSpare(c.D, 1)
	c.F.Crash()
	spare.Crash()
	for _, server := range []*world.Server{c.D, c.E} {
		c.Network.LimitBandwidth(server.GetNode(), slowBytesPerSecond)
		c.emptyDisks(server)
		server.Start()
		c.await("D to become the learner", func() bool { return c.GetMembership(dataShard).Learner.Server == c.D.ID })
	}
	c.requireEpochAfter(5*time.Minute, 2)
	for _, server := range c.Servers {
		if server != c.F && server != spare && server.GetCounters().RemovedLearners.Load() > 0 {
			t.Fatalf("%s server %d has removed a learner", violationPrefix, server.ID)
		}
	}
	c.verify()
}
