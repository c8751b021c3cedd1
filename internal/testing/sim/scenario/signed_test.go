package scenario

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// Two signed updates insert neighbours into the chain, and the later write of their predecessor loses the first.
func TestSignedUpdatesAreConditional(t *testing.T) { runSignedZones(t) }

// A lookup reads a name before an update and its page after it, and combines an answer with a proof of the opposite.
func TestContradictingProofIsReadAgain(t *testing.T) { runSignedZones(t) }

// A leader applies a change to a delegation without a signer, although it has changed the chain.
func TestLeaderRejectsSignedChanges(t *testing.T) { runSignedZones(t) }

// runSignedZones checks lookups with DO while two front ends update a signed zone, and while one of them and the servers crash.
func runSignedZones(t *testing.T) {
	runSignedZonesWith(t, false, dnssec.NSEC3, dnssec.NSEC, dnssec.NSEC3OptOut)
}

func runSignedZonesWith(t *testing.T, isColocated bool, denials ...dnssec.Denial) {
	for seed, denial := range denials {
		group := kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}
		w := world.New(event.NewScheduler(uint64(seed)), world.Config{
			ServerCount: 5, FrontEndCount: 3, Groups: []kv.Group{group, group, group},
			Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, SyncDelay: time.Millisecond,
		})
		t.Cleanup(w.Close)
		c, zones, random := &cluster{World: w, t: t}, workload.NewZones(w), rand.New(rand.NewPCG(uint64(seed), 0))
		zones.IsColocated = isColocated
		reader, writers := w.FrontEnds[0], w.FrontEnds[1:]
		c.await("the import", c.start(reader, func() bool { return zones.ImportSigned(reader, denial) }))
		updateCount, lookupCount := 0, 0
		repeat := func(f *world.FrontEnd, count *int, operation func() bool) {
			f.GetProcess().Go(func() {
				for ; ; c.GetTask().Sleep(time.Millisecond) {
					if operation() {
						*count++
					}
				}
			})
		}
		startWriter := func(f *world.FrontEnd) {
			repeat(f, &updateCount, func() bool { return zones.ApplyChanges(f, zonetest.DrawChanges(random, "test.", 60)...) })
		}
		startWriter(writers[0])
		startWriter(writers[1])
		repeat(reader, &lookupCount, func() bool {
			return zones.CheckProof(reader, zonetest.DrawName(random, "test."), []uint16{dns.TypeA, dns.TypeDS}[random.IntN(2)])
		})
		for _, server := range c.Servers[:3] {
			expectedUpdates, expectedLookups := updateCount+40, lookupCount+40
			c.await("updates and lookups", func() bool { return updateCount >= expectedUpdates && lookupCount >= expectedLookups })
			server.Crash()
			writers[0].Restart()
			startWriter(writers[0])
			c.RunFor(roundTrips)
			server.Start()
		}
		c.requireNoViolation()
	}
}
