package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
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
		c.R.Refill(dataShard)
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
	c.Q.Restart()
	// B answers the search, which then still waits for the cell.
	c.RunFor(3 * roundTrips)
	c.setOneWay(listNodes(c.B), listNodes(c.Q), world.Buffering)
	c.await("the page of B", func() bool { return c.B.GetCounters().FillBytesSent.Load() > sentSize })
	c.deleteKey()
	c.RunFor(roundTrips)
	c.setOneWay(listNodes(c.B), listNodes(c.Q), world.Connected)
	c.RunFor(time.Second)
	c.expect(c.CountServing(dataShard, c.group) == kv.GroupSize && !c.Q.GetRecord(c.key).HasValue(), "Q serves without the key")
	c.verify()
}

// changeManyKeys stores keyCount new keys of zone, deletes a third as many of stored, and returns the keys that then exist.
func (c *cellCluster) changeManyKeys(random *rand.Rand, zone kv.ZoneID, keyCount int, stored []kv.Key) []kv.Key {
	deletion := kv.Write{Kind: kv.WriteBatch, Shard: dataShard, CatalogVersion: kv.AnyCatalog}
	load := kv.Write{Kind: kv.WriteLoad, Shard: dataShard, CatalogVersion: kv.AnyCatalog}
	for range keyCount {
		key := kv.MakeShardKey(zone, dataShard, 1, random.Uint64())
		load.Items, stored = append(load.Items, kv.Item{Key: key, Value: key[:]}), append(stored, key)
	}
	random.Shuffle(len(stored), func(a, b int) { stored[a], stored[b] = stored[b], stored[a] })
	for _, key := range stored[:keyCount/3] {
		deletion.Items = append(deletion.Items, kv.Item{Key: key, Value: make([]byte, 8)})
	}
	for _, write := range []kv.Write{load, deletion} {
		c.await("a large write", c.start(c.writer, func() bool { return c.writer.Write(context.Background(), write)[0].Err == nil }))
	}
	return stored[keyCount/3:]
}

// The tables of the seeds fit one page. Here the sources grow, delete keys and purge a zone between the pages of a fill.
func TestFillCopiesATableThatChanges(t *testing.T) {
	const liveZone, deadZone kv.ZoneID = 2, 3
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newCellCluster(t), rand.New(rand.NewPCG(seed, 0))
			c.changeManyKeys(random, deadZone, 1500, nil)
			stored := c.changeManyKeys(random, liveZone, 300+random.IntN(1000), nil)
			// One member is filled by its group, and all five by the core.
			restarted := c.CellServers[:1+seed%2*(kv.GroupSize-1)]
			for _, member := range restarted {
				for _, source := range append(listNodes(c.Servers...), listNodes(c.CellServers...)...) {
					c.Network.SetRoundTrip(member.GetNode(), source, roundTrips/3)
				}
				member.Restart()
			}
			roundCount, purgeRound := 0, random.IntN(4)
			for ; c.CountServing(dataShard, c.group) < kv.GroupSize && roundCount < 20; roundCount++ {
				if stored = c.changeManyKeys(random, liveZone, 300, stored); roundCount == purgeRound {
					c.PurgeZones(1, func(zone kv.ZoneID) bool { return zone == deadZone })
				}
			}
			if roundCount <= purgeRound {
				t.Fatalf("the fill has ended after %d rounds of writes, expected more than %d", roundCount, purgeRound)
			}
			c.verify()
		})
	}
}
