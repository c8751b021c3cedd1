package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// Two updates of one log entry each insert neighbours into the chain, while front ends and servers crash.
func TestColocatedZoneStaysValid(t *testing.T) {
	runSignedZonesWith(t, true, dnssec.NSEC3, dnssec.NSEC3OptOut)
}

// Only the leader has applied the entry that removes a DS record and its NSEC3 record. One lookup writes back the stripe alone.
// The next one asks other members, and combines the absence of the DS record with a proof of its presence.
func TestPartOfAnEntryYieldsNoBogusAnswer(t *testing.T) {
	group := kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}
	w := world.New(event.NewScheduler(1), world.Config{
		ServerCount: 5, FrontEndCount: 2, Groups: []kv.Group{group, group},
		Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, SyncDelay: time.Millisecond,
	})
	t.Cleanup(w.Close)
	c, zones := &cluster{World: w, t: t, writer: w.FrontEnds[0], reader: w.FrontEnds[1]}, workload.NewZones(w)
	zones.IsColocated = true
	c.await("the import", c.start(c.writer, func() bool {
		return zones.ImportText(c.writer, dnssec.NSEC3OptOut, "child 60 NS ns.invalid.\nchild 60 DS 1 13 2 "+strings.Repeat("ab", 32)+"\n"+
			"$GENERATE 1-40 host$ 60 A 192.0.2.1\n")
	}))
	checkProof := func() bool { return zones.CheckProof(c.reader, "child.test.", dns.TypeDS) }
	c.await("a first lookup", c.start(c.reader, checkProof))
	c.AwaitConvergence()
	members := (&twoShards{cluster: c}).listLeaderFirst()
	leader, before := members[0], getStatus(members[0]).Applied
	c.start(c.writer, func() bool { return zones.ApplyChanges(c.writer, "delete child.test. DS") })
	c.await("the entry", func() bool { return getStatus(leader).Applied > before })
	c.isolate(members...)
	c.restrict(c.reader, members[:kv.Quorum]...)
	c.await("a lookup without DO", c.start(c.reader, func() bool { return zones.Resolve(c.reader, "child.test.") != nil }))
	c.restrict(c.reader, members[kv.Quorum-1:]...)
	isProven := c.start(c.reader, checkProof)
	c.RunFor(200 * time.Millisecond)
	c.requireNoViolation()
	if isProven() {
		t.Fatal("the lookup has not met a part of the entry")
	}
	c.connect(members...)
	c.await("the lookup with DO", isProven)
	c.requireNoViolation()
}
