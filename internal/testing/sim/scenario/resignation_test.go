package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// delayLinks gives every link of server that round trip.
func (c *cluster) delayLinks(server *world.Server, roundTrip time.Duration) {
	for node := range world.Node(world.MaxNodeCount) {
		c.Network.SetRoundTrip(server.GetNode(), node, roundTrip)
	}
}

// hasNewLeader reports whether a server other than A leads the shard id.
func (c *cluster) hasNewLeader(id kv.ShardID) bool {
	for _, server := range []*world.Server{c.B, c.C, c.D, c.E} {
		if status, _ := server.GetStatus(id); status.Leading {
			return true
		}
	}
	return false
}

// A leads two shards, and only one has writes.
func TestSlowServerResignsFromItsIdleShards(t *testing.T) {
	const idleShard = dataShard + kv.GroupSize
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, kv.GroupSize))
	c.RunFor(2 * time.Second)
	if c.hasNewLeader(idleShard) {
		t.Fatalf("A does not lead shard %d", idleShard)
	}
	c.startWriting()
	c.delayLinks(c.A, 400*time.Millisecond)
	if !c.RunUntil(time.Second, func() bool { return c.hasNewLeader(idleShard) }) {
		t.Fatalf("%s shard %d has no new leader 1 s after its leader became slow", violationPrefix, idleShard)
	}
}

// The resignation reaches only B in time, so the other followers would refuse to vote.
func TestResignationIsPassedOn(t *testing.T) {
	c := newCluster(t)
	c.startWriting()
	c.RunFor(time.Second)
	transferCount := c.A.GetCounters().LeadershipTransfers.Load()
	for _, follower := range []*world.Server{c.C, c.D, c.E} {
		c.Network.SetRoundTrip(c.A.GetNode(), follower.GetNode(), 300*time.Millisecond)
	}
	c.await("the resignation", func() bool { return c.A.GetCounters().LeadershipTransfers.Load() > transferCount })
	if !c.RunUntil(140*time.Millisecond, func() bool { return c.hasNewLeader(dataShard) }) {
		t.Fatalf("%s no new leader 140 ms after the resignation", violationPrefix)
	}
}

// The answers to A take 200 ms, as they do behind the appends of an import. A resigns only once the import has ended.
func TestLeaderDoesNotResignDuringAnImport(t *testing.T) {
	c := newCluster(t)
	load := kv.Write{Kind: kv.WriteLoad, Shard: dataShard}
	for index := range uint64(256) {
		load.Items = append(load.Items, kv.Item{Key: kv.MakeShardKey(c.key.Zone()+1, dataShard, 1, index), Value: []byte{1}})
	}
	transferCount := c.A.GetCounters().LeadershipTransfers.Load()
	hasResigned := func() bool { return c.A.GetCounters().LeadershipTransfers.Load() > transferCount }
	c.startWriting()
	for range 10 {
		c.await("a batch of the import", c.start(c.otherReader, func() bool { return c.otherReader.Write(t.Context(), load)[0].Err == nil }))
		c.delayLinks(c.A, 200*time.Millisecond)
		if hasResigned() {
			t.Fatalf("%s A has resigned during the import", violationPrefix)
		}
	}
	c.await("the resignation", hasResigned)
}

func TestWriteFollowsANewLeaderAtOnce(t *testing.T) {
	c := newCluster(t)
	for range 5 {
		c.write()
		leader := c.getLeader()
		leader.Crash()
		isAcknowledged := c.startWrite()
		c.getLeader()
		if !c.RunUntil(10*time.Millisecond, isAcknowledged) {
			t.Fatalf("%s no acknowledgement 10 ms after the election", violationPrefix)
		}
		leader.Start()
		c.AwaitConvergence()
	}
	c.verify()
}

// starveProcess lets the process of server run only every 80 ms, so that its ticks lag.
func (c *cluster) starveProcess(server *world.Server) {
	c.reader.GetProcess().Go(func() {
		for {
			server.GetProcess().Pause()
			c.GetTask().Sleep(75 * time.Millisecond)
			server.GetProcess().Resume()
			c.GetTask().Sleep(5 * time.Millisecond)
		}
	})
}

// overloadLeader starves leader and delays its messages as a backlog does. It reports whether leader resigns within 3 s.
func (c *cluster) overloadLeader(leader *world.Server) (hasResigned bool) {
	transferCount := leader.GetCounters().LeadershipTransfers.Load()
	c.starveProcess(leader)
	c.RunFor(time.Second)
	c.delayLinks(leader, 250*time.Millisecond)
	return c.RunUntil(3*time.Second, func() bool { return leader.GetCounters().LeadershipTransfers.Load() > transferCount })
}

func TestLeaderOfAnOverloadedGroupDoesNotResign(t *testing.T) {
	c := newCluster(t)
	c.startWriting()
	for _, follower := range []*world.Server{c.B, c.C, c.D, c.E} {
		c.starveProcess(follower)
	}
	if c.overloadLeader(c.A) {
		t.Fatalf("%s A has resigned although every member lacks CPU time", violationPrefix)
	}
}

func TestOverloadThatFollowsTheLeaderCausesOneResignation(t *testing.T) {
	c := newCluster(t)
	c.startWriting()
	if !c.overloadLeader(c.A) {
		t.Fatal("A has not resigned although only it lacks CPU time")
	}
	c.await("a new leader", func() bool { return c.hasNewLeader(dataShard) && !getStatus(c.A).Leading })
	if c.overloadLeader(c.getLeader()) {
		t.Fatalf("%s the successor of A has resigned too", violationPrefix)
	}
}

// The syncs take 2 s, so the front end resends its write.
func TestSlowWriteIsNotResentToTheFollowers(t *testing.T) {
	c := newCluster(t, func(tuning *shard.Tuning) { tuning.DisableValueCache = false })
	c.write()
	c.delaySyncs(c.Servers, 2*time.Second)
	before := c.Counts["write requests"]
	c.write()
	if count := c.Counts["write requests"] - before; count > 15 {
		t.Fatalf("%s one write took %d requests, expected at most 15", violationPrefix, count)
	}
}
