package world

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// CellConfig describes a cell.
type CellConfig struct {
	// ServerCount is at least kv.GroupSize. Servers are assigned to failure domains in turn, and the first five hold every shard.
	ServerCount int
	// FrontEnds lists the indexes, in World.FrontEnds, of the front ends that read in this cell.
	FrontEnds []int
	// RoundTrip is added to the round trips between the cell's nodes and all others.
	RoundTrip time.Duration
}

// Cell is a set of servers without disks that holds a copy of every data shard.
type Cell struct {
	Servers []*CellServer
	// Nodes lists the addresses of the servers and of the front ends.
	Nodes []Node
	// DropsCoreReads drops the reads that the cell's front ends and servers send to the core.
	DropsCoreReads bool
}

// CellServer is a machine of a cell. It runs a cellmember.Member, and serves fragment reads from its tables.
type CellServer struct {
	machine
	Cell *Cell
	// DropsPayloads drops invalidations, values and fills when they arrive, but neither reads nor lease messages.
	DropsPayloads bool
	// MemoryPressure is what the server measures.
	MemoryPressure cellwire.MemoryPressure

	member    *cellmember.Member
	groups    map[kv.ShardID][]kv.Group
	getTime   func() time.Duration
	clockRate float64
	// flushAt is the time of the earliest scheduled flush.
	flushAt time.Duration
	// oldestVersion is the oldest topology with which the operator lets the server start.
	oldestVersion kv.CatalogVersion
}

// addCells creates the cells of the configuration, whose servers have the IDs after the front ends' addresses.
func (w *World) addCells() {
	first := &cellTopology{version: 1, homeGroups: w.Config.Groups, plans: make([]kv.CellPlan, len(w.Config.Groups))}
	w.topologies, w.generations = []*cellTopology{first}, make([][]kv.Group, len(w.Config.Groups))
	for _, config := range w.Config.Cells {
		cell, servers := &Cell{}, [kv.GroupSize]kv.ServerID{}
		for index := range config.ServerCount {
			server := &CellServer{machine: newMachine(w, kv.ServerID(w.GetNodeCount()+1), kv.Slot(index%kv.GroupSize)), Cell: cell}
			w.CellServers, cell.Servers = append(w.CellServers, server), append(cell.Servers, server)
			if cell.Nodes = append(cell.Nodes, server.GetNode()); index < kv.GroupSize {
				servers[index] = server.ID
			}
		}
		for _, index := range config.FrontEnds {
			w.FrontEnds[index].Cell, cell.Nodes = cell, append(cell.Nodes, w.FrontEnds[index].Node)
		}
		for _, id := range w.ListDataShards() {
			first.plans[id].Groups = append(first.plans[id].Groups, w.newGeneration(id, servers))
		}
		w.Cells = append(w.Cells, cell)
	}
	for id := range first.plans {
		first.plans[id].MaxGeneration = w.getMaxGeneration(kv.ShardID(id))
	}
	for index, cell := range w.Cells {
		for _, inside := range cell.Nodes {
			for outside := Node(1); int(outside) <= w.GetNodeCount(); outside++ {
				if !slices.Contains(cell.Nodes, outside) {
					w.Network.SetRoundTrip(inside, outside, max(w.Network.getRoundTrip(inside, outside), w.Config.Cells[index].RoundTrip))
				}
			}
		}
	}
}

// GetNodeCount returns the highest network address.
func (w *World) GetNodeCount() int {
	return w.Config.ServerCount + w.Config.FrontEndCount + len(w.CellServers)
}

// ListDataShards returns the shards that cells hold.
func (w *World) ListDataShards() []kv.ShardID {
	return slices.DeleteFunc(slices.Clone(w.Shards), func(id kv.ShardID) bool { return id == kv.CatalogShard })
}

// FindCellServer returns nil unless id is that of a cell's server.
func (w *World) FindCellServer(id kv.ServerID) *CellServer {
	if index := int(id) - 1 - w.Config.ServerCount - w.Config.FrontEndCount; index >= 0 {
		return w.CellServers[index]
	}
	return nil
}

// Start starts a process unless there is one.
func (s *CellServer) Start() {
	if s.IsUp() {
		return
	}
	w := s.world
	s.startProcess(s.oldestVersion)
	s.startLeases(nil)
	s.flushAt, s.groups = math.MaxInt64, s.topology.listGroupsOf(s.ID)
	s.getTime, s.clockRate = s.newClock()
	s.member = cellmember.New(cellmember.Options{
		Server: s.ID, Slot: s.Slot, Tables: s.tables, Groups: s.groups, Send: s.sendToPeer, GetFormat: w.GetFormat,
		GetHomeGroup: func(id kv.ShardID) kv.Group { return s.topology.homeGroups[id] },
		GetCellPlan:  func(id kv.ShardID) kv.CellPlan { return s.topology.getPlan(id) },
		Now:          s.getTime, Random: w.NewRandom(), Logger: s.newLogger(), Tuning: w.Config.MemberTuning,
		// Every second server trusts the other cells, and every third is idle.
		IsForeign: func(id kv.ServerID) bool {
			other := w.FindCellServer(id)
			return s.ID%2 == 0 && other != nil && other.Cell != s.Cell
		},
		IsLoaded:      func() bool { return s.ID%3 != 0 },
		MeasureMemory: func() cellwire.MemoryPressure { return s.MemoryPressure },
	})
	s.scheduleFlush(0)
	s.scheduleTopology()
	s.schedulePurge()
}

// Crash kills the process.
func (s *CellServer) Crash() {
	if s.IsUp() {
		s.world.Tracef("node %d: == crash", s.ID)
		s.process.Kill()
		s.world.Counts["fills"] += s.member.Counters.Fills.Load()
		s.world.Counts["partial fills"] += s.member.Counters.PartialFills.Load()
		s.world.Counts["filled values"] += s.member.Counters.FilledValues.Load()
		s.world.Counts["verified fills"] += s.member.Counters.VerifiedFills.Load()
		s.world.Counts["fills with another digest"] += s.member.Counters.MismatchedFills.Load()
		s.member.Close()
	}
}

// Restart is Crash and Start.
func (s *CellServer) Restart() {
	s.Crash()
	s.Start()
}

// GetCounters returns those of the running process.
func (s *CellServer) GetCounters() *cellmember.Counters { return &s.member.Counters }

// Repair tells the member that a reader has found its record of key damaged.
func (s *CellServer) Repair(id kv.ShardID, key kv.Key) {
	s.call(func(member *cellmember.Member) { member.Repair(id, key) })
}

// Refill makes the member drop its records of shard id, as after damage to its index.
func (s *CellServer) Refill(id kv.ShardID) {
	s.call(func(member *cellmember.Member) { member.Refill(id) })
}

// call runs operation in the member's loop. It is dropped if the server is down or crashes first.
func (s *CellServer) call(operation func(*cellmember.Member)) {
	s.process.Run(func() {
		operation(s.member)
		// Flushing later lets the loop receive several payloads first.
		s.scheduleFlush(s.world.DrawDuration(s.world.Network.Conditions.Delay / 4))
	})
}

func (s *CellServer) scheduleFlush(delay time.Duration) {
	flushAt := s.world.Now() + delay
	if flushAt >= s.flushAt {
		return
	}
	s.flushAt = flushAt
	s.process.After(delay, func() {
		if s.flushAt == flushAt {
			s.flushAt = math.MaxInt64
			delay := min(max(s.member.Flush()-s.getTime(), 0), time.Hour)
			s.scheduleFlush(time.Duration(float64(delay)/s.clockRate) + minFlushInterval)
		}
	})
}

func (s *CellServer) receive(from kv.ServerID, payload []byte) {
	if s.DropsPayloads {
		return
	}
	s.call(func(member *cellmember.Member) {
		s.passPayload(from, payload, member.Receive)
		s.checkLastConfirmed()
		if w := s.world; member.Counters.MismatchedFills.Load() > 0 && w.purge.version == 0 && len(w.corruptedSlots) == 0 {
			w.Fail(fmt.Errorf("%w: a fill of server %d misses the core's digest without a purge or a corruption", ErrCellDiverges, s.ID))
		}
	})
}

func (s *CellServer) schedulePurge() {
	if known := s.world.purge; known.version > 0 {
		s.world.afterCatalogDelay(s.process, func() {
			s.call(func(member *cellmember.Member) { member.PurgeZones(known.version, known.isDead) })
		})
	}
}
