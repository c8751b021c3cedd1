package fault

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// leaseKinds lists the faults of a cluster with leases. The first two outlast a revocation, which the members do not learn of.
var leaseKinds = []kind{
	{"isolated sites", withCellGroup((*Injector).isolateSite)},
	{"groups without invalidations", withCellGroup((*Injector).dropInvalidations)},
	{"new groups of witnesses", withCellGroup((*Injector).replaceGeneration)},
	{"frozen clocks", withCellGroup((*Injector).freezeClocks)},
}

// revocationKinds lists the faults that begin when a revocation has been recorded.
var revocationKinds = []struct {
	name   string
	inject func(*Injector, *world.Server, kv.Group)
}{
	{"revokers without a majority", (*Injector).cutOffRevoker},
	{"restarts of witnesses", (*Injector).restartWitnesses},
	{"fast clocks", (*Injector).advanceClocks},
	{"late grants", (*Injector).delayGrants},
}

// drawLeaseTime returns a time of minimum to maximum leases.
func (i *Injector) drawLeaseTime(minimum, maximum time.Duration) time.Duration {
	lease := i.Config.LeaseTuning.LeaseDuration
	return minimum*lease + i.DrawDuration((maximum-minimum)*lease)
}

// freezeFor is freeze for a given duration, which the end of an earlier one does not shorten.
func (i *Injector) freezeFor(duration time.Duration, isFrozen *bool) {
	*isFrozen, i.frozenUntil[isFrozen] = true, max(i.frozenUntil[isFrozen], i.Now()+duration)
	i.process.After(duration, func() {
		*isFrozen = i.Now() < i.frozenUntil[isFrozen]
		i.DistributeTopology()
	})
}

func (i *Injector) setLinkFor(duration time.Duration, from, to world.Node, state world.LinkState) {
	i.Network.SetLink(from, to, state)
	i.process.After(duration, func() { i.Network.SetLink(from, to, world.Connected) })
}

func (i *Injector) isolateSite(g cellGroup) {
	cell, duration := i.GetCell(g.Group), i.drawLeaseTime(3, 8)
	for _, server := range cell.Servers {
		i.freezeFor(duration, &server.IsCatalogFrozen)
	}
	for _, f := range i.FrontEnds {
		if f.Cell == cell {
			i.freezeFor(duration, &f.IsMapFrozen)
		}
	}
	for _, inside := range cell.Nodes {
		for outside := world.Node(1); int(outside) <= i.GetNodeCount(); outside++ {
			if !slices.Contains(cell.Nodes, outside) {
				i.setLinkFor(duration, inside, outside, world.Disconnected)
				i.setLinkFor(duration, outside, inside, world.Disconnected)
			}
		}
	}
	if i.DrawChance(0.3) {
		i.freezeClocks(g)
	}
}

// dropInvalidations leaves the members their lease messages, so that only the refusals of the witnesses can stop them.
func (i *Injector) dropInvalidations(g cellGroup) {
	duration := i.drawLeaseTime(5, 10)
	for _, member := range g.members {
		member.DropsPayloads = true
		i.freezeFor(duration, &member.IsCatalogFrozen)
		i.process.After(duration, func() { member.DropsPayloads = false })
	}
}

// freezeClocks affects the same two failure domains in a whole run, because a lease keeps the time that its clock has lost.
func (i *Injector) freezeClocks(g cellGroup) {
	for _, member := range g.members {
		if slices.Contains(i.wrongClockSlots, int(member.Slot)) {
			member.DistortLeaseClock(0, event.Choose(i.Random, 0, 0, 0.3))
			i.process.After(i.drawLeaseTime(1, 8), func() { member.DistortLeaseClock(0, 1) })
		}
	}
}

// disturbLeaseChange treats the retirement of a witness set as a revocation of a group that has not learned of the new set.
func (i *Injector) disturbLeaseChange(revoker *world.Server, change *celllease.Change) {
	groups := i.ListCellGroups(i.ListDataShards()[0])
	switch {
	case len(change.Revoke) > 0:
		i.disturbRevocation(revoker, change.Revoke[0])
	case len(groups) == 0:
	case change.AddSet.Number > 0:
		duration := i.drawLeaseTime(4, 10)
		for _, member := range groups[0].Servers[:kv.ParityFragments] {
			i.freezeFor(duration, &i.FindCellServer(member).IsCatalogFrozen)
		}
	case change.RetireSet > 0:
		i.disturbRevocation(revoker, groups[0])
	}
}

// disturbRevocation keeps the news of a revocation from all servers but the revoker, and adds some of revocationKinds.
func (i *Injector) disturbRevocation(revoker *world.Server, group kv.Group) {
	if i.DrawChance(0.2) {
		return
	}
	duration := i.drawLeaseTime(2, 6)
	for _, server := range i.Servers {
		if server != revoker {
			i.freezeFor(duration, &server.IsCatalogFrozen)
		}
	}
	for _, server := range i.CellServers {
		i.freezeFor(duration, &server.IsCatalogFrozen)
	}
	for _, listed := range revocationKinds {
		if i.DrawChance(0.35) {
			listed.inject(i, revoker, group)
			i.Count(listed.name, revoker.GetNode())
		}
	}
}

// cutOffRevoker leaves it three members of the metadata group, which measure the wait.
func (i *Injector) cutOffRevoker(revoker *world.Server, _ kv.Group) {
	duration := i.drawLeaseTime(2, 5)
	for _, server := range i.CellServers {
		if i.DrawChance(0.9) {
			i.setLinkFor(duration, revoker.GetNode(), server.GetNode(), world.Disconnected)
		}
	}
	for _, server := range i.Servers {
		if server != revoker && slices.Contains(i.wrongClockSlots, int(server.Slot)) {
			i.setLinkFor(duration, revoker.GetNode(), server.GetNode(), world.Disconnected)
		}
	}
}

// restartWitnesses makes them forget their refusals. They start from the catalog that precedes the revocation.
func (i *Injector) restartWitnesses(revoker *world.Server, group kv.Group) {
	i.process.After(i.drawLeaseTime(0, 3), func() {
		for _, server := range i.Servers {
			if server != revoker && server.IsUp() {
				server.Crash()
				server.Start()
			}
		}
		for _, server := range i.CellServers {
			if group.Servers[server.Slot] != server.ID && server.IsUp() {
				server.Restart()
			}
		}
	})
}

func (i *Injector) advanceClocks(*world.Server, kv.Group) {
	for _, server := range i.Servers {
		if slices.Contains(i.wrongClockSlots, int(server.Slot)) {
			server.DistortLeaseClock(0, 20)
			i.process.After(i.drawLeaseTime(1, 2), func() { server.DistortLeaseClock(0, 1) })
		}
	}
}

// delayGrants delivers the last grants after the revocation has ended, sometimes to a later start of the member.
func (i *Injector) delayGrants(revoker *world.Server, group kv.Group) {
	duration, member := i.drawLeaseTime(2, 4), i.FindCellServer(event.Choose(i.Random, group.Servers[:]...))
	for from := world.Node(1); int(from) <= i.GetNodeCount(); from++ {
		i.setLinkFor(duration, from, member.GetNode(), world.Buffering)
	}
	// The revoker learns of its own change only after a request has been granted.
	i.freezeFor(i.Config.LeaseTuning.RenewalInterval, &revoker.IsCatalogFrozen)
	if i.DrawChance(0.5) {
		i.process.After(duration/2, member.Restart)
	}
}
