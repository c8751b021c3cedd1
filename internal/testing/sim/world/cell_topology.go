package world

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

// maxTopologyLag is the number of versions by which the topology of a process that starts can be outdated.
const maxTopologyLag = 4

// cellTopology stands for what one version of the catalog says of the cells. It is immutable once published.
type cellTopology struct {
	version kv.CatalogVersion
	// homeGroups and plans are indexed by shard. The groups of a plan are in the order of their generations.
	homeGroups []kv.Group
	plans      []kv.CellPlan
	leases     celllease.State
}

func (t *cellTopology) getPlan(id kv.ShardID) kv.CellPlan {
	plan := t.plans[id]
	plan.CatalogVersion = t.version
	return plan
}

// listGroupsOf returns the groups of each shard that include server.
func (t *cellTopology) listGroupsOf(server kv.ServerID) map[kv.ShardID][]kv.Group {
	groups := map[kv.ShardID][]kv.Group{}
	for id, plan := range t.plans {
		for _, group := range plan.Groups {
			if slices.Contains(group.Servers[:], server) {
				groups[kv.ShardID(id)] = append(groups[kv.ShardID(id)], group)
			}
		}
	}
	return groups
}

func (w *World) getTopology() *cellTopology { return w.topologies[len(w.topologies)-1] }

// drawTopology returns the topology that a process finds at its start: a recent one, of oldestVersion or later.
func (w *World) drawTopology(oldestVersion kv.CatalogVersion) *cellTopology {
	if len(w.topologies) == 1 {
		return w.topologies[0]
	}
	newest := int(w.getTopology().version)
	return w.topologies[max(newest-w.Random.IntN(maxTopologyLag+1), int(oldestVersion), 1)-1]
}

// changeTopology publishes the next version. change must replace the slices of a plan, and not modify them.
func (w *World) changeTopology(change func(*cellTopology)) {
	last := w.getTopology()
	next := &cellTopology{version: last.version + 1, homeGroups: slices.Clone(last.homeGroups), plans: slices.Clone(last.plans), leases: last.leases}
	change(next)
	for id := range next.plans {
		plan := &next.plans[id]
		plan.MaxGeneration, plan.Suspended = w.getMaxGeneration(kv.ShardID(id)), nil
		for _, group := range plan.Groups {
			if next.leases.IsSuspended(group.Servers) {
				plan.Suspended = append(plan.Suspended, group.Epoch)
			}
		}
	}
	w.topologies = append(w.topologies, next)
	w.Tracef("== topology %+v", *next)
	w.DistributeTopology()
}

// DistributeTopology lets each process install the newest topology after its own delay.
func (w *World) DistributeTopology() {
	for _, server := range w.Servers {
		server.scheduleTopology()
	}
	for _, server := range w.CellServers {
		server.scheduleTopology()
	}
	for _, f := range w.FrontEnds {
		f.scheduleTopology()
	}
}

// scheduleInstallation replaces *cached by the newest topology after a delay, unless *isFrozen, and then calls onChange.
func (w *World) scheduleInstallation(process *event.Process, cached **cellTopology, isFrozen *bool, onChange func()) {
	newest := w.getTopology()
	if *cached == newest {
		return
	}
	w.afterCatalogDelay(process, func() {
		if !*isFrozen && newest.version > (*cached).version {
			*cached = newest
			onChange()
		}
	})
}

func (s *Server) scheduleTopology() {
	s.world.scheduleInstallation(s.process, &s.topology, &s.IsCatalogFrozen, func() {
		s.Call(func(*shard.Host) {})
		s.followLeasePlan()
	})
}

func (s *CellServer) scheduleTopology() {
	s.world.scheduleInstallation(s.process, &s.topology, &s.IsCatalogFrozen, func() {
		s.groups = s.topology.listGroupsOf(s.ID)
		s.call(func(member *cellmember.Member) { member.SetGroups(s.groups) })
		s.followLeasePlan()
	})
}

func (f *FrontEnd) scheduleTopology() {
	f.world.scheduleInstallation(f.process, &f.topology, &f.IsMapFrozen, func() {})
}

// recordHomeGroup does what the controller does after a move in the core.
func (w *World) recordHomeGroup(id kv.ShardID, group kv.Group) {
	if len(w.Cells) > 0 && group.Epoch > w.getTopology().homeGroups[id].Epoch {
		w.changeTopology(func(t *cellTopology) { t.homeGroups[id] = group })
	}
}

// getMaxGeneration counts the generations of shard id, or of all shards if leases need their numbers to be unique.
func (w *World) getMaxGeneration(id kv.ShardID) kv.Generation {
	if w.HasLeases() {
		return kv.Generation(len(slices.Concat(w.generations...)))
	}
	return kv.Generation(len(w.generations[id]))
}

func (w *World) newGeneration(id kv.ShardID, servers [kv.GroupSize]kv.ServerID) kv.Group {
	group := kv.Group{Epoch: w.getMaxGeneration(id) + 1, Servers: servers}
	w.generations[id] = append(w.generations[id], group)
	return group
}

// ListCellGroups returns the groups that the newest topology lists for shard id, oldest first.
func (w *World) ListCellGroups(id kv.ShardID) []kv.Group { return w.getTopology().plans[id].Groups }

// GetCell returns the cell of group.
func (w *World) GetCell(group kv.Group) *Cell { return w.FindCellServer(group.Servers[0]).Cell }

// AddGeneration lists servers as a new generation of shard id.
func (w *World) AddGeneration(id kv.ShardID, servers [kv.GroupSize]kv.ServerID) kv.Group {
	group := w.newGeneration(id, servers)
	w.changeTopology(func(t *cellTopology) { t.plans[id].Groups = append(slices.Clone(t.plans[id].Groups), group) })
	return group
}

func (t *cellTopology) removeGroup(id kv.ShardID, group kv.Group) {
	isGroup, plan := func(listed kv.Group) bool { return listed == group }, &t.plans[id]
	plan.Groups, plan.Retired = slices.DeleteFunc(slices.Clone(plan.Groups), isGroup), slices.DeleteFunc(slices.Clone(plan.Retired), isGroup)
}

// DropGeneration starts the planned deactivation of group.
func (w *World) DropGeneration(id kv.ShardID, group kv.Group) {
	w.changeTopology(func(t *cellTopology) {
		if slices.Contains(t.plans[id].Groups, group) {
			t.removeGroup(id, group)
			t.plans[id].Retired = append(t.plans[id].Retired, group)
		}
	})
}

// TryUnlistGeneration does what the controller does with a retired group whose deactivation has committed. It returns false if it has to wait.
func (w *World) TryUnlistGeneration(id kv.ShardID, group kv.Group) bool {
	isRetired := func(t *cellTopology) bool { return slices.Contains(t.plans[id].Retired, group) }
	if !isRetired(w.getTopology()) {
		return true
	}
	since := w.topologies[slices.IndexFunc(w.topologies, isRetired)].version
	for _, server := range w.Servers {
		if status, _ := server.GetStatus(id); status.HasDeactivated(group.Epoch, since) {
			w.Counts["unlisted generations"]++
			w.changeTopology(func(t *cellTopology) { t.removeGroup(id, group) })
			return true
		}
	}
	return false
}

// finishReplacements drops each generation that a newer one of its cell replaces.
func (w *World) finishReplacements() {
	for _, id := range w.ListDataShards() {
		groups := w.ListCellGroups(id)
		for index, group := range groups {
			if slices.ContainsFunc(groups[index+1:], func(newer kv.Group) bool { return w.GetCell(newer) == w.GetCell(group) }) {
				w.DropGeneration(id, group)
			}
		}
	}
}

// EndGeneration is the forced deactivation of group. It first crashes stopped, which must include a quorum of the members.
// They can start again, but not with a topology that lists the generation.
func (w *World) EndGeneration(id kv.ShardID, group kv.Group, stopped []kv.ServerID) {
	for _, server := range stopped {
		w.FindCellServer(server).Crash()
		w.FindCellServer(server).oldestVersion = w.getTopology().version + 1
	}
	w.changeTopology(func(t *cellTopology) { t.removeGroup(id, group) })
}

// RenewGenerations retires each listed generation of shard id and gives its group a new one, as a recovery does, and returns the topology's version.
func (w *World) RenewGenerations(id kv.ShardID) kv.CatalogVersion {
	w.changeTopology(func(t *cellTopology) {
		t.plans[id].Retired = slices.Concat(t.plans[id].Retired, t.plans[id].Groups)
		t.plans[id].Groups = slices.Clone(t.plans[id].Groups)
		for index, group := range t.plans[id].Groups {
			t.plans[id].Groups[index] = w.newGeneration(id, group.Servers)
		}
	})
	return w.getTopology().version
}
