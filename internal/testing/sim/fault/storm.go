package fault

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// StartEvacuationStorm replaces the drawn faults by those of an overloaded fleet: members stall until they are evacuated
// and then take slots back, and leaders fail during membership changes. It destroys no data, so no server may retire its disk.
func (i *Injector) StartEvacuationStorm() {
	stall := kind{"stalls in an evacuation storm", (*Injector).stallMember}
	i.enabled = []kind{stall, stall, slotMove}
	i.maxGap = i.Config.Tuning.ElectionTimeout * event.Choose[time.Duration](i.Random, 24, 48)
	versions := map[kv.ShardID]kv.Index{}
	for _, server := range i.Servers {
		server.OnDiskStep = func(memdisk.Step) error {
			for _, id := range i.Shards {
				if status, _ := server.GetStatus(id); status.Leading && status.Membership.Version > versions[id] {
					versions[id] = status.Membership.Version
					i.disruptMembershipChange(server, &status.Membership)
				}
			}
			return nil
		}
	}
}

// stallMember pauses a voter for longer than an evacuation takes. It loses the first messages, as with a full queue, and
// receives the later ones when it resumes.
func (i *Injector) stallMember(server *world.Server) bool {
	member, timeout := i.GetServer(i.GetMembership(i.drawShard()).Voters[server.Slot].Server), i.Config.Tuning.ElectionTimeout
	nodes, process := []world.Node{member.GetNode()}, member.GetProcess()
	process.Pause()
	i.separateServers(nodes, world.Disconnected)
	i.process.After(i.DrawDuration(20*timeout), func() { i.separateServers(nodes, world.Connected) })
	i.process.After(10*timeout+i.DrawDuration(20*timeout), process.Resume)
	return true
}

// disruptMembershipChange sometimes drops the responses of one voter, which then misses commits, and partitions the leader soon afterwards.
func (i *Injector) disruptMembershipChange(leader *world.Server, applied *shard.Membership) {
	if !applied.IsChanging() || i.DrawChance(0.5) {
		return
	}
	follower := world.Node(event.Choose(i.Random, applied.Voters[:]...).Server)
	i.setLinks(func(from, to world.Node) bool { return from == follower && to == leader.GetNode() })
	i.process.After(i.DrawDuration(2*i.Config.Tuning.ElectionTimeout), func() { i.partition(leader) })
}
