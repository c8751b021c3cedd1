package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// Only S and T hold the invalidation. If the write committed, P, Q and R would answer with the old value.
func TestCommitWaitsForThreeMembersOfEachCell(t *testing.T) {
	c := newCellCluster(t)
	c.setFeed(world.Disconnected, c.P, c.Q, c.R)
	c.attemptWrite()
	c.expect(c.readInCell(c.P, c.Q, c.R), "the cell answers while the write waits")
	c.verify()
}

// A replicates an entry whose invalidation no member gets, and crashes.
func TestNewLeaderInvalidatesItsUncommittedEntries(t *testing.T) {
	c := newCellCluster(t)
	c.setFeed(world.Disconnected, c.CellServers...)
	c.startWrite()
	c.RunFor(10 * roundTrips)
	c.A.Crash()
	c.RunFor(settlingTime)
	c.readFrom(c.otherReader, c.Servers...)
	c.verify()
}

// proposeOnlyAtA gives the cell the invalidations of entries that never commit.
func (c *cellCluster) proposeOnlyAtA(entryCount int) {
	c.isolate(c.A)
	c.restrict(c.writer, c.A)
	for range entryCount {
		c.startWrite()
		c.RunFor(roundTrips)
	}
	c.writer.Restart()
	c.A.Crash()
}

// P, Q and R hold two invalidations of A, and go on reporting them. The next leader has another key at the second index.
func TestReportOfAnEarlierTermCountsForNoEntry(t *testing.T) {
	c := newCellCluster(t)
	c.proposeOnlyAtA(2)
	c.setFeed(world.Disconnected, c.P, c.Q, c.R)
	c.restrict(c.writer, c.Servers...)
	c.withOtherKey(c.attemptWrite)
	c.verify()
}

// R misses the invalidation of one write, and reports that of the next.
func TestReportAfterAGapCountsForNoEntry(t *testing.T) {
	c := newCellCluster(t)
	c.write()
	c.RunFor(roundTrips)
	c.setFeed(world.Disconnected, c.P, c.Q, c.R)
	c.startWrite()
	c.RunFor(roundTrips / 3)
	c.setFeed(world.Connected, c.R)
	c.setOneWay(listNodes(c.R), listNodes(c.A), world.Buffering)
	c.withOtherKey(func() {
		c.startWrite()
		c.RunFor(roundTrips / 3)
	})
	c.setFeed(world.Disconnected, c.R)
	c.setOneWay(listNodes(c.R), listNodes(c.A), world.Connected)
	c.RunFor(time.Second)
	c.verify()
}

// A publication writes no key, but must not be acknowledged while P, Q and R reply with the old catalog version.
func TestPublicationRaisesTheCatalogFloorOfCells(t *testing.T) {
	c := newCellCluster(t)
	c.setFeed(world.Disconnected, c.P, c.Q, c.R)
	isAcknowledged := c.start(c.writer, func() bool {
		return c.writer.Write(context.Background(), kv.Write{Kind: kv.WritePublish, Shard: dataShard, CatalogVersion: 7})[0].Err == nil
	})
	c.RunFor(10 * roundTrips)
	c.setFeed(world.Connected, c.R)
	c.await("the acknowledgement of the publication", isAcknowledged)
	c.verify()
}

// Only A applies v2. If the cell returned it, B, C and D would return v1 afterwards.
func TestCellsGetOnlyStableValues(t *testing.T) {
	c := newCellCluster(t)
	c.applyOnlyAtLeader(c.registers.NewValueID())
	c.RunFor(roundTrips)
	c.readInCell(c.CellServers...)
	c.readFrom(c.otherReader, c.B, c.C, c.D)
	c.verify()
}

// The next leader's log ends below the index of A's last invalidation, and no write follows.
func TestInvalidationOfADeposedLeaderExpires(t *testing.T) {
	c := newCellCluster(t)
	c.proposeOnlyAtA(4)
	c.RunFor(settlingTime)
	c.expect(c.readInCell(c.CellServers...), "the cell answers again")
	c.verify()
}

// R holds the invalidations of v2 and v3, and then gets only the value of v2, which P and Q have too.
func TestMemberKeepsTheHighestInvalidation(t *testing.T) {
	c := newCellCluster(t, func(tuning *shard.Tuning) { tuning.Cells.WindowBytes = 1 })
	c.setFeed(world.Disconnected, c.P, c.Q, c.T)
	c.startWrite()
	c.RunFor(roundTrips)
	isAcknowledged := c.startWrite()
	c.RunFor(roundTrips)
	// Without a report, the leader sends each no more than one value.
	c.setOneWay(listNodes(c.P, c.Q, c.R), listNodes(c.A), world.Disconnected)
	c.setFeed(world.Connected, c.T)
	c.await("the acknowledgement of v3", isAcknowledged)
	c.setFeed(world.Connected, c.P, c.Q)
	c.RunFor(time.Second)
	c.readInCell(c.P, c.Q, c.R)
	c.verify()
}

// A write arrives every 2 ms, and a sync takes 1 ms.
func TestCoreWithCellsPacesItsSyncs(t *testing.T) {
	const writeCount = 200
	c := newCellCluster(t)
	before := c.A.GetCounters().Syncs.Load()
	var acknowledgements []func() bool
	for index := range uint64(writeCount) {
		item := kv.Item{Key: kv.MakeShardKey(c.key.Zone()+1, dataShard, 1, index), Value: []byte{1}}
		load := kv.Write{Kind: kv.WriteLoad, Shard: dataShard, Items: []kv.Item{item}}
		acknowledgements = append(acknowledgements, c.start(c.writer, func() bool { return c.writer.Write(t.Context(), load)[0].Err == nil }))
		c.RunFor(2 * time.Millisecond)
	}
	c.expect(c.A.GetCounters().Syncs.Load()-before <= writeCount/3, "three writes share a sync")
	c.expect(c.RunUntil(2*roundTrips, acknowledgements[writeCount-1]), "the last write is not left waiting")
}
