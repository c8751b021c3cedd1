package scenario

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	shortBufferAge           = time.Second
	changedZone    kv.ZoneID = 2
)

func shortenBuffer(tuning *shard.Tuning) { tuning.Cells.BufferAge = shortBufferAge }

// runWhileServing requires that all members serve at each instant of duration.
func (c *cellCluster) runWhileServing(duration time.Duration) {
	c.t.Helper()
	hasStopped := c.RunUntil(duration, func() bool { return c.CountServing(dataShard, c.group) < kv.GroupSize })
	c.expect(!hasStopped, "no member stops serving")
}

// passBuffer lets the entries so far leave the buffers of the core.
func (c *cellCluster) passBuffer() {
	c.t.Helper()
	c.RunFor(3 * shortBufferAge)
	c.write()
	c.RunFor(shortBufferAge)
}

func (c *cellCluster) countFillBytesOfCore() (byteCount uint64) {
	for _, server := range c.Servers {
		byteCount += server.GetCounters().FillBytesSent.Load()
	}
	return byteCount
}

// P and Q miss new and deleted keys that then leave the leader's buffer.
func TestReturningMembersFillOnlyWhatTheyHaveMissed(t *testing.T) {
	const keyCount, missedCount = 1500, 90
	c, random := newCellCluster(t, shortenBuffer), rand.New(rand.NewPCG(1, 0))
	stored := c.changeManyKeys(random, changedZone, keyCount, nil)
	c.AwaitConvergence()
	c.setFeed(world.Disconnected, c.P, c.Q)
	c.changeManyKeys(random, changedZone, missedCount, stored)
	c.passBuffer()
	filledCount, coreBytes := c.P.GetCounters().FilledValues.Load(), c.countFillBytesOfCore()
	c.setFeed(world.Connected, c.P, c.Q)
	c.runWhileServing(settlingTime)
	filledCount = c.P.GetCounters().FilledValues.Load() - filledCount
	c.expect(filledCount >= missedCount && filledCount < 2*missedCount, "P fills about as many keys as it has missed")
	c.expect(c.countFillBytesOfCore()-coreBytes < missedCount*kv.KeySize, "the core sends no values")
	c.verify()
}

// No member of the cell has the last value when B, whose buffer a catch-up has emptied, becomes the leader.
func TestLeaderWithAnEmptyBufferStopsNoMember(t *testing.T) {
	c := newCellCluster(t, shortenLog, func(tuning *shard.Tuning) { tuning.Cells.RetryDelay = 10 * time.Millisecond })
	c.isolate(c.B)
	before := getStatus(c.A).Applied
	c.startSwap(c.writer, 0)
	c.await("A to apply the deletion", func() bool { return getStatus(c.A).Applied > before })
	c.setFeed(world.Disconnected, c.CellServers...)
	c.RunFor(3 * time.Second)
	c.connect(c.Servers...)
	c.await("the catch-up of B", func() bool { return c.B.GetCounters().CatchUps.Load() > 0 })
	c.A.Crash()
	c.setLinks([]*world.Server{c.C, c.D, c.E}, []*world.Server{c.C, c.D, c.E}, world.Disconnected)
	c.await("the leadership of B", func() bool { return getStatus(c.B).Leading })
	c.connect(c.Servers...)
	c.setFeed(world.Connected, c.CellServers...)
	c.runWhileServing(settlingTime)
	c.expect(c.P.GetCounters().PartialFills.Load() > 0 && !c.P.GetRecord(c.key).HasValue(), "P has filled the deletion")
	c.verify()
}

// R acknowledges a write whose value then leaves the buffer, and the sources of its fill cannot answer.
func TestPartialFillEndsNoInvalidation(t *testing.T) {
	c := newCellCluster(t, shortenBuffer)
	c.writePastR(func() {})
	// The leader keeps what a quorum lacks, so P gets the value.
	c.setFeed(world.Connected, c.P)
	c.RunFor(3 * shortBufferAge)
	c.setOneWay(listNodes(c.R), append(listNodes(c.CellServers...), listNodes(c.B, c.C, c.D, c.E)...), world.Disconnected)
	c.setFeed(world.Connected, c.R)
	c.await("the fill of R", func() bool { return c.R.GetCounters().PartialFills.Load() > 0 })
	c.setFeed(world.Disconnected, c.R)
	c.RunFor(roundTrips)
	reply, isServed := c.R.Read(dataShard, c.key, c.group.Epoch)
	c.expect(isServed && reply.IsPending, "R serves the key as pending")
	c.verify()
}

// P misses more deletions than any server remembers.
func TestPartialFillNeedsEveryDeletion(t *testing.T) {
	const roundCount, keyCount = 5, 3000
	c, random := newCellCluster(t, shortenBuffer), rand.New(rand.NewPCG(1, 0))
	stored := c.changeManyKeys(random, changedZone, keyCount, nil)
	c.AwaitConvergence()
	c.setFeed(world.Disconnected, c.P)
	for range roundCount {
		stored = c.changeManyKeys(random, changedZone, keyCount, stored)
	}
	c.passBuffer()
	filledCount := c.P.GetCounters().FilledValues.Load()
	c.setFeed(world.Connected, c.P)
	c.RunFor(settlingTime)
	c.expect(c.P.GetCounters().Fills.Load() == c.P.GetCounters().PartialFills.Load()+2, "P has cleared its table once since its start")
	c.expect(c.P.GetCounters().FilledValues.Load() > filledCount, "P fills its table again")
	c.verify()
}

// The core has restarted and so forgotten the deletions, and the other members of P answer only after 3 s.
func TestPartialFillWaitsForASlowSourceOfTheDeletions(t *testing.T) {
	c := newCellCluster(t, shortenLog, shortenBuffer)
	c.setFeed(world.Disconnected, c.P)
	c.deleteKey()
	c.passBuffer()
	for _, server := range c.Servers {
		server.Crash()
		server.Start()
	}
	c.RunFor(settlingTime)
	c.setOneWay(listNodes(c.Q, c.R, c.S, c.T), listNodes(c.P), world.Disconnected)
	c.setFeed(world.Connected, c.P)
	c.await("the fill of P", func() bool { return c.P.GetCounters().PartialFills.Load() > 0 })
	c.runWhileServing(3 * time.Second)
	c.setOneWay(listNodes(c.Q, c.R, c.S, c.T), listNodes(c.P), world.Connected)
	c.runWhileServing(2 * settlingTime)
	c.verify()
}

// The link to P holds its messages, as the socket of a paused process does.
func TestPausedMemberIsNotStreamedWhatItFills(t *testing.T) {
	const writeCount = 20
	c := newCellCluster(t, shortenBuffer)
	c.setFeed(world.Buffering, c.P)
	c.write()
	c.RunFor(shortBufferAge)
	valueCount := c.P.GetCounters().Values.Load()
	for range writeCount {
		c.write()
		c.RunFor(shortBufferAge / 4)
	}
	c.setFeed(world.Connected, c.P)
	c.RunFor(settlingTime)
	counters := c.P.GetCounters()
	c.expect(counters.PartialFills.Load() == 1 && counters.Values.Load() == valueCount+1, "P fills once, and is streamed only the first write")
	c.verify()
}

// requireTablesOutlastARevocation revokes the only cell, deletes a key, calls duringOutage, and lets the cell return.
func (c *cellCluster) requireTablesOutlastARevocation(duringOutage func()) {
	c.t.Helper()
	counters := c.P.GetCounters()
	fullFillCount := counters.Fills.Load() - counters.PartialFills.Load()
	c.setBothWays(listNodes(c.Servers...), listNodes(c.CellServers...), world.Disconnected)
	successor := c.AddGeneration(dataShard, c.group.Servers)
	c.EndGeneration(dataShard, c.group, nil)
	c.group = successor
	c.RunFor(settlingTime)
	c.changeManyKeys(rand.New(rand.NewPCG(1, 0)), changedZone, 10, nil)
	c.deleteKey()
	c.RunFor(3 * shortBufferAge)
	duringOutage()
	c.setBothWays(listNodes(c.Servers...), listNodes(c.CellServers...), world.Connected)
	c.RunFor(10 * settlingTime)
	c.expect(counters.PartialFills.Load() > 0 && !c.P.GetRecord(c.key).HasValue(), "P has filled the deletion")
	c.expect(counters.Fills.Load()-counters.PartialFills.Load() == fullFillCount, "P has kept its table")
	c.verify()
}

// The tables hold the snapshot that the cell needs if its return is interrupted.
func TestOnlyCellKeepsItsTablesAfterARevocation(t *testing.T) {
	newCellCluster(t, shortenBuffer).requireTablesOutlastARevocation(func() {})
}
