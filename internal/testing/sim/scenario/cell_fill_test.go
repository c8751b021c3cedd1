package scenario

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// R acknowledges a write, restarts and is filled before that write commits.
func TestRestartedMemberWaitsForItsFence(t *testing.T) {
	c := newCellCluster(t)
	c.writePastR(func() {
		c.R.Restart()
		c.RunFor(10 * roundTrips)
	})
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// R acknowledges a write, and is filled again without a restart, so it needs no new fence.
func TestFillKeepsInvalidations(t *testing.T) {
	c := newCellCluster(t)
	c.writePastR(func() {
		c.R.Repair(dataShard)
		c.RunFor(10 * roundTrips)
	})
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// R acknowledges a write of the next leader and restarts. It then reaches only A, which is idle and so believes that it leads.
func TestEndOfADeposedLeadersLogIsNoFence(t *testing.T) {
	c := newCellCluster(t)
	c.isolate(c.A)
	c.restrict(c.writer, c.B, c.C, c.D, c.E)
	c.setFeed(world.Disconnected, c.P, c.Q)
	c.write()
	c.expect(getStatus(c.A).Leading, "A has not noticed the election")
	c.setBothWays(listNodes(c.R), append(listNodes(c.B, c.C, c.D, c.E), listNodes(c.S, c.T)...), world.Disconnected)
	c.R.Restart()
	c.RunFor(settlingTime)
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// R has its fence, but its sources overwrite the key before they send their pages, and R misses that write.
func TestFillWaitsForTheStreamToPassItsSources(t *testing.T) {
	c := newCellCluster(t)
	c.setOneWay(listNodes(c.R), listNodes(c.CellServers...), world.Buffering)
	c.R.Restart()
	c.RunFor(3 * roundTrips)
	c.setFeed(world.Disconnected, c.R)
	c.write()
	c.RunFor(roundTrips)
	c.setOneWay(listNodes(c.R), listNodes(c.CellServers...), world.Connected)
	c.RunFor(roundTrips)
	c.expect(c.CountServing(dataShard, c.group) == kv.GroupSize-1, "R does not serve while it lacks the key")
	c.verify()
}

// The page that B sends to Q arrives after the deletion of one of its keys.
func TestFillRestoresNoDeletedValue(t *testing.T) {
	c := newCellCluster(t)
	sentSize := c.B.GetCounters().FillBytesSent.Load()
	c.setOneWay(listNodes(c.Q), listNodes(c.CellServers...), world.Disconnected)
	c.setOneWay(listNodes(c.B), listNodes(c.Q), world.Buffering)
	c.Q.Restart()
	c.await("the page of B", func() bool { return c.B.GetCounters().FillBytesSent.Load() > sentSize })
	c.deleteKey()
	c.RunFor(roundTrips)
	c.setOneWay(listNodes(c.B), listNodes(c.Q), world.Connected)
	c.RunFor(time.Second)
	c.expect(c.CountServing(dataShard, c.group) == kv.GroupSize && !c.Q.GetRecord(c.key).HasValue(), "Q serves without the key")
	c.verify()
}
