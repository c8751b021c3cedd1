package fault

import (
	"time"

	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The faults of this file first keep the core's messages from two members of a cell group, which go on serving outdated values.
// A mistake of any third member then makes a stale quorum.

// setLinksFromCore sets the links from the servers of the core to members.
func (i *Injector) setLinksFromCore(members []*world.CellServer, state world.LinkState) {
	for _, server := range i.Servers {
		for _, member := range members {
			i.Network.SetLink(server.GetNode(), member.GetNode(), state)
		}
	}
}

// runSteps runs each step up to maxGap after the last.
func (i *Injector) runSteps(maxGap time.Duration, steps ...func()) {
	if steps[0](); len(steps) > 1 {
		i.process.After(maxGap/4+i.DrawDuration(maxGap*3/4), func() { i.runSteps(maxGap, steps[1:]...) })
	}
}

// forgetBeforeCommit pauses a third member, so that entries wait which the fourth has acknowledged. The fourth is then
// filled again, after a restart or for a repair, and only then do the entries commit.
func (i *Injector) forgetBeforeCommit(g cellGroup) {
	outdated, paused, refilled := g.members[:2], g.members[2].GetProcess(), g.members[3]
	i.runSteps(4*i.Config.Tuning.ElectionTimeout,
		func() {
			i.setLinksFromCore(outdated, world.Disconnected)
			paused.Pause()
		},
		event.Choose(i.Random, refilled.Restart, func() { refilled.Refill(g.shard) }),
		func() {},
		func() {
			if paused.Resume(); i.DrawChance(0.5) {
				i.setLinksFromCore(g.members[3:4], world.Disconnected)
			}
		},
		func() { i.setLinksFromCore(g.members, world.Connected) })
}

// restartBesideDeposedLeader is the schedule in which a fence matters most. The leader is paused and cut off with two members of the
// cell, while the others go on. A third member then restarts on that side, and the leader resumes.
func (i *Injector) restartBesideDeposedLeader(g cellGroup) {
	side, restarted, resume := listNodes(g.members[:2]), g.members[2], func() {}
	for _, server := range i.Servers {
		if status, _ := server.GetStatus(g.shard); status.Leading {
			server.GetProcess().Pause()
			side, resume = append(side, server.GetNode()), server.GetProcess().Resume
		} else if server.Slot == restarted.Slot {
			// It fills the restarted member.
			side = append(side, server.GetNode())
		}
	}
	i.runSteps(12*i.Config.Tuning.ElectionTimeout,
		func() { i.separateServers(side, world.Disconnected) },
		func() {
			i.separateServers(side, world.Connected)
			side = append(side, restarted.GetNode())
			i.separateServers(side, world.Disconnected)
			restarted.Restart()
			resume()
		},
		func() { i.separateServers(side, world.Connected) })
}

// outdateTwoMembers lasts longer than other faults, since updates go on.
func (i *Injector) outdateTwoMembers(g cellGroup) {
	i.runSteps(2*i.maxDuration,
		func() { i.setLinksFromCore(g.members[:2], world.Disconnected) },
		func() { i.setLinksFromCore(g.members[:2], world.Connected) })
}
