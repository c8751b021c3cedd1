package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// relayThrough lets f reach only relay, so that each of its results is relayed.
func (c *cluster) relayThrough(f *world.FrontEnd, relay *world.Server) {
	f.SetRelayDomain(relay.Slot)
	c.restrict(f, relay)
}

func (c *cluster) requireRelayedRead() {
	c.t.Helper()
	if c.Counts["relayed reads"] == 0 {
		c.t.Fatal("relayed read count = 0, expected at least 1")
	}
}

// B relays a read, whose response is delayed; a write is acknowledged; a second lookup joins the read.
func TestNoJoiningOfRelayedRead(t *testing.T) {
	c := newCluster(t)
	c.relayThrough(c.reader, c.B)
	c.Network.SetLink(c.B.GetNode(), c.reader.Node, world.Buffering)
	c.startRead(c.reader)
	c.RunFor(roundTrips)
	c.write()
	hasEnded := c.startRead(c.reader)
	c.RunFor(roundTrips)
	c.restrict(c.reader, c.B)
	c.await("the end of the second read", hasEnded)
	c.verify()
	c.requireRelayedRead()
}

// D relays a read; C and D reply with the old value; A, B and C apply a write, which is acknowledged; the request
// of a second front end joins the read; E replies with the old value.
func TestRelayStartsANewRead(t *testing.T) {
	c := newCluster(t)
	c.relayThrough(c.reader, c.D)
	c.relayThrough(c.otherReader, c.D)
	c.isolate(c.D, c.E)
	c.connect(c.D, c.E)
	c.setLink(c.D, c.C, world.Connected)
	c.setLink(c.C, c.D, world.Connected)
	c.setLink(c.E, c.D, world.Buffering)
	c.startRead(c.reader)
	c.RunFor(roundTrips)
	c.setLinks([]*world.Server{c.C}, []*world.Server{c.D}, world.Disconnected)
	c.write()
	hasEnded := c.startRead(c.otherReader)
	c.RunFor(roundTrips)
	c.setLink(c.E, c.D, world.Connected)
	c.await("the end of the second read", hasEnded)
	c.verify()
	c.requireRelayedRead()
}

// newCombiningCluster returns a cluster whose readers reach only F, which combines their reads for the group of E.
func newCombiningCluster(t *testing.T) *cluster {
	combiners := kv.Group{Servers: [...]kv.ServerID{6, 2, 3, 4, 5}}
	c := newClusterWithGroups(t, 1, []kv.Group{combiners})
	for _, f := range []*world.FrontEnd{c.reader, c.otherReader} {
		f.CombineReads(c.F.Slot, combiners, false)
	}
	for range 30 {
		c.startRead(c.otherReader)
		c.await("a read that makes the group hot", c.startRead(c.reader))
	}
	c.RunFor(roundTrips)
	c.restrict(c.reader, c.F)
	c.restrict(c.otherReader, c.F)
	return c
}

// readAroundWrite starts a read at c.reader, whose response setLinks delays, and one at second after a write.
// It returns the number of requests that F has got.
func (c *cluster) readAroundWrite(second *world.FrontEnd, setLinks func(world.LinkState)) (requestCount uint64) {
	c.t.Helper()
	setLinks(world.Buffering)
	combinedCount := c.Counts["reads passed on by a combiner"]
	c.startRead(c.reader)
	c.RunFor(roundTrips)
	c.write()
	hasEnded := c.startRead(second)
	c.RunFor(roundTrips)
	setLinks(world.Connected)
	c.await("the end of the second read", hasEnded)
	c.verify()
	return c.Counts["reads passed on by a combiner"] - combinedCount
}

// F passes a read to E, whose response is delayed; a write is acknowledged; the request of a second front end
// joins the read at F.
func TestCombinerStartsANewRead(t *testing.T) {
	c := newCombiningCluster(t)
	requestCount := c.readAroundWrite(c.otherReader, func(state world.LinkState) {
		for _, member := range c.Servers[:kv.GroupSize] {
			c.setLink(member, c.F, state)
		}
	})
	require.EqualValues(t, 2, requestCount)
}

// F completes a read, whose response is delayed; a write is acknowledged; a second lookup of the same front end joins the read.
func TestNoJoiningOfCombinedRead(t *testing.T) {
	c := newCombiningCluster(t)
	requestCount := c.readAroundWrite(c.reader, func(state world.LinkState) { c.Network.SetLink(c.F.GetNode(), c.reader.Node, state) })
	require.NotZero(t, requestCount)
}
