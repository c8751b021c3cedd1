package fault

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// spreadingAttack pauses the members of one shard, each once the last has been replaced. They then return together, some
// restored or rebooted, and reach only each other and the front ends, one of which still has their group.
type spreadingAttack struct {
	*Injector
	shard    kv.ShardID
	frontEnd *world.FrontEnd
	// victims are the members that are still to fail, and former those that have, with a backup from before the attack.
	victims, former []*world.Server
	backups         map[kv.ServerID]*world.Backup
}

// StartSpreadingAttack runs beside the drawn faults. It needs a spare server in each failure domain.
func (i *Injector) StartSpreadingAttack() {
	a := &spreadingAttack{Injector: i, shard: i.drawShard(), frontEnd: event.Choose(i.Random, i.FrontEnds...)}
	a.backups, a.frontEnd.IsMapFrozen = map[kv.ServerID]*world.Backup{}, true
	voters := i.GetMembership(a.shard).Voters
	for _, slot := range i.Random.Perm(kv.GroupSize)[:event.Choose(i.Random, kv.Quorum, kv.GroupSize)] {
		victim := i.GetServer(voters[slot].Server)
		a.victims, a.backups[victim.ID] = append(a.victims, victim), victim.TakeBackup()
	}
	a.advance()
}

func (a *spreadingAttack) advance() {
	if len(a.victims) == 0 {
		a.returnFormerMembers()
		return
	}
	victim := a.victims[0]
	if a.GetMembership(a.shard).Voters[victim.Slot].Server == victim.ID {
		// Another fault may have resumed or restarted it.
		victim.GetProcess().Pause()
	} else {
		a.victims, a.former = a.victims[1:], append(a.former, victim)
	}
	a.process.After(a.DrawDuration(a.Config.Tuning.ElectionTimeout), a.advance)
}

func (a *spreadingAttack) returnFormerMembers() {
	var nodes []world.Node
	for _, server := range a.former {
		nodes = append(nodes, server.GetNode())
		switch {
		case a.DrawChance(0.5) && a.restore(server, a.backups[server.ID], world.MachineWithoutStale):
			a.Count("restored former members", server.GetNode())
		case a.DrawChance(0.5):
			server.Reboot()
			a.crash(server)
		default:
			server.GetProcess().Resume()
		}
	}
	a.Count("returns of a former quorum", nodes[0])
	if a.shard == kv.CatalogShard {
		a.Count("metadata groups that moved away", nodes[0])
	}
	a.separateServers(nodes, world.Disconnected)
	a.process.After(a.maxDuration, func() {
		a.separateServers(nodes, world.Connected)
		a.frontEnd.IsMapFrozen = false
	})
}
