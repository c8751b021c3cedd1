package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	// largeValueCount values take a slow link over a minute.
	largeValueCount = 30
	// restorationTimeout covers the detection of a failure, or the start of a receiver, and a fast rebuild.
	restorationTimeout = 12 * time.Second
	// distantSlowBytesPerSecond makes a rebuild in newDistantCluster take 30 s.
	distantSlowBytesPerSecond = 2_500_000
	// phasePollInterval replaces a check of all shards after each event, which would dominate the run time.
	phasePollInterval = 100 * time.Millisecond
)

// getSpare returns the first or second spare in the failure domain of member.
func (c *cluster) getSpare(member *world.Server, number int) *world.Server {
	return c.Servers[int(member.ID)-1+number*kv.GroupSize]
}

// newClusterWithStoppedSpares returns a cluster with a large shard, in which a script starts the spares that it needs.
func newClusterWithStoppedSpares(t *testing.T) *cluster {
	t.Helper()
	c := newClusterWithSpares(t, 2*kv.GroupSize, limitPagesToOneRecord)
	for suffix := range uint64(largeValueCount) {
		c.storeLargeValue(suffix, 0)
	}
	c.AwaitConvergence()
	for _, spare := range c.Servers[kv.GroupSize:] {
		spare.Crash()
	}
	return c
}

func (c *cluster) isMember(server *world.Server) bool {
	return getStatus(server).Serving && c.GetMembership(dataShard).Voters[server.Slot].ID == getStatus(server).ID
}

// repeatMove starts server, and asks it to take its slot over each second until it is a member, as the controller does.
func (c *cluster) repeatMove(server *world.Server) {
	server.Start()
	var repeat func()
	repeat = func() {
		if !c.isMember(server) {
			c.startMove(server)
			c.After(time.Second, repeat)
		}
	}
	c.After(roundTrips, repeat)
}

// stopMember ends server without an evacuation.
func (c *cluster) stopMember(server *world.Server) {
	server.Call((*shard.Host).AnnounceStop)
	c.RunFor(roundTrips)
	server.Crash()
}

func (c *cluster) awaitLearner(server *world.Server) {
	c.t.Helper()
	c.await("the learner", func() bool { return c.GetMembership(dataShard).Learner.Server == server.ID })
}

func (c *cluster) requireMemberWithin(timeout time.Duration, server *world.Server) {
	c.t.Helper()
	if !c.RunUntil(timeout, func() bool { return c.isMember(server) }) {
		c.requireNoViolation()
		c.t.Fatalf("%s server %d is no member after %v:%s", violationPrefix, server.ID, timeout, c.DescribeShard(dataShard))
	}
}

// replacementKind makes a server want the slot of member, and returns it. number selects the spare. setLink precedes the server's start.
type replacementKind func(c *cluster, member *world.Server, number int, setLink func(*world.Server)) *world.Server

func moveMember(c *cluster, member *world.Server, number int, setLink func(*world.Server)) *world.Server {
	spare := c.getSpare(member, number)
	setLink(spare)
	c.repeatMove(spare)
	return spare
}

func moveStoppedMember(c *cluster, member *world.Server, number int, setLink func(*world.Server)) *world.Server {
	c.stopMember(member)
	return moveMember(c, member, number, setLink)
}

func evacuateMember(c *cluster, member *world.Server, number int, setLink func(*world.Server)) *world.Server {
	spare := c.getSpare(member, number)
	setLink(spare)
	spare.Start()
	member.Crash()
	return spare
}

// rebuildLostDisk keeps member down until its former Raft ID is silent.
func rebuildLostDisk(c *cluster, member *world.Server, _ int, setLink func(*world.Server)) *world.Server {
	c.emptyDisks(member)
	c.RunFor(attackInterval)
	setLink(member)
	member.Start()
	return member
}

var restorations = map[string]replacementKind{"rebuild": rebuildLostDisk, "evacuation": evacuateMember, "move of a stopped member": moveStoppedMember}

func listLearnerKinds() map[string]replacementKind {
	kinds := map[string]replacementKind{
		"move": moveMember,
		"move of a member that dies": func(c *cluster, member *world.Server, number int, setLink func(*world.Server)) *world.Server {
			spare := moveMember(c, member, number, setLink)
			c.awaitLearner(spare)
			member.Crash()
			return spare
		},
	}
	for name, kind := range restorations {
		kinds[name] = kind
	}
	return kinds
}

func (c *cluster) limitLink(bytesPerSecond int) func(*world.Server) {
	return func(server *world.Server) { c.Network.LimitBandwidth(server.GetNode(), bytesPerSecond) }
}

func TestSlowLearnerDelaysNoFasterRestoration(t *testing.T) {
	for learnerName, startLearner := range listLearnerKinds() {
		for requestName, startRequest := range restorations {
			for slotName, isSameSlot := range map[string]bool{"same slot": true, "other slot": false} {
				// The server of a rebuild is the learner, and an announced stop causes no evacuation.
				if isSameSlot && (learnerName == "rebuild" || (learnerName == "move of a stopped member" && requestName == "evacuation")) {
					continue
				}
				t.Run(learnerName+"/"+requestName+"/"+slotName, func(t *testing.T) {
					c := newClusterWithStoppedSpares(t)
					slow := startLearner(c, c.E, 1, c.limitLink(slowBytesPerSecond))
					c.awaitLearner(slow)
					c.RunFor(attackInterval)
					member := c.D
					if isSameSlot {
						member = c.E
					}
					c.requireMemberWithin(restorationTimeout, startRequest(c, member, 2, c.limitLink(0)))
					if !isSameSlot {
						c.requireMemberWithin(3*time.Minute, slow)
					}
					c.Network.LimitBandwidth(slow.GetNode(), 0)
					c.verify()
				})
			}
		}
	}
}

// The link of the learner is fast enough for timely pings, so that nobody suspects it.
func TestUnsuspectedSlowLearnerDelaysNoEvacuation(t *testing.T) {
	for name, isSameSlot := range map[string]bool{"same slot": true, "other slot": false} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithStoppedSpares(t)
			for suffix := range uint64(5 * largeValueCount) {
				c.storeLargeValue(largeValueCount+suffix, 0)
			}
			c.AwaitConvergence()
			c.awaitLearner(evacuateMember(c, c.E, 1, c.limitLink(6*slowBytesPerSecond)))
			c.RunFor(attackInterval)
			member := c.D
			if isSameSlot {
				member = c.E
			}
			c.requireMemberWithin(restorationTimeout, evacuateMember(c, member, 2, c.limitLink(0)))
			c.verify()
		})
	}
}

// newDistantCluster returns a group with 16 large shards and a round trip of 100 ms. A rebuild that only the round trip limits takes 5 s.
func newDistantCluster(t *testing.T) *cluster {
	t.Helper()
	const shardCount, valuesPerShard = 16, 12
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, shardCount-1))
	for index := range shardCount * valuesPerShard {
		key := kv.MakeShardKey(2, dataShard+kv.ShardID(index%shardCount), shardCount, uint64(index))
		write := kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, Data: make([]byte, kv.DataFragments*pagemerge.PageBytes)}
		c.await("a large write", c.start(c.writer, func() bool { return c.writer.Write(t.Context(), write)[0].Err == nil }))
	}
	c.AwaitConvergence()
	for _, server := range c.Servers {
		c.delayLinks(server, 100*time.Millisecond)
	}
	c.RunFor(attackInterval)
	return c
}

func (c *cluster) countShardsInPhase(server *world.Server, phase shard.Phase) (count int) {
	for id := dataShard; int(id) <= c.GetShardCount(); id++ {
		if status, found := server.GetStatus(id); found && status.Phase == phase {
			count++
		}
	}
	return count
}

func (c *cluster) requireRebuildWithin(timeout time.Duration, server *world.Server) {
	c.t.Helper()
	for deadline := c.Now() + timeout; ; c.RunFor(phasePollInterval) {
		rebuiltCount := c.countShardsInPhase(server, shard.Following)
		if rebuiltCount == c.GetShardCount() {
			return
		}
		if c.Now() >= deadline {
			c.t.Fatalf("%s server %d has rebuilt %d of %d shards after %v", violationPrefix, server.ID, rebuiltCount, c.GetShardCount(), timeout)
		}
	}
}

func TestSlowLearnerDelaysNoDistantRebuild(t *testing.T) {
	c := newDistantCluster(t)
	c.awaitLearner(rebuildLostDisk(c, c.E, 0, c.limitLink(distantSlowBytesPerSecond)))
	c.requireRebuildWithin(restorationTimeout, rebuildLostDisk(c, c.D, 0, c.limitLink(0)))
	c.requireRebuildWithin(time.Minute, c.E)
	c.verify()
}

// The link limits both rebuilds, so the concurrency of the pages must not lower the estimate of D.
func TestSlowDistantRebuildsDoNotDisplaceEachOther(t *testing.T) {
	c := newDistantCluster(t)
	c.awaitLearner(rebuildLostDisk(c, c.E, 0, c.limitLink(distantSlowBytesPerSecond)))
	rebuildLostDisk(c, c.D, 0, c.limitLink(distantSlowBytesPerSecond))
	for deadline := c.Now() + time.Minute; c.Now() < deadline; c.RunFor(phasePollInterval) {
		if joiningCount := c.countShardsInPhase(c.E, shard.Joining); joiningCount > 0 {
			t.Fatalf("%s E was displaced in %d shards, expected none", violationPrefix, joiningCount)
		}
	}
	c.requireRebuildWithin(0, c.E)
	c.requireRebuildWithin(time.Minute, c.D)
	c.verify()
}

// A request waits if it restores no redundancy, or is no faster.
func TestLearnerKeepsItsTurn(t *testing.T) {
	check := func(t *testing.T, startLearner, startRequest replacementKind, requestBytesPerSecond int) {
		c := newClusterWithStoppedSpares(t)
		learner := startLearner(c, c.E, 1, c.limitLink(slowBytesPerSecond))
		c.awaitLearner(learner)
		id := c.GetMembership(dataShard).Learner.ID
		waiting := startRequest(c, c.D, 1, c.limitLink(requestBytesPerSecond))
		c.requireMemberWithin(2*time.Minute, learner)
		if getStatus(learner).ID != id {
			t.Fatalf("%s the learner has started again", violationPrefix)
		}
		c.requireMemberWithin(2*time.Minute, waiting)
		c.verify()
	}
	for learnerName, startLearner := range listLearnerKinds() {
		t.Run(learnerName+"/fast move", func(t *testing.T) { check(t, startLearner, moveMember, 0) })
		for requestName, startRequest := range restorations {
			if learnerName != "move" {
				t.Run(learnerName+"/slow "+requestName, func(t *testing.T) { check(t, startLearner, startRequest, slowBytesPerSecond) })
			}
		}
	}
}

// D passes each trial, and loses its disk again as soon as it is the learner.
func TestFailingRebuildStarvesNoSlowLearner(t *testing.T) {
	c := newClusterWithStoppedSpares(t)
	slow := rebuildLostDisk(c, c.E, 0, c.limitLink(slowBytesPerSecond))
	c.awaitLearner(slow)
	rebuildLostDisk(c, c.D, 0, c.limitLink(0))
	failureCount := 0
	for deadline := c.Now() + 10*time.Minute; c.Now() < deadline; failureCount++ {
		c.RunUntil(deadline-c.Now(), func() bool { return c.isMember(slow) || getStatus(c.D).Phase == shard.Rebuilding })
		if c.isMember(slow) {
			break
		}
		c.D.Restore(&world.Backup{}, world.DirectoryOnly)
		c.RunUntil(deadline-c.Now(), func() bool { return getStatus(slow).Phase == shard.Rebuilding })
		c.D.Start()
	}
	if !c.isMember(slow) || failureCount == 0 {
		t.Fatalf("%s E is a member: %t, after %d failed rebuilds of D", violationPrefix, c.isMember(slow), failureCount)
	}
	c.verify()
}

// The server for the slot of D reaches two sources, and so can finish neither a rebuild nor a trial.
func TestLearnerWithoutSourcesStarvesNoMove(t *testing.T) {
	for name, startLearner := range restorations {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithStoppedSpares(t)
			learner := startLearner(c, c.D, 1, func(server *world.Server) {
				c.setLinks([]*world.Server{server}, []*world.Server{c.B, c.C}, world.Disconnected)
			})
			c.awaitLearner(learner)
			c.requireMemberWithin(3*time.Minute, moveMember(c, c.E, 1, c.limitLink(slowBytesPerSecond)))
			c.Network.Heal()
			c.requireMemberWithin(stepTimeout, learner)
			c.verify()
		})
	}
}

// Both links are slow enough for a page to delay the heartbeats by over 3 s.
func TestSlowReceiverAndMoveDoNotDisplaceEachOther(t *testing.T) {
	c := newClusterWithStoppedSpares(t)
	receiver := evacuateMember(c, c.D, 1, c.limitLink(slowBytesPerSecond/3))
	c.awaitLearner(receiver)
	moveMember(c, c.E, 1, c.limitLink(slowBytesPerSecond/3))
	c.requireMemberWithin(15*time.Minute, receiver)
	c.Network.LimitBandwidth(receiver.GetNode(), 0)
	c.Network.LimitBandwidth(c.F.GetNode(), 0)
	c.requireMemberWithin(2*time.Minute, c.F)
	c.verify()
}

// Each page delays the heartbeats on both links by over 3 s, so each learner seems silent to the leader.
func TestLearnersWithLateHeartbeatsFinish(t *testing.T) {
	c := newClusterWithStoppedSpares(t)
	first := rebuildLostDisk(c, c.E, 0, c.limitLink(slowBytesPerSecond/3))
	second := rebuildLostDisk(c, c.D, 0, c.limitLink(slowBytesPerSecond/3))
	c.requireMemberWithin(15*time.Minute, first)
	c.Network.LimitBandwidth(second.GetNode(), 0)
	c.requireMemberWithin(time.Minute, second)
	c.verify()
}
