package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// messageCluster has a zone to which several signed messages have been applied, some of them as transactions.
type messageCluster struct {
	*cluster
	zones    *workload.Zones
	messages []kv.IdempotencyKey
}

func newMessageCluster(t *testing.T) *messageCluster {
	w := world.New(event.NewScheduler(1), world.Config{
		ServerCount: 5, FrontEndCount: 2, Groups: slices.Repeat([]kv.Group{{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}}, 5),
		Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, SyncDelay: time.Millisecond,
	})
	t.Cleanup(w.Close)
	c := &messageCluster{cluster: &cluster{World: w, t: t, writer: w.FrontEnds[0], reader: w.FrontEnds[1]}, zones: workload.NewZones(w)}
	c.replaceZone()
	for index := range 12 {
		c.messages = append(c.messages, c.zones.MakeIdempotencyKey(c.writer))
		c.requireRCode(c.writer, index, dns.RcodeSuccess)
	}
	c.RunFor(10 * time.Second)
	return c
}

func (c *messageCluster) replaceZone() {
	c.await("the import", c.start(c.writer, func() bool { return c.zones.Prepare(c.writer) }))
}

func (c *messageCluster) deleteZone(skew time.Duration) {
	c.await("the deletion", c.start(c.writer, func() bool { return c.zones.DeleteZone(c.writer, skew) }))
}

func (c *messageCluster) requireRCode(f *world.FrontEnd, index, expected int) {
	c.t.Helper()
	changes := []string{fmt.Sprintf("add host.signed%d 60 A 192.0.2.1", index), fmt.Sprintf("add other%d 60 A 192.0.2.1", index)}
	var actual int
	c.await("the response", c.start(f, func() bool {
		actual = c.zones.SendMessage(f, c.messages[index], changes[:1+index%2]...)
		return true
	}))
	if actual != expected {
		c.t.Fatalf("%s message %d got %s, expected %s", violationPrefix, index, dns.RcodeToString[actual], dns.RcodeToString[expected])
	}
}

// sendCopies sends each message again through a new process, and requires that none is applied.
func (c *messageCluster) sendCopies(expected int) {
	c.t.Helper()
	c.reader.Restart()
	for index := range c.messages {
		c.requireRCode(c.reader, index, expected)
		var response *dns.Msg
		c.await("the lookup", c.start(c.reader, func() bool {
			response = c.zones.Resolve(c.reader, fmt.Sprintf("host.signed%d.test.", index))
			return response != nil
		}))
		if slices.ContainsFunc(response.Answer, func(record dns.RR) bool { return record.(*dns.A).A.String() == "192.0.2.1" }) {
			c.t.Fatalf("%s message %d was applied twice", violationPrefix, index)
		}
	}
}

// Each import has another ID, so a copy goes to another shard than the one with its receipt.
func TestReceiptsOutliveTheirZone(t *testing.T) {
	c := newMessageCluster(t)
	unsent := c.zones.MakeIdempotencyKey(c.writer)
	unsent.Expiry = c.messages[0].Expiry
	c.replaceZone()
	c.sendCopies(dns.RcodeSuccess)
	c.deleteZone(0)
	c.sendCopies(dns.RcodeSuccess)
	c.replaceZone()
	for _, server := range c.Servers {
		server.CutPower()
	}
	c.Heal()
	c.AwaitConvergence()
	c.sendCopies(dns.RcodeSuccess)

	c.messages = append(c.messages, unsent)
	c.requireRCode(c.reader, len(c.messages)-1, dns.RcodeSuccess)
	c.await("the record of a message that was signed before the imports", c.start(c.reader, func() bool {
		response := c.zones.Resolve(c.reader, "host.signed12.test.")
		return response != nil && len(response.Answer) == 1 && response.Answer[0].(*dns.A).A.String() == "192.0.2.1"
	}))
}

// A command whose clock is ahead drops the former ID while the messages are still valid.
func TestCopyForAForgottenZoneIsRefused(t *testing.T) {
	c := newMessageCluster(t)
	c.deleteZone(time.Hour)
	c.replaceZone()
	c.sendCopies(dns.RcodeServerFailure)
	c.messages = append(c.messages, c.zones.MakeIdempotencyKey(c.writer))
	c.requireRCode(c.reader, len(c.messages)-1, dns.RcodeSuccess)
}
