package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

var cellPathMutations = []mutation{
	{"TestLeaderWithoutCellsPassesItsShardsOn", []patch{{"kv/shard/cell_paths.go", "if ownCount == 0 {", "if REMOVED || ownCount == 0 {"}}},
	{"TestPreferredLeaderReturnsOnlyWithItsPath", []patch{suppress("kv/shard/leadership_transfer.go", "l.hasWorseCellPaths(voter.Server)")}},
	{"TestRevokerWithoutADistantCellDoesNotRevokeIt", []patch{
		suppress("kv/shard/cell_paths.go", "h.cellPaths.TryDeferComplaint(h.watchedCells.byGeneration[generation], now, timeout)"),
	}},
	{"TestIdleRevokerWithoutACellKeepsItsWitnesses", []patch{suppress("testing/sim/world/lease.go", "s.lease.node.HasSilentGroup()")}},
	{"TestInterruptedCellMovesNoShard", []patch{
		weaken("kv/leadership/cell_paths.go", "watched.partnersConfirmedAt >= watched.overtakenAt+p.getPeriod(overtakenPercent)"),
	}},
}

const (
	// maxPathPause bounds the duration of a write across the start of a fault of one path.
	maxPathPause  = 3 * time.Second
	slowRoundTrip = 1400 * time.Millisecond
)

// leasedCluster has a metadata group that E leads, a data shard for each server of that group, and cells with the production leases.
type leasedCluster struct {
	*cellCluster
	// pendingSince holds the start of each shard's current write, and longestWrite the duration of the slowest finished one.
	pendingSince    []time.Duration
	longestWrite    time.Duration
	revocationCount int
}

func newLeasedCluster(t *testing.T, cellCount int, roundTrip time.Duration) *leasedCluster {
	t.Helper()
	config := makeConfig(1, slices.Repeat([]kv.Group{firstGroup}, kv.GroupSize-1))
	config.Groups[kv.CatalogShard] = firstGroup
	config.Cells = slices.Repeat([]world.CellConfig{{ServerCount: kv.GroupSize, RoundTrip: roundTrip}}, cellCount)
	config.MemberTuning, config.LeaseTuning = cellmember.GetDefaultTuning(), celllease.GetDefaultTuning()
	c := &leasedCluster{cellCluster: &cellCluster{cluster: startCluster(t, config)}}
	c.RunFor(2 * settlingTime)
	c.OnLeaseChange = func(_ *world.Server, change *celllease.Change) { c.revocationCount += len(change.Revoke) }
	c.expect(isRevoker(c.E), "E leads the metadata group")
	return c
}

func isRevoker(server *world.Server) bool {
	status, _ := server.GetStatus(kv.CatalogShard)
	return status.Leading
}

// loadValue is a write for which the leader needs no old value. It must run in a task of c.writer.
func (c *leasedCluster) loadValue(id kv.ShardID) (isAcknowledged bool) {
	items := []kv.Item{{Key: kv.MakeShardKey(c.key.Zone()+1, id, c.GetShardCount(), 0), Value: []byte{1}}}
	return c.writer.Write(c.t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: id, Items: items})[0].Err == nil
}

// startTimedWrites writes to each data shard five times a second.
func (c *leasedCluster) startTimedWrites() {
	c.pendingSince = make([]time.Duration, c.GetShardCount())
	for index := range c.pendingSince {
		c.pendingSince[index] = c.Now()
		c.writer.GetProcess().Go(func() {
			for ; ; c.GetTask().Sleep(200 * time.Millisecond) {
				if c.loadValue(kv.ShardID(index + 1)) {
					c.longestWrite, c.pendingSince[index] = max(c.longestWrite, c.Now()-c.pendingSince[index]), c.Now()
				}
			}
		})
	}
	c.RunFor(time.Second)
}

// requireProgress runs for duration, in which every shard must acknowledge a write within each maxPause.
func (c *leasedCluster) requireProgress(duration, maxPause time.Duration) {
	c.t.Helper()
	c.longestWrite = 0
	c.RunFor(duration)
	pause := max(c.longestWrite, c.Now()-slices.Min(c.pendingSince))
	c.expect(pause <= maxPause, fmt.Sprintf("writes pause for at most %v, and not for %v", maxPause, pause))
}

func (c *leasedCluster) areAllCellsServing() bool {
	return !slices.ContainsFunc(c.ListDataShards(), func(id kv.ShardID) bool {
		return slices.ContainsFunc(c.ListCellGroups(id), func(group kv.Group) bool { return c.CountServing(id, group) < kv.Quorum })
	})
}

func (c *leasedCluster) requireUndisturbedCells() {
	c.t.Helper()
	c.expect(c.revocationCount == 0, "no cell is revoked")
	c.expect(c.areAllCellsServing(), "every cell serves every shard")
}

func (c *leasedCluster) setRoundTrips(nodes, peers []world.Node, roundTrip time.Duration) {
	for _, node := range nodes {
		for _, peer := range peers {
			c.Network.SetRoundTrip(node, peer, roundTrip)
		}
	}
}

func (c *leasedCluster) cutPath(server *world.Server, members []*world.CellServer) {
	c.setBothWays(listNodes(server), listNodes(members...), world.Disconnected)
}

func TestWritesAndCellsOutlastEachFaultOfOnePath(t *testing.T) {
	faults := map[string]func(c *leasedCluster, core, cell []world.Node){
		"cut":      func(c *leasedCluster, core, cell []world.Node) { c.setBothWays(core, cell, world.Disconnected) },
		"outbound": func(c *leasedCluster, core, cell []world.Node) { c.setOneWay(core, cell, world.Disconnected) },
		"inbound":  func(c *leasedCluster, core, cell []world.Node) { c.setOneWay(cell, core, world.Disconnected) },
		"slow":     func(c *leasedCluster, core, cell []world.Node) { c.setRoundTrips(core, cell, slowRoundTrip) },
	}
	for name, startFault := range faults {
		for _, counts := range []struct{ cells, affected int }{{1, 1}, {2, 1}, {2, 2}, {3, 2}} {
			for serverIndex, role := range []string{"revoker", "leader"} {
				t.Run(fmt.Sprintf("%s,%s,%d_of_%d_cells", name, role, counts.affected, counts.cells), func(t *testing.T) {
					t.Parallel()
					c := newLeasedCluster(t, counts.cells, 20*time.Millisecond)
					c.startTimedWrites()
					startFault(c, listNodes(c.Servers[serverIndex]), listNodes(c.CellServers[:counts.affected*kv.GroupSize]...))
					c.requireProgress(settlingTime, maxPathPause)
					c.requireUndisturbedCells()
					c.expect(!isRevoker(c.Servers[serverIndex]), "another server leads the metadata group")
				})
			}
		}
	}
}

// Two servers of the core are down, and the successor of A needs A's vote.
func TestLeaderWithoutCellsPassesItsShardsOn(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	c.startTimedWrites()
	c.C.Crash()
	c.D.Crash()
	c.RunFor(settlingTime)
	c.cutPath(c.A, c.CellServers)
	c.requireProgress(settlingTime, maxPathPause)
	c.requireUndisturbedCells()
}

// A has the longest log, and so wins the election. It cannot commit its first entry, so no restarted member serves.
func TestRestartedCoreLeavesALeaderWithoutCells(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	c.startTimedWrites()
	c.cutPath(c.A, c.CellServers)
	c.isolate(c.A)
	c.start(c.writer, func() bool { return c.loadValue(dataShard) })
	c.RunFor(4 * roundTrips)
	for _, server := range c.Servers {
		server.Crash()
	}
	c.connect(c.Servers...)
	for _, server := range []*world.Server{c.A, c.B, c.E} {
		server.Start()
	}
	c.await("the election of A", func() bool { return getStatus(c.A).Leader == c.A.ID })
	c.RunFor(settlingTime)
	c.requireProgress(settlingTime, time.Second)
}

func TestPreferredLeaderReturnsOnlyWithItsPath(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	c.startTimedWrites()
	c.cutPath(c.A, c.Cells[0].Servers)
	c.RunFor(settlingTime)
	before := countTransfers(c.Servers)
	c.RunFor(3 * settlingTime)
	c.expect(countTransfers(c.Servers) == before, "no shard moves while the fault lasts")
	c.Network.Heal()
	c.RunFor(25 * time.Second)
	c.expect(getStatus(c.A).Leading, "A leads its shard again")
}

// The revoker's own entries are overdue before its partners have shown that its path is at fault.
func TestRevokerWithoutADistantCellDoesNotRevokeIt(t *testing.T) {
	for phase := range time.Duration(3) {
		c := newLeasedCluster(t, 2, 150*time.Millisecond)
		c.startTimedWrites()
		c.RunFor(phase * 130 * time.Millisecond)
		c.cutPath(c.E, c.Cells[0].Servers)
		c.requireProgress(settlingTime, maxPathPause)
		c.requireUndisturbedCells()
	}
}

func TestRevokedCellReturnsWithoutAPathToTheRevoker(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	c.startTimedWrites()
	core, cell := listNodes(c.Servers...), listNodes(c.Cells[0].Servers...)
	c.setBothWays(core, cell, world.Disconnected)
	c.RunFor(2 * settlingTime)
	c.expect(c.revocationCount > 0, "the cell is revoked")
	c.setBothWays(core[1:], cell, world.Connected)
	c.requireProgress(2*settlingTime, time.Second)
	c.expect(c.areAllCellsServing(), "every cell serves every shard")
}

func TestIdleRevokerWithoutACellKeepsItsWitnesses(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	before := c.GetLeases().GetNewestSet().Number
	c.cutPath(c.E, c.Cells[0].Servers)
	c.RunFor(c.Config.LeaseTuning.WitnessTimeout + settlingTime)
	c.expect(c.GetLeases().GetNewestSet().Number == before, "the witnesses stay the same")
}

// A loses the cell a little before the other servers, and regains it a little after them, in different phases of the probes.
func TestInterruptedCellMovesNoShard(t *testing.T) {
	c := newLeasedCluster(t, 2, 0)
	c.startTimedWrites()
	before := countTransfers(c.Servers)
	core, cell := listNodes(c.Servers...), listNodes(c.Cells[0].Servers...)
	for range 6 {
		c.cutPath(c.A, c.Cells[0].Servers)
		c.RunFor(450 * time.Millisecond)
		c.setBothWays(core, cell, world.Disconnected)
		c.RunFor(3 * time.Second)
		c.Network.Heal()
		c.cutPath(c.A, c.Cells[0].Servers)
		c.RunFor(200 * time.Millisecond)
		c.Network.Heal()
		c.RunFor(1290 * time.Millisecond)
	}
	c.expect(countTransfers(c.Servers) == before, "no shard moves")
}

// The first answers wake a server while it still waits for a quorum.
func TestIdleCoreStopsProbingADistantCell(t *testing.T) {
	c := newCellCluster(t)
	for _, server := range c.Servers {
		for _, member := range c.CellServers {
			c.Network.SetRoundTrip(server.GetNode(), member.GetNode(), 700*time.Millisecond+time.Duration(member.Slot)*100*time.Millisecond)
		}
	}
	c.write()
	c.CheckQuiescent()
	c.requireNoViolation()
}
