//go:build knownbugs

package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// measureSlowestLookup looks up a name in a cell at roundTrip from the core, while it and a name of another shard change.
func measureSlowestLookup(t *testing.T, roundTrip time.Duration, isAtomic bool) (slowest time.Duration) {
	w := world.New(event.NewScheduler(1), world.Config{
		ServerCount: kv.GroupSize, FrontEndCount: 2, Groups: []kv.Group{firstGroup, firstGroup, firstGroup}, Tuning: shard.GetDefaultTuning(),
		Evaluate: update.Evaluate, MakeHint: update.MakeHint, IsUndecided: transaction.IsUndecided, SyncDelay: time.Millisecond,
		Cells: []world.CellConfig{{ServerCount: kv.GroupSize, FrontEnds: []int{1}}}, MemberTuning: cellmember.GetDefaultTuning(),
	})
	t.Cleanup(w.Close)
	c, zones := &cluster{World: w, t: t, writer: w.FrontEnds[0], reader: w.FrontEnds[1]}, workload.NewZones(w)
	for _, inside := range c.Cells[0].Nodes {
		for _, server := range c.Servers {
			c.Network.SetRoundTrip(inside, server.GetNode(), roundTrip)
		}
	}
	c.await("the import", c.start(c.writer, func() bool { return zones.Prepare(c.writer) }))
	first, second := zones.FindNameInShard("n", 1), zones.FindNameInShard("n", 2)
	c.RunFor(2 * settlingTime)
	c.await("a first lookup", c.start(c.reader, func() bool { return zones.Resolve(c.reader, first) != nil }))
	for number := range 20 {
		hasEnded := c.start(c.writer, func() bool {
			if isAtomic {
				return zones.ApplyChanges(c.writer, append(setAddress(first, number), setAddress(second, number)...)...)
			}
			return zones.ApplyChanges(c.writer, setAddress(first, number)...) && zones.ApplyChanges(c.writer, setAddress(second, number)...)
		})
		// Each update meets the lookups at another phase.
		c.RunFor(time.Duration(number) * 15 * time.Millisecond)
		for range 10 {
			c.reader.GetProcess().Go(func() {
				startedAt := c.Now()
				if zones.Resolve(c.reader, first) == nil {
					t.Errorf("the lookup at %v has failed", startedAt)
				}
				slowest = max(slowest, c.Now()-startedAt)
			})
			c.RunFor(300 * time.Millisecond)
		}
		c.await(fmt.Sprint("update ", number), hasEnded)
	}
	c.requireNoViolation()
	return slowest
}

// A lookup of a locked name reads the lock in the core, and only then its status record.
func TestKnownBugN612LookupBesideATransactionTakesTwoRoundTrips(t *testing.T) {
	const roundTrip, latencyLimit = 120 * time.Millisecond, 200 * time.Millisecond
	if slowest := measureSlowestLookup(t, roundTrip, false); slowest > latencyLimit {
		t.Fatalf("a lookup beside updates of one name took %v, expected at most %v", slowest, latencyLimit)
	}
	if slowest := measureSlowestLookup(t, roundTrip, true); slowest > latencyLimit {
		t.Fatalf("%s N612: a lookup beside a transaction took %v, expected at most %v", violationPrefix, slowest, latencyLimit)
	}
}
