package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// A lookup reads a name before an update and its hinted target after it, and combines the two.
func TestOnlyStableValuesSkipValidation(t *testing.T) { runAnswers(t, "") }

// A cached record that covers the wildcard also covers a name that has been created since.
func TestCachedProofDeniesNoName(t *testing.T) {
	c := newZoneCluster(t)
	answers := workload.NewAnswers(c.World, dnssec.NSEC3)
	c.await("the updates", c.start(c.writer, func() bool { return answers.Prepare(c.writer) && answers.CreateNames(c.writer, 150) }))
	c.requireNoViolation()
}

func TestSignedAnswersEqualTheZone(t *testing.T) { runAnswers(t, dnssec.NSEC3) }

func newZoneCluster(t *testing.T) *cluster {
	w := world.New(event.NewScheduler(1), world.Config{
		ServerCount: 5, FrontEndCount: 2, Groups: []kv.Group{firstGroup, firstGroup, firstGroup, firstGroup},
		Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, MakeHint: update.MakeHint, SyncDelay: time.Millisecond,
	})
	t.Cleanup(w.Close)
	return &cluster{World: w, t: t, reader: w.FrontEnds[0], writer: w.FrontEnds[1]}
}

// runAnswers compares responses with the zone while some reads take longer than a whole update.
func runAnswers(t *testing.T, denial dnssec.Denial) {
	c := newZoneCluster(t)
	answers := workload.NewAnswers(c.World, denial)
	c.await("the import", c.start(c.writer, func() bool { return answers.Prepare(c.writer) }))
	for range 4 {
		c.reader.GetProcess().Go(func() {
			for {
				answers.RunOperation(c.reader, false)
			}
		})
	}
	c.reader.GetProcess().Go(func() {
		for ; ; c.GetTask().Sleep(100 * time.Microsecond) {
			for _, server := range c.Servers {
				c.Network.SetRoundTrip(c.reader.Node, server.GetNode(), c.DrawDuration(30*time.Millisecond))
			}
		}
	})
	c.await("the updates", c.start(c.writer, func() bool {
		for range 300 {
			answers.RunOperation(c.writer, true)
		}
		return answers.Probe(c.writer)
	}))
	c.requireNoViolation()
}
