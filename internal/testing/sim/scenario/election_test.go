package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// writeRecorder writes without a pause, and measures the time between acknowledgements.
type writeRecorder struct {
	acknowledgedAt, longestPause time.Duration
	count, failedCount           int
	isStopped                    bool
}

func (c *cluster) startWriting() *writeRecorder {
	recorder := &writeRecorder{acknowledgedAt: c.Now()}
	c.writer.GetProcess().Go(func() {
		for !recorder.isStopped {
			if !c.registers.Swap(c.writer, c.key, c.registers.NewValueID()) {
				recorder.failedCount++
				continue
			}
			recorder.longestPause = max(recorder.longestPause, c.Now()-recorder.acknowledgedAt)
			recorder.acknowledgedAt = c.Now()
			recorder.count++
			c.GetTask().Sleep(40 * time.Millisecond)
		}
	})
	return recorder
}

// finishWriting requires that no write has failed, and that no pause has exceeded maxPause.
func (c *cluster) finishWriting(recorder *writeRecorder, maxPause time.Duration) {
	c.t.Helper()
	recorder.isStopped = true
	pause := max(recorder.longestPause, c.Now()-recorder.acknowledgedAt)
	c.t.Logf("%d writes, longest pause %v", recorder.count, pause.Round(time.Millisecond))
	if recorder.failedCount > 0 || pause > maxPause {
		c.Fail(fmt.Errorf("%w: %d failed writes and a pause of %v, expected none and at most %v",
			world.ErrLiveness, recorder.failedCount, pause, maxPause))
	}
	c.requireNoViolation()
}

// getLeader returns the leader with the highest term.
func (c *cluster) getLeader() *world.Server {
	c.t.Helper()
	var leader *world.Server
	c.require("a leader", func() bool {
		for _, server := range c.Servers {
			if status := getStatus(server); status.Leading && (leader == nil || status.Term > getStatus(leader).Term) {
				leader = server
			}
		}
		return leader != nil
	})
	return leader
}

// setSites puts the members A to E into the sites with the given numbers. The front ends are in site 0.
func (c *cluster) setSites(roundTrip time.Duration, sites [kv.GroupSize]int) {
	siteOf := map[world.Node]int{}
	for index, server := range []*world.Server{c.A, c.B, c.C, c.D, c.E} {
		siteOf[server.GetNode()] = sites[index]
	}
	for a := world.Node(1); a <= world.MaxNodeCount; a++ {
		for b := range a {
			if siteOf[a] != siteOf[b] {
				c.Network.SetRoundTrip(a, b, roundTrip)
			}
		}
	}
}

// The network becomes wide while the cluster runs. The leader must stay once its timers have
// followed, and a new one must be elected when it fails.
func TestTimersFollowTheNetwork(t *testing.T) {
	for _, sites := range [][kv.GroupSize]int{{0, 1, 2, 3, 4}, {0, 0, 1, 1, 2}, {1, 1, 0, 0, 0}, {2, 0, 0, 1, 1}} {
		for _, roundTrip := range []time.Duration{40 * time.Millisecond, 250 * time.Millisecond} {
			t.Run(fmt.Sprint(sites, roundTrip), func(t *testing.T) {
				c := newCluster(t)
				c.setSites(roundTrip, sites)
				recorder := c.startWriting()
				c.RunFor(20 * time.Second)
				term := getStatus(c.getLeader()).Term
				c.RunFor(25 * time.Second)
				if later := getStatus(c.getLeader()).Term; later != term {
					t.Fatalf("%s the term rose from %d to %d without a fault", violationPrefix, term, later)
				}
				c.getLeader().Crash()
				c.RunFor(10 * time.Second)
				c.finishWriting(recorder, time.Second+10*roundTrip)
				c.verify()
			})
		}
	}
}

// Every 2 s the attack moves to the leader and one other member.
func TestMovingAttackPausesWritesForAtMostASecond(t *testing.T) {
	type attack struct{ start, stop func(*cluster, *world.Server) }
	setDelay := func(roundTrip time.Duration) func(*cluster, *world.Server) {
		return func(c *cluster, target *world.Server) { c.delayLinks(target, roundTrip) }
	}
	for name, test := range map[string]attack{
		"kill": {func(_ *cluster, s *world.Server) { s.Crash() }, func(_ *cluster, s *world.Server) { s.Start() }},
		"pause": {
			func(_ *cluster, s *world.Server) { s.GetProcess().Pause() }, func(_ *cluster, s *world.Server) { s.GetProcess().Resume() },
		},
		"partition": {func(c *cluster, s *world.Server) { c.isolate(s) }, func(c *cluster, _ *world.Server) { c.connect(c.Servers...) }},
		"delay":     {setDelay(400 * time.Millisecond), setDelay(0)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			recorder := c.startWriting()
			var targets []*world.Server
			for range 30 {
				leader := c.getLeader()
				for _, target := range targets {
					test.stop(c, target)
				}
				others := slices.DeleteFunc(slices.Clone(c.Servers[:kv.GroupSize]), func(s *world.Server) bool { return s == leader })
				targets = []*world.Server{leader, others[c.Random.IntN(len(others))]}
				for _, target := range targets {
					test.start(c, target)
				}
				c.RunFor(2 * time.Second)
			}
			c.finishWriting(recorder, time.Second)
		})
	}
}

// The disks of D and E are lost. D becomes the learner, but reaches only two of its three sources.
func TestStalledLearnerMakesRoom(t *testing.T) {
	c := newCluster(t)
	c.emptyDisks(c.D, c.E)
	c.setLinks([]*world.Server{c.D}, []*world.Server{c.C}, world.Disconnected)
	c.D.Start()
	c.await("D to become the learner", func() bool { return getStatus(c.A).Membership.Learner.Server == c.D.ID })
	c.E.Start()
	c.require("E to rebuild", func() bool { return getStatus(c.E).Serving })
	c.verify()
}

// An election takes two syncs in sequence. Every disk takes longer for one than the longest backoff.
func TestElectionOutlastsSlowSyncs(t *testing.T) {
	c := newCluster(t)
	c.Config.SyncDelay = 3 * time.Second
	c.startWrite()
	c.RunFor(10 * time.Second)
	for range 3 {
		leader := c.getLeader()
		leader.Crash()
		c.startWrite()
		startedAt := c.Now()
		c.getLeader()
		t.Logf("a new leader after %v", c.Now()-startedAt)
		leader.Start()
		c.RunFor(20 * time.Second)
	}
}

// isVotePending and getElectionDelay limit the sync duration that they allow for. syncDelay exceeds both limits, so only the
// backoff after minFailedTerms makes the election timeout long enough for the votes.
func TestElectionBacksOffAfterFailedTerms(t *testing.T) {
	const syncDelay, electionTimeout = 6 * time.Second, 2 * time.Minute
	c := newCluster(t)
	c.Config.SyncDelay = syncDelay
	hasLeader := func() bool {
		return slices.ContainsFunc(c.Servers, func(server *world.Server) bool { return getStatus(server).Leading })
	}
	for range 3 {
		leader := c.getLeader()
		term, startedAt := getStatus(leader).Term, c.Now()
		leader.Crash()
		c.startWrite()
		if !c.RunUntil(electionTimeout, hasLeader) {
			t.Fatalf("%s no leader %v after the crash of the leader of term %d, with syncs of %v", violationPrefix, electionTimeout, term, syncDelay)
		}
		t.Logf("a new leader after %v and %d terms", c.Now()-startedAt, getStatus(c.getLeader()).Term-term)
		leader.Start()
		c.RunFor(time.Minute)
	}
	c.requireNoViolation()
}

// The syncs of an election take longer than a member defers its campaign on a fast disk. It would depose each new leader.
func TestSlowSyncsDeposeNoNewLeader(t *testing.T) {
	c := newCluster(t)
	c.Config.SyncDelay = 250 * time.Millisecond
	recorder := c.startWriting()
	for range 20 {
		c.RunFor(3 * time.Second)
		leader := c.getLeader()
		leader.Crash()
		c.RunFor(time.Second)
		leader.Start()
	}
	c.finishWriting(recorder, 2500*time.Millisecond)
}
