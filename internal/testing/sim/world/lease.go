package world

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
)

// MaxLeaseClockDrift is the largest relative deviation of a correct lease clock.
const MaxLeaseClockDrift = 0.02

// ErrEndedLease means that a member with a correct clock holds a lease of a generation, or from a witness set, that the revoker has ended.
var ErrEndedLease = errors.New("lease after its end")

// leaseState is a machine's part in the leases.
type leaseState struct {
	// node is that of the current or last process.
	node    *celllease.Node
	flushID int
	// newestSet is the number of the newest witness set that node knows.
	newestSet uint64
	// The clock had the value clockBase at the virtual time clockSetAt.
	clockBase, clockSetAt time.Duration
	clockRate             float64
	// hasWrongClock says that the clock has left MaxLeaseClockDrift since the process started.
	hasWrongClock bool
}

// HasLeases reports whether the cells of the cluster have leases.
func (w *World) HasLeases() bool { return w.Config.LeaseTuning.LeaseDuration > 0 }

func (m *machine) readLeaseClock() time.Duration {
	return m.lease.clockBase + time.Duration(float64(m.world.Now()-m.lease.clockSetAt)*m.lease.clockRate)
}

// DistortLeaseClock steps the clock forward and changes its rate, which may be 0. The promises allow that in two servers of each group.
func (m *machine) DistortLeaseClock(step time.Duration, rate float64) {
	m.lease.clockBase, m.lease.clockSetAt = m.readLeaseClock()+step, m.world.Now()
	m.lease.clockRate, m.lease.hasWrongClock = rate, m.lease.hasWrongClock || step > 0 || rate != 1
}

// startLeases follows startProcess. isRevoker is nil in a cell.
func (m *machine) startLeases(isRevoker func() bool) {
	w := m.world
	if !w.HasLeases() {
		return
	}
	// The clock starts anew, as after a reboot.
	m.lease = leaseState{clockBase: w.DrawDuration(time.Second), clockSetAt: w.Now(), clockRate: 1 + MaxLeaseClockDrift*(2*w.Random.Float64()-1)}
	process := m.process
	node := celllease.New(celllease.Options{
		Server: m.ID, Send: m.sendLeaseMessage, Now: m.readLeaseClock, Random: w.NewRandom(), Logger: m.newLogger(), Tuning: w.Config.LeaseTuning,
		// DistributeTopology brings each version.
		OnCatalogVersion: func(kv.CatalogVersion) {}, IsRevoker: isRevoker, GetFormat: func() kv.Format { return kv.LatestFormat },
		Submit: func(change *celllease.Change) {
			w.afterCatalogDelay(process, func() { w.changeLeases(m.ID, change) })
		},
	})
	m.lease.node = node
	m.tables.HasLease = func(generation kv.Generation) bool { return node.GetExpiry(generation) > m.readLeaseClock() }
	m.followLeasePlan()
	m.confirmLeasePlan(w.getTopology())
}

// confirmLeasePlan delivers read, the result of the quorum read of a start. It can be outdated by then.
func (m *machine) confirmLeasePlan(read *cellTopology) {
	m.world.afterCatalogDelay(m.process, func() {
		if m.IsCatalogFrozen {
			m.confirmLeasePlan(read)
			return
		}
		m.lease.newestSet = max(m.lease.newestSet, read.leases.GetNewestSet().Number)
		m.lease.node.ConfirmPlan(m.world.getLeasePlan(read))
		m.flushLeases()
	})
}

func (m *machine) followLeasePlan() {
	if m.world.HasLeases() {
		m.lease.newestSet = max(m.lease.newestSet, m.topology.leases.GetNewestSet().Number)
		m.lease.node.SetPlan(m.world.getLeasePlan(m.topology))
		m.flushLeases()
	}
}

func (m *machine) flushLeases() {
	m.lease.flushID++
	id, delay := m.lease.flushID, min(m.lease.node.Flush()-m.readLeaseClock(), time.Hour)
	m.process.After(time.Duration(float64(delay)/(1-MaxLeaseClockDrift))+minFlushInterval, func() {
		if id == m.lease.flushID {
			m.flushLeases()
		}
	})
}

func (m *machine) sendLeaseMessage(to kv.ServerID, payload []byte) {
	w, receiver := m.world, m.world.getMachine(to)
	w.Counts["lease messages"]++
	payload = bytes.Clone(payload)
	w.Network.send(m.GetNode(), receiver.GetNode(), payload, func() {
		receiver.process.Run(func() {
			if w.IsTracing() {
				w.Tracef("node %d <- %d: %s", to, m.ID, celllease.Describe(payload))
			}
			w.Fail(receiver.lease.node.Receive(m.ID, payload))
			receiver.checkLeases()
		})
	})
}

// leadsCatalog takes the first shard for the metadata group in a cluster without one.
func (s *Server) leadsCatalog() bool { return s.host != nil && s.host.IsLeading(s.world.Shards[0]) }

func (s *Server) watchGates() {
	if tuning := &s.world.Config.LeaseTuning; s.world.HasLeases() {
		if s.host != nil {
			s.lease.node.ReportGates(s.host.ListOverdueGenerations(tuning.GateTimeout))
			if s.lease.node.HasSilentGroup() {
				s.host.CompareCellPaths()
			}
		}
		s.process.After(tuning.ProbeInterval/2, s.watchGates)
	}
}

func (w *World) getLeasePlan(t *cellTopology) celllease.Plan {
	plan := celllease.Plan{CatalogVersion: t.version, State: t.leases, Metadata: t.homeGroups[w.Shards[0]].Servers}
	for _, server := range w.Servers {
		plan.Core = append(plan.Core, server.ID)
	}
	for _, listed := range t.plans {
		for index, group := range slices.Concat(listed.Groups, listed.Retired) {
			plan.Groups = append(plan.Groups, celllease.Group{Group: group, Cell: slices.Index(w.Cells, w.GetCell(group)), MayWitness: index < len(listed.Groups)})
		}
		plan.MaxGeneration = max(plan.MaxGeneration, listed.MaxGeneration)
	}
	return plan
}

// GetLeases returns the newest revocations and witness sets.
func (w *World) GetLeases() *celllease.State { return &w.getTopology().leases }

// changeLeases does what the catalog does with a change of revoker.
func (w *World) changeLeases(revoker kv.ServerID, change *celllease.Change) {
	plan := w.getLeasePlan(w.getTopology())
	next, ended := plan.Apply(change)
	if next.Version == plan.Version {
		return
	}
	w.changeTopology(func(t *cellTopology) {
		t.leases = next
		for _, id := range w.ListDataShards() {
			for _, group := range slices.Concat(t.plans[id].Groups, t.plans[id].Retired) {
				if isServing := slices.Contains(t.plans[id].Groups, group); slices.Contains(ended, group.Epoch) {
					if t.removeGroup(id, group); isServing {
						t.plans[id].Groups = append(t.plans[id].Groups, w.newGeneration(id, group.Servers))
					}
				}
			}
		}
	})
	w.revokedGenerations = append(w.revokedGenerations, ended...)
	w.Counts["ended revocations"] += uint64(len(ended))
	w.Counts["returns of revoked groups"] += uint64(len(change.Return))
	if len(next.WitnessSets) < len(plan.WitnessSets) {
		w.Counts["retired witness sets"]++
	}
	for _, server := range w.CellServers {
		server.checkLeases()
	}
	if w.OnLeaseChange != nil {
		w.OnLeaseChange(w.GetServer(revoker), change)
	}
}

// checkLeases requires that the server holds no lease of an ended generation, and none at all if it knows only ended witness sets.
func (m *machine) checkLeases() {
	forbidden := slices.Clip(m.world.revokedGenerations)
	if sets := m.world.GetLeases().WitnessSets; len(sets) > 0 && m.lease.newestSet < sets[0].Number {
		for _, group := range slices.Concat(m.world.generations...) {
			forbidden = append(forbidden, group.Epoch)
		}
	}
	for _, generation := range forbidden {
		if remaining := m.lease.node.GetExpiry(generation) - m.readLeaseClock(); remaining > 0 && m.IsUp() && !m.lease.hasWrongClock {
			m.world.Fail(fmt.Errorf("%w: server %d may serve generation %d for %v", ErrEndedLease, m.ID, generation, remaining))
		}
	}
}

// healLeaseClock keeps the error that the clock has gathered.
func (m *machine) healLeaseClock() {
	if m.lease.hasWrongClock {
		m.DistortLeaseClock(0, 1)
	}
}
