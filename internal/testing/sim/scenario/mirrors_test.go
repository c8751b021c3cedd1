package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func TestMirrorsAreCurrent(t *testing.T) { runWithoutApex(t, dnssec.NSEC3, dnssec.NSEC) }

func TestMirrorsOfAnUnsignedZoneAreCurrent(t *testing.T) { runWithoutApex(t, "") }

// In runWithoutApex the reader reaches only two members of the apex's group, which goes on applying the updates of the writer.
// Every answer below the flagged apex must therefore come from a mirror, and be current.
func runWithoutApex(t *testing.T, denials ...dnssec.Denial) {
	const nameCount = 12
	groups := []kv.Group{firstGroup, firstGroup, {Servers: [...]kv.ServerID{6, 7, 8, 9, 10}}, {Servers: [...]kv.ServerID{11, 12, 13, 14, 15}}}
	for _, denial := range denials {
		w := world.New(event.NewScheduler(1), world.Config{
			ServerCount: 15, FrontEndCount: 2, Groups: groups, Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, SyncDelay: time.Millisecond,
		})
		t.Cleanup(w.Close)
		c, answers := &cluster{World: w, t: t, reader: w.FrontEnds[0], writer: w.FrontEnds[1]}, workload.NewAnswers(w, denial)
		c.await("the import", c.start(c.writer, func() bool {
			return answers.Prepare(c.writer) && answers.CreateNames(c.writer, nameCount) && answers.SetWildcard(c.writer) && answers.RepairMirrors(c.writer)
		}))
		c.await("the reader's catalog", c.start(c.reader, func() bool { return answers.RepairMirrors(c.reader) || answers.Probe(c.reader) }))
		apexShard := answers.GetShard("")
		reachable := slices.DeleteFunc(slices.Clone(c.Servers), func(server *world.Server) bool {
			return slices.Contains(groups[apexShard].Servers[:kv.Quorum], server.ID)
		})
		c.restrict(c.reader, reachable...)
		requireAnswers := func() {
			c.await("the lookups", c.start(c.reader, func() bool {
				answeredCount, failedCount := answers.CountAnswers(c.reader, "new%d", nameCount, apexShard)
				wildcardCount, _ := answers.CountAnswers(c.reader, "absent%d", nameCount, apexShard)
				assert.Positive(t, min(answeredCount, wildcardCount), denial)
				assert.Zero(t, failedCount, denial)
				return true
			}))
		}
		for range 5 {
			c.await("the update", c.start(c.writer, func() bool { return answers.SetWildcard(c.writer) }))
			c.RunFor(roundTrips) // The locks are released, whose status the reader cannot read.
			requireAnswers()
		}
		// An update that begins during the outage must not lock the mirrors under a status record in the apex's group.
		for _, member := range c.Servers {
			if !slices.Contains(reachable, member) {
				member.Crash()
			}
		}
		c.start(c.writer, func() bool { return answers.SetWildcard(c.writer) })
		c.RunFor(roundTrips)
		requireAnswers()
		c.requireNoViolation()
	}
}
