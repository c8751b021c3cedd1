package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// twoShards serves a zone from shard 1 on the servers 1 to 5, and shard 2 and the catalog on 6 to 10.
type twoShards struct {
	*cluster
	zones *workload.Zones
	// first and second are names that do not exist, in shards 1 and 2.
	first, second string
}

func newTwoShards(t *testing.T) *twoShards {
	low, high := kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}, kv.Group{Servers: [...]kv.ServerID{6, 7, 8, 9, 10}}
	w := world.New(event.NewScheduler(1), world.Config{
		ServerCount: 10, FrontEndCount: 2, Groups: []kv.Group{high, low, high},
		Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, SyncDelay: time.Millisecond,
	})
	t.Cleanup(w.Close)
	c := &twoShards{cluster: &cluster{World: w, t: t, writer: w.FrontEnds[0], reader: w.FrontEnds[1]}, zones: workload.NewZones(w)}
	c.await("the import", c.start(c.writer, func() bool { return c.zones.Prepare(c.writer) }))
	c.first, c.second = c.zones.FindNameInShard("n", 1), c.zones.FindNameInShard("n", 2)
	// Both front ends learn the catalog and the leaders.
	for _, f := range w.FrontEnds {
		c.await("a first update", c.start(f, func() bool { return c.zones.ApplyChanges(f, "delete "+c.first, "delete "+c.second) }))
	}
	return c
}

// startUpdate sets isApplied, and returns a function that reports whether the update has ended.
func (c *twoShards) startUpdate(f *world.FrontEnd, isApplied *bool, changes ...string) (hasEnded func() bool) {
	return c.start(f, func() bool {
		*isApplied = c.zones.ApplyChanges(f, changes...)
		return true
	})
}

// delayFirstShard holds back what f sends to shard 1.
func (c *twoShards) delayFirstShard(f *world.FrontEnd) {
	for _, server := range c.Servers[:kv.GroupSize] {
		c.Network.SetLink(f.Node, server.GetNode(), world.Buffering)
	}
}

// listLeaderFirst returns the members of shard 1.
func (c *twoShards) listLeaderFirst() []*world.Server {
	members := slices.Clone(c.Servers[:kv.GroupSize])
	position := slices.IndexFunc(members, func(member *world.Server) bool { return getStatus(member).Leading })
	members[0], members[position] = members[position], members[0]
	return members
}

func setAddress(name string, host int) []string {
	return []string{"delete " + name, fmt.Sprintf("add %s 60 A 192.0.2.%d", name, host)}
}

// A transaction locks its second name while the write of its status record is delayed. Another writer
// takes the lock for abandoned and changes that name. The status record then arrives, and the
// transaction commits without its lock.
func TestLateStatusRecordIsRefused(t *testing.T) {
	c := newTwoShards(t)
	var isSlowApplied, isOtherApplied bool
	hasSlowEnded := c.startUpdate(c.writer, &isSlowApplied, append(setAddress(c.first, 1), setAddress(c.second, 1)...)...)
	// The delay begins after the read that probes the home shard.
	c.await("the writes of the locks", c.writer.HasPendingWrites)
	c.delayFirstShard(c.writer)
	c.RunFor(100 * time.Millisecond)
	c.await("the other update", c.startUpdate(c.reader, &isOtherApplied, append(setAddress(c.second, 2), "nxdomain "+c.first)...))
	c.restrict(c.writer, c.Servers...)
	c.await("the slow update", hasSlowEnded)
	require.True(t, isSlowApplied && isOtherApplied, "both updates must be applied")

	var response *dns.Msg
	c.await("the lookup", c.start(c.reader, func() bool { response = c.zones.Resolve(c.reader, c.second); return response != nil }))
	if address := response.Answer[0].(*dns.A).A.String(); address != "192.0.2.1" {
		t.Fatalf("%s %s has the address %s of the earlier update", violationPrefix, c.second, address)
	}
}

// Two updates each create one name on the condition that the other does not exist. The first has checked
// its condition when the second runs.
func TestSharedLockPreventsWriteSkew(t *testing.T) {
	c := newTwoShards(t)
	var isFirstApplied, isSecondApplied bool
	c.delayFirstShard(c.writer)
	hasFirstEnded := c.startUpdate(c.writer, &isFirstApplied, append(setAddress(c.first, 1), "nxdomain "+c.second)...)
	c.RunFor(100 * time.Millisecond)
	c.await("the second update", c.startUpdate(c.reader, &isSecondApplied, append(setAddress(c.second, 2), "nxdomain "+c.first)...))
	c.restrict(c.writer, c.Servers...)
	c.await("the first update", hasFirstEnded)
	if isFirstApplied == isSecondApplied {
		t.Fatalf("%s applied = %t for both updates, expected exactly one", violationPrefix, isFirstApplied)
	}
}

// A transaction changes two names of one shard. Only the leader has applied one of its entries when a
// lookup finds the new value of the first name there. A lookup of the second name then asks three other members.
func TestUnacknowledgedEntryDividesNoTransaction(t *testing.T) {
	for entryCount := kv.Index(1); entryCount <= 4; entryCount++ {
		c := newTwoShards(t)
		names := []string{c.first, c.zones.FindNameInShard("other", 1)}
		c.AwaitConvergence()
		members := c.listLeaderFirst()
		leader, before := members[0], getStatus(members[0]).Applied
		c.startUpdate(c.writer, new(bool), append(setAddress(names[0], 1), setAddress(names[1], 1)...)...)
		if !c.RunUntil(time.Second, func() bool { return getStatus(leader).Applied >= before+entryCount }) {
			continue
		}
		c.isolate(members...)
		var isApplied [2]bool
		for index, name := range names {
			c.restrict(c.reader, slices.Concat(members[2*index:2*index+kv.Quorum], c.Servers[kv.GroupSize:])...)
			var response *dns.Msg
			c.await("the lookup", c.start(c.reader, func() bool { response = c.zones.Resolve(c.reader, name); return response != nil }))
			isApplied[index] = len(response.Answer) > 0 && response.Answer[0].(*dns.A).A.String() == "192.0.2.1"
		}
		if isApplied[0] && !isApplied[1] {
			t.Fatalf("%s after %d entries, %s has its new address and then %s does not", violationPrefix, entryCount, names[0], names[1])
		}
	}
}

// An export has pinned shard 2, and its pin of shard 1 is delayed. A client updates a name of shard 2, and
// after the acknowledgement one of shard 1. The export has the later update without the earlier one.
func TestExportKeepsRealTimeOrder(t *testing.T) {
	c := newTwoShards(t)
	c.AwaitConvergence()
	var names []string
	hasExported := c.start(c.reader, func() bool { names = c.zones.ExportStripeNames(c.reader); return names != nil })
	before := getStatus(c.Servers[0]).Applied
	c.await("the publication of the barrier", func() bool {
		return slices.ContainsFunc(c.Servers[:kv.GroupSize], func(member *world.Server) bool { return getStatus(member).Applied > before })
	})
	c.delayFirstShard(c.reader)
	c.RunFor(100 * time.Millisecond)
	hasUpdated := c.start(c.writer, func() bool {
		return c.zones.ApplyChanges(c.writer, setAddress(c.second, 1)...) && c.zones.ApplyChanges(c.writer, setAddress(c.first, 1)...)
	})
	c.RunFor(500 * time.Millisecond)
	c.restrict(c.reader, c.Servers...)
	c.await("the export", hasExported)
	c.await("the updates", hasUpdated)
	if slices.Contains(names, c.first) && !slices.Contains(names, c.second) {
		t.Fatalf("%s the export has %s without %s, which was acknowledged before", violationPrefix, c.first, c.second)
	}
}
