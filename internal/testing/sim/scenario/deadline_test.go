package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The requests of a write wait on the way to the leader and to its relays until their sender has given up.
func TestLateWriteOverwritesNothing(t *testing.T) {
	c := newCluster(t)
	for _, server := range c.Servers {
		c.Network.SetLink(c.writer.Node, server.GetNode(), world.Buffering)
	}
	c.await("the timeout", c.start(c.writer, func() bool { return !c.registers.SwapOnce(c.writer, c.key, c.registers.NewValueID(), time.Minute) }))
	c.await("the later write", c.startSwap(c.reader, c.registers.NewValueID()))
	c.RunFor(roundTrips)
	expected := c.A.GetRecord(c.key).Version
	c.Heal()
	c.RunFor(time.Second)
	if actual := c.A.GetRecord(c.key).Version; actual != expected {
		t.Fatalf("%s the key has version %d, expected %d of the later write", violationPrefix, actual, expected)
	}
	c.verify()
}

func TestWriteSucceedsThroughAClockThatIsBehind(t *testing.T) {
	c := newCluster(t)
	c.RunFor(2 * time.Minute)
	c.writer.ClockOffset = -time.Minute
	if !c.RunUntil(roundTrips, c.startWrite()) {
		t.Fatalf("%s the write is not acknowledged", violationPrefix)
	}
	c.verify()
}

// The writer reaches A, whose clock is ahead, only through a relay. The request with the deadline for that clock
// waits on its way to the relay until its sender has given up and another server leads.
func TestRelayedWriteDoesNotOutlastItsDeadlineAtANewLeader(t *testing.T) {
	c := newCluster(t)
	c.A.ClockOffset = time.Minute
	followers := []*world.Server{c.B, c.C, c.D, c.E}
	c.restrict(c.writer, followers...)
	c.RunFor(time.Second)
	c.write()
	c.RunFor(roundTrips)

	droppedWrites := &c.A.GetCounters().DroppedWrites
	droppedCount := droppedWrites.Load()
	hasFailed := c.start(c.writer, func() bool { return !c.registers.SwapOnce(c.writer, c.key, c.registers.NewValueID(), time.Minute) })
	c.await("A to refuse the write as late", func() bool { return droppedWrites.Load() > droppedCount })
	for _, server := range followers {
		c.Network.SetLink(c.writer.Node, server.GetNode(), world.Buffering)
	}
	c.await("the timeout", hasFailed)
	c.A.Crash()
	c.await("the later write", c.startSwap(c.reader, c.registers.NewValueID()))
	c.RunFor(roundTrips)
	expected := c.B.GetRecord(c.key).Version
	c.restrict(c.writer, followers...)
	c.RunFor(time.Second)
	if actual := c.B.GetRecord(c.key).Version; actual != expected {
		t.Fatalf("%s the key has version %d, expected %d of the later write", violationPrefix, actual, expected)
	}
	c.verify()
}
