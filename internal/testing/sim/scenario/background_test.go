package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// backgroundPause follows each page of the servers E, B and D, once a test sets it.
const backgroundPause = 200 * time.Millisecond

func limitPagesToOneRecord(tuning *shard.Tuning) { tuning.PageBytes = 1 }

// Both receivers need every page of B and D, so together they get one for each pause.
func TestRebuildsShareThePaceOfABusySource(t *testing.T) {
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, 3), limitPagesToOneRecord)
	c.Config.BackgroundPause = backgroundPause
	c.emptyDisks(c.E, c.C)
	c.E.Start()
	c.C.Start()
	getPageCount := func() uint64 { return c.E.GetCounters().RebuiltPages.Load() + c.C.GetCounters().RebuiltPages.Load() }
	c.RunFor(roundTrips)
	c.await("the pages that start without a pause", func() bool { return getPageCount() >= 12 })
	c.RunFor(5 * backgroundPause)
	if count := getPageCount() - 12; count == 0 || count > 9 {
		t.Errorf("%d pages in 5 pauses, expected 1 to 9", count)
	}
	c.verify()
}

func TestEvacuationIgnoresThePauses(t *testing.T) {
	c := newClusterWithGroups(t, kv.GroupSize, nil, limitPagesToOneRecord)
	c.RunFor(attackInterval)
	c.Config.BackgroundPause = time.Second
	c.E.Crash()
	c.await("a learner", func() bool { return getStatus(c.A).Membership.Learner.ID != 0 })
	c.requireEpochAfter(time.Second, 1)
}

// The full copies of an outage become reducible at once when the member returns.
func TestBusyServerReducesABacklogInSteps(t *testing.T) {
	const shardCount = 4
	c := newClusterWithGroups(t, 1, slices.Repeat([]kv.Group{firstGroup}, shardCount-1))
	c.isolate(c.C)
	c.writeAllKeys()
	c.Config.BackgroundPause = time.Second
	c.connect(c.Servers...)
	isReduced := func(server *world.Server) bool {
		return !slices.ContainsFunc(c.registers.Keys, func(key kv.Key) bool { return server.GetRecord(key).Kind == kv.Full })
	}
	c.await("the reduction at A", func() bool { return isReduced(c.A) })
	if c.RunFor(time.Second); isReduced(c.B) {
		t.Errorf("B reduced %d shards within one pause, expected one step for each pause", shardCount)
	}
	c.await("the reduction at B", func() bool { return isReduced(c.B) })
	c.verify()
}

func TestCatchUpFollowsThePaceOfABusyLeader(t *testing.T) {
	const keyCount = 100
	c := newCluster(t, limitPagesToOneRecord)
	// The next leader is one of the servers that pause.
	c.A.Crash()
	c.C.Crash()
	c.RunFor(electionPeriod)
	for suffix := range uint64(keyCount) {
		c.storeLargeValue(suffix, 0)
	}
	c.RunFor(stepTimeout)
	c.Config.BackgroundPause = backgroundPause
	c.A.Start()
	getPageCount := func() uint64 { return c.A.GetCounters().CatchUpPages.Load() }
	c.RunFor(roundTrips)
	c.await("the first page", func() bool { return getPageCount() > 0 })
	c.RunFor(5 * backgroundPause)
	if count := getPageCount() - 1; count == 0 || count > 6 {
		t.Errorf("%d pages in 5 pauses, expected 1 to 6", count)
	}
	c.Config.BackgroundPause = 0
	c.require("A to serve", func() bool { return getStatus(c.A).Serving })
	c.C.Start()
	c.verify()
}
