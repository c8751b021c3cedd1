package fault

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// maxGroupsInCell bounds the generations of one shard that a cell has listed at a time.
const maxGroupsInCell = 2

// singleCellFaultRate is the share of the seeds with cells that have only one kind of fault.
const singleCellFaultRate = 0.3

// cellKinds lists the faults and changes of a cluster with cells. A cell has no data of its own, so safety must hold under any number of them.
var cellKinds = []kind{
	{"crashes in a cell", withCellGroup((*Injector).crashMembers)},
	{"pauses in a cell", withCellGroup((*Injector).pauseMembers)},
	{"cut-off members of a cell", withCellGroup((*Injector).cutOffMembers)},
	{"cut-off cells", withCellGroup((*Injector).cutOffCell)},
	{"outdated pairs in a cell", withCellGroup((*Injector).outdateTwoMembers)},
	{"fills before a commit", withCellGroup((*Injector).forgetBeforeCommit)},
	{"restarts beside a deposed leader", withCellGroup((*Injector).restartBesideDeposedLeader)},
	{"replaced generations", withCellGroup((*Injector).replaceGeneration)},
	{"abandoned generations", withCellGroup((*Injector).abandonGeneration)},
	{"drained cells", withCellGroup((*Injector).drainCell)},
	{"planned deactivations", withCellGroup((*Injector).dropGeneration)},
	{"forced deactivations", withCellGroup((*Injector).endGeneration)},
	{"corrupt records in a cell", func(i *Injector, _ *world.Server) bool {
		keys := i.ListConfirmedKeys()
		return len(keys) > 0 && event.Choose(i.Random, i.CellServers...).Corrupt(event.Choose(i.Random, keys...))
	}},
	{"frozen catalogs", (*Injector).freezeCatalog},
}

// cellGroup is a listed generation, with its members in random order.
type cellGroup struct {
	kv.Group
	shard   kv.ShardID
	members []*world.CellServer
}

func withCellGroup(inject func(*Injector, cellGroup)) func(*Injector, *world.Server) bool {
	return func(i *Injector, _ *world.Server) bool {
		id := event.Choose(i.Random, i.ListDataShards()...)
		groups := i.ListCellGroups(id)
		if len(groups) == 0 {
			return false
		}
		g := cellGroup{Group: event.Choose(i.Random, groups...), shard: id}
		for _, slot := range i.Random.Perm(kv.GroupSize) {
			g.members = append(g.members, i.FindCellServer(g.Servers[slot]))
		}
		inject(i, g)
		return true
	}
}

// drawMembers mostly leaves a quorum, because updates wait for a group without one.
func (i *Injector) drawMembers(g cellGroup) []*world.CellServer {
	return g.members[:event.Choose(i.Random, 1, 1, 2, 2, kv.Quorum, kv.GroupSize)]
}

func listNodes(members []*world.CellServer) (nodes []world.Node) {
	for _, member := range members {
		nodes = append(nodes, member.GetNode())
	}
	return nodes
}

func (i *Injector) crashMembers(g cellGroup) {
	for _, member := range i.drawMembers(g) {
		member.Crash()
		i.process.After(event.Choose(i.Random, 0, i.drawFaultDuration()), member.Start)
	}
}

func (i *Injector) pauseMembers(g cellGroup) {
	for _, member := range i.drawMembers(g) {
		i.pauseProcess(member.GetProcess())
	}
}

func (i *Injector) isFrontEnd(node world.Node) bool {
	return int(node) > len(i.Servers) && int(node) <= len(i.Servers)+len(i.FrontEnds)
}

// cutOffMembers leaves the members their front ends, which then read outdated tables.
func (i *Injector) cutOffMembers(g cellGroup) { i.cutOff(listNodes(i.drawMembers(g)), true) }

func (i *Injector) cutOffCell(g cellGroup) { i.cutOff(i.GetCell(g.Group).Nodes, false) }

// addGeneration lists five servers of cell, unless it has maxGroupsInCell groups of shard id. They may be the same five again.
func (i *Injector) addGeneration(id kv.ShardID, cell *world.Cell) {
	if len(slices.DeleteFunc(slices.Clone(i.ListCellGroups(id)), func(g kv.Group) bool { return i.GetCell(g) != cell })) >= maxGroupsInCell {
		return
	}
	var servers [kv.GroupSize]kv.ServerID
	for _, index := range i.Random.Perm(len(cell.Servers)) {
		servers[cell.Servers[index].Slot] = cell.Servers[index].ID
	}
	i.AddGeneration(id, servers)
}

// retireGeneration drops group, and unlists it as soon as the controller may.
func (i *Injector) retireGeneration(id kv.ShardID, group kv.Group) {
	i.DropGeneration(id, group)
	var poll func()
	poll = func() {
		if !i.TryUnlistGeneration(id, group) {
			i.process.After(i.DrawDuration(i.Config.Tuning.ElectionTimeout), poll)
		}
	}
	poll()
}

// abandonGeneration retires a new generation while some servers still list it, and others have never seen it.
func (i *Injector) abandonGeneration(g cellGroup) {
	previous := i.ListCellGroups(g.shard)
	i.runSteps(i.Config.Tuning.ElectionTimeout,
		func() { i.addGeneration(g.shard, i.GetCell(g.Group)) },
		func() {
			for _, server := range i.Servers {
				if i.DrawChance(0.5) {
					i.freeze(&server.IsCatalogFrozen)
				}
			}
			for _, member := range i.drawMembers(g) {
				i.freeze(&member.IsCatalogFrozen)
			}
			if groups := i.ListCellGroups(g.shard); len(groups) > len(previous) {
				i.retireGeneration(g.shard, groups[len(groups)-1])
			}
		})
}

// drainCell retires every group of a cell, and later lists it again with any of its servers.
func (i *Injector) drainCell(g cellGroup) {
	cell := i.GetCell(g.Group)
	for _, id := range i.ListDataShards() {
		for _, group := range i.ListCellGroups(id) {
			if i.GetCell(group) == cell {
				i.retireGeneration(id, group)
			}
		}
		i.afterFault(func() { i.addGeneration(id, cell) })
	}
}

// replaceGeneration does not wait for the new generation, which safety must not need.
func (i *Injector) replaceGeneration(g cellGroup) {
	i.addGeneration(g.shard, i.GetCell(g.Group))
	i.afterFault(func() { i.retireGeneration(g.shard, g.Group) })
}

func (i *Injector) dropGeneration(g cellGroup) {
	if i.DrawChance(0.5) {
		// These members miss the deactivation, and go on serving.
		for _, member := range i.drawMembers(g) {
			i.freeze(&member.IsCatalogFrozen)
		}
		i.cutOffMembers(g)
	}
	i.retireGeneration(g.shard, g.Group)
	i.afterFault(func() { i.addGeneration(g.shard, i.GetCell(g.Group)) })
}

func (i *Injector) endGeneration(g cellGroup) {
	var stopped []kv.ServerID
	for _, member := range g.members[:kv.Quorum+i.Random.IntN(kv.ParityFragments+1)] {
		// The entries that wait for the group meanwhile lie before its deactivation.
		member.Crash()
		stopped = append(stopped, member.ID)
	}
	i.process.After(i.DrawDuration(2*i.Config.Tuning.ElectionTimeout), func() {
		i.EndGeneration(g.shard, g.Group, stopped)
		for _, id := range stopped {
			i.afterFault(i.FindCellServer(id).Start)
		}
		i.afterFault(func() { i.addGeneration(g.shard, i.GetCell(g.Group)) })
	})
}

func (i *Injector) freezeCatalog(server *world.Server) bool {
	i.freeze(event.Choose(i.Random, &server.IsCatalogFrozen, &event.Choose(i.Random, i.CellServers...).IsCatalogFrozen))
	return true
}

func (i *Injector) freeze(isFrozen *bool) {
	*isFrozen = true
	i.process.After(2*i.drawFaultDuration(), func() {
		*isFrozen = false
		i.DistributeTopology()
	})
}
