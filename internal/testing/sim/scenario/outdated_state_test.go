package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// A front end is paused during its first read, so its hedge delay exceeds the timeout of a lookup. Then its relay B
// fails. No read asks another member, and no response corrects the delay. Seeds 69051, 80998 and 93703 found it.
func TestHedgeDelayRecoversWithoutResponses(t *testing.T) {
	c := newCluster(t)
	c.reader.SetRelayDomain(c.B.Slot)
	c.Network.SetLink(c.B.GetNode(), c.reader.Node, world.Buffering)
	hasEnded := c.startRead(c.reader)
	c.await("the relay to respond", func() bool { return c.Counts["relayed reads"] > 0 })
	c.reader.GetProcess().Pause()
	c.Network.SetLink(c.B.GetNode(), c.reader.Node, world.Connected)
	c.RunFor(2 * quorumread.DefaultTimeout)
	c.reader.GetProcess().Resume()
	c.await("the end of the first read", hasEnded)

	c.B.Crash()
	c.C.Crash()
	c.RunFor(quorumread.DefaultTimeout)
	hasValue := c.start(c.reader, func() bool { return c.registers.Read(c.reader, c.key) != nil })
	require.True(t, c.RunUntil(quorumread.DefaultTimeout, hasValue), "the read has no result with 2 members down")
	c.verify()
}

// F replaces the isolated E, and the striped index passes the applied index of E. B adopts that index, but misses the
// commit that removes E. B is elected and sends E a notice. E must not conclude that its disk is stale, because that
// would retire its Raft IDs in all other shards. Seed 75820 found it.
func TestNewLeaderWithholdsInheritedStripedIndex(t *testing.T) {
	c := newCluster(t)
	c.isolate(c.E)
	c.write()
	c.RunFor(time.Second)
	c.startMove(c.F)
	c.await("A to apply the swap", func() bool { return getStatus(c.A).Membership.Outgoing.ID != 0 })
	c.setLink(c.B, c.A, world.Disconnected)
	c.await("A to leave the joint configuration", func() bool { return getStatus(c.A).Membership.Outgoing.ID == 0 })
	c.isolate(c.B)
	c.RunFor(roundTrips)
	c.setLink(c.A, c.B, world.Connected)
	c.await("B to adopt the striped index", func() bool { return getStatus(c.B).Striped > getStatus(c.E).Applied })
	require.NotZero(t, getStatus(c.B).Membership.Outgoing.ID, "B has applied the removal of E")

	c.isolate(c.Servers...)
	for _, voter := range []*world.Server{c.C, c.D} {
		c.connect(c.B, voter)
	}
	c.setLink(c.B, c.E, world.Connected)
	c.await("the election of B", func() bool { return getStatus(c.B).Leading })
	// Without these acknowledgements, B cannot commit the first entry of its term.
	c.setLink(c.C, c.B, world.Buffering)
	c.RunFor(5 * roundTrips)
	staleDiskCount := -1
	c.E.Call(func(host *shard.Host) { staleDiskCount = int(host.Counters.StaleDisks.Load()) })
	c.RunFor(roundTrips)
	require.Zero(t, staleDiskCount, "E has retired an intact disk")
	c.verify()
}
