// Package fault injects random faults into a simulated cluster, within the limits that its promises cover.
package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// kind injects one fault at server, or returns false if the promises do not cover it now.
type kind struct {
	name   string
	inject func(*Injector, *world.Server) bool
}

var slotMove = kind{"slot moves", (*Injector).moveSlot}

// kinds lists every kind of fault. Safety must hold under any number of the transient ones; the
// world limits the faults that lose data to kv.ParityFragments for each shard.
var kinds = []kind{
	{"crashes", (*Injector).crash},
	{"reboots", func(i *Injector, s *world.Server) bool {
		s.Reboot()
		return i.crash(s)
	}},
	{"confirmations by the operator", func(_ *Injector, s *world.Server) bool { return s.ConfirmNotRestored() }},
	{"crashes in a flush", (*Injector).crashInFlush},
	{"power losses of all servers", (*Injector).cutAllPower},
	{"disk errors", (*Injector).failDisk},
	{"disk stalls", (*Injector).stallDisk},
	{"disks that fill up", (*Injector).fillDisks},
	{"pauses", (*Injector).pause},
	{"partitions", (*Injector).partition},
	{"partitions in a flush", (*Injector).partitionInFlush},
	{"link faults", (*Injector).breakLinks},
	{"emptied disks", func(i *Injector, s *world.Server) bool { return i.restore(s, &world.Backup{}, world.DirectoryOnly) }},
	{"new machines", func(i *Injector, s *world.Server) bool {
		return i.restore(s, &world.Backup{}, world.MachineWithoutStale)
	}},
	{"older disks", func(i *Injector, s *world.Server) bool { return i.restoreBackup(s, world.DirectoryOnly) }},
	{"machines restored with --stale", func(i *Injector, s *world.Server) bool { return i.restoreBackup(s, world.MachineWithStale) }},
	{"machines restored without --stale", func(i *Injector, s *world.Server) bool { return i.restoreBackup(s, world.MachineWithoutStale) }},
	{"machines restored beside lagging members", (*Injector).restoreBesideLaggingMembers},
	slotMove,
	{"lasting pauses", (*Injector).pauseUntilEvacuated},
	{"corrupt records", (*Injector).corrupt},
	{"front end crashes", (*Injector).restartFrontEnd},
	{"front end pauses", (*Injector).pauseFrontEnd},
	{"frozen maps", (*Injector).freezeMap},
}

// ListNames returns the names under which World.Counts counts the faults.
func ListNames() (names []string) {
	for _, listed := range slices.Concat(kinds, cellKinds, leaseKinds) {
		names = append(names, listed.name)
	}
	for _, listed := range revocationKinds {
		names = append(names, listed.name)
	}
	return names
}

// Injector draws faults from a subset of the kinds, which differs by seed, so that some seeds
// concentrate on each combination.
type Injector struct {
	*world.World
	// process holds the timers that start and end faults.
	process *event.Process
	// enabled may list a kind several times, as its weight.
	enabled      []kind
	maxGap       time.Duration
	maxDuration  time.Duration
	backups      map[kv.ServerID][]*world.Backup
	startClients func(*world.FrontEnd)
	// wrongClockSlots lists the two failure domains whose lease clocks may be wrong.
	wrongClockSlots []int
	// frozenUntil holds the end of the longest freeze of each catalog.
	frozenUntil map[*bool]time.Duration
}

// Start begins to inject faults. startClients is called for each front end that it restarts.
func Start(w *world.World, startClients func(*world.FrontEnd)) *Injector {
	timeout := w.Config.Tuning.ElectionTimeout
	i := &Injector{
		World: w, process: w.NewProcess(), backups: map[kv.ServerID][]*world.Backup{}, startClients: startClients, frozenUntil: map[*bool]time.Duration{},
		maxGap:      timeout * event.Choose[time.Duration](w.Random, 1, 2, 4, 8),
		maxDuration: timeout * event.Choose[time.Duration](w.Random, 2, 8, 24),
	}
	i.enabled = drawKinds(w.Random, kinds)
	if len(w.Cells) > 0 {
		// A seed without faults in the core has more commits for the cells to miss.
		i.enabled = append(i.enabled[:event.Choose(w.Random, 1, len(i.enabled))], drawKinds(w.Random, cellKinds)...)
	}
	if len(w.Cells) > 0 && w.DrawChance(singleCellFaultRate) {
		// A fault of several steps rarely runs to its end beside others.
		i.enabled, i.maxGap = []kind{event.Choose(w.Random, cellKinds...)}, 32*timeout
	}
	if w.HasLeases() {
		i.wrongClockSlots, w.OnLeaseChange = w.Random.Perm(kv.GroupSize)[:kv.ParityFragments], i.disturbLeaseChange
		// A revocation needs a calm period, in which a revoker and the witnesses run.
		i.enabled = append(i.enabled[:event.Choose(w.Random, 0, 1, len(i.enabled))], drawKinds(w.Random, leaseKinds)...)
		i.maxGap = w.Config.LeaseTuning.LeaseDuration * event.Choose[time.Duration](w.Random, 2, 16, 16)
	}
	// Replacements are the most intricate part of the protocol, so some seeds have many.
	for range event.Choose(w.Random, 0, len(i.enabled)/3) {
		i.enabled = append(i.enabled, slotMove)
	}
	for _, server := range w.Servers {
		server.OnExit = func() { i.afterFault(server.Start) }
	}
	i.injectNext()
	return i
}

// drawKinds returns a random subset of candidates that is not empty, each repeated by its weight.
func drawKinds(random *rand.Rand, candidates []kind) (drawn []kind) {
	for len(drawn) == 0 {
		for _, candidate := range candidates {
			for range event.Choose(random, 0, 0, 0, 1, 1, 4) {
				drawn = append(drawn, candidate)
			}
		}
	}
	return drawn
}

// Stop ends the injection. Faults in progress stay until World.Heal.
func (i *Injector) Stop() {
	i.process.Kill()
	i.OnLeaseChange = nil
	for _, server := range i.Servers {
		server.OnExit = server.Start
	}
}

func (i *Injector) injectNext() {
	copied := event.Choose(i.Random, i.Servers...)
	i.backups[copied.ID] = append(i.backups[copied.ID], copied.TakeBackup())
	if drawn, server := event.Choose(i.Random, i.enabled...), i.drawServer(); drawn.inject(i, server) {
		i.Count(drawn.name, server.GetNode())
	}
	i.process.After(i.DrawDuration(i.DrawDuration(i.maxGap)), i.injectNext)
}

func (i *Injector) drawShard() kv.ShardID { return event.Choose(i.Random, i.Shards...) }

// drawServer prefers leaders and the parties of a replacement.
func (i *Injector) drawServer() *world.Server {
	server := event.Choose(i.Random, i.Servers...)
	status, _ := server.GetStatus(i.drawShard())
	if id := event.Choose(i.Random, 0, 0, status.Leader, status.Membership.Learner.Server, status.Membership.Outgoing.Server); id != 0 {
		return i.GetServer(id)
	}
	return server
}

func (i *Injector) drawFaultDuration() time.Duration {
	return i.DrawDuration(i.DrawDuration(i.maxDuration))
}

func (i *Injector) afterFault(undo func()) { i.process.After(i.drawFaultDuration(), undo) }

func (i *Injector) crash(server *world.Server) bool {
	server.Crash()
	i.afterFault(server.Start)
	return true
}

func (i *Injector) cutAllPower(*world.Server) bool {
	if i.DrawChance(0.7) {
		return false
	}
	for _, server := range i.Servers {
		server.CutPower()
		i.afterFault(server.Start)
	}
	return true
}

// interceptDiskStep runs action at one of the server's next disk steps.
func (i *Injector) interceptDiskStep(server *world.Server, action func(memdisk.Step) error) bool {
	remaining := i.Random.IntN(16)
	server.OnDiskStep = func(step memdisk.Step) error {
		if remaining--; remaining >= 0 {
			return nil
		}
		server.OnDiskStep = nil
		return action(step)
	}
	return true
}

func (i *Injector) crashInFlush(server *world.Server) bool {
	return i.interceptDiskStep(server, func(step memdisk.Step) error {
		if step == memdisk.BeforeMarker {
			i.Count("crashes between batch and marker", server.GetNode())
		}
		server.CrashFromTask()
		return nil
	})
}

func (i *Injector) failDisk(server *world.Server) bool {
	return i.interceptDiskStep(server, func(memdisk.Step) error { return world.ErrDisk })
}

func (i *Injector) stallDisk(server *world.Server) bool {
	end := i.Now() + i.drawFaultDuration()
	server.OnDiskStep = func(step memdisk.Step) error {
		if step == memdisk.BeforeSync && i.Now() < end {
			i.GetTask().Sleep(i.DrawDuration(end - i.Now()))
		}
		return nil
	}
	return true
}

// fillDisks affects several servers, because the members of a shard store the same amount.
func (i *Injector) fillDisks(server *world.Server) bool {
	pressure := event.Choose(i.Random, shard.PressureRefusesImports, shard.PressureRefusesGrowth)
	for _, filled := range i.Servers {
		if filled == server || i.DrawChance(0.5) {
			filled.Disk.Pressure = pressure
			i.afterFault(func() { filled.Disk.Pressure = shard.PressureNone })
		}
	}
	return true
}

func (i *Injector) pause(server *world.Server) bool { return i.pauseProcess(server.GetProcess()) }

func (i *Injector) pauseFrontEnd(*world.Server) bool {
	return i.pauseProcess(event.Choose(i.Random, i.FrontEnds...).GetProcess())
}

func (i *Injector) pauseProcess(process *event.Process) bool {
	process.Pause()
	i.afterFault(process.Resume)
	return true
}

// setLinks drops or delays the messages on the selected links for the duration of one fault.
func (i *Injector) setLinks(isSelected func(from, to world.Node) bool) bool {
	state, duration := event.Choose(i.Random, world.Disconnected, world.Disconnected, world.Buffering), i.drawFaultDuration()
	for from := world.Node(1); int(from) <= i.GetNodeCount(); from++ {
		for to := world.Node(1); int(to) <= i.GetNodeCount(); to++ {
			if isSelected(from, to) {
				i.Tracef("== link %d -> %d has state %d for %v", from, to, state, duration)
				i.Network.SetLink(from, to, state)
				i.process.After(duration, func() { i.Network.SetLink(from, to, world.Connected) })
			}
		}
	}
	return true
}

// partition separates server and up to 2 other nodes from the rest, in one or both directions.
func (i *Injector) partition(server *world.Server) bool {
	side := []world.Node{server.GetNode()}
	for range i.Random.IntN(3) {
		side = append(side, world.Node(1+i.Random.IntN(i.GetNodeCount())))
	}
	// Front ends that reach both sides see members that lag behind each other.
	return i.cutOff(side, i.Random.IntN(2) == 0)
}

// cutOff separates side from the other nodes, in one or both directions.
func (i *Injector) cutOff(side []world.Node, keepsFrontEnds bool) bool {
	var isInside [world.MaxNodeCount + 1]bool
	for _, node := range side {
		isInside[node] = true
	}
	isOneWay, isOutbound := i.DrawChance(0.4), i.DrawChance(0.5)
	return i.setLinks(func(from, to world.Node) bool {
		return isInside[from] != isInside[to] && (!isOneWay || isInside[from] == isOutbound) &&
			(!keepsFrontEnds || !i.isFrontEnd(from) && !i.isFrontEnd(to))
	})
}

// partitionInFlush cuts server off just after it has changed its state, often before its peers hear of that.
func (i *Injector) partitionInFlush(server *world.Server) bool {
	return i.interceptDiskStep(server, func(memdisk.Step) error {
		i.partition(server)
		return nil
	})
}

func (i *Injector) breakLinks(*world.Server) bool {
	return i.setLinks(func(_, _ world.Node) bool { return i.DrawChance(0.2) })
}

func (i *Injector) restoreBackup(server *world.Server, restoration world.Restoration) bool {
	backups := i.backups[server.ID]
	return len(backups) > 0 && i.restore(server, event.Choose(i.Random, backups...), restoration)
}

func (i *Injector) restore(server *world.Server, backup *world.Backup, restoration world.Restoration) bool {
	if !server.CanRestore(backup) {
		return false
	}
	i.CheckDurability()
	if server.Restore(backup, restoration); i.DrawChance(0.7) {
		server.Reboot()
	}
	if i.GetLostSlots(i.drawShard()).Count() == kv.ParityFragments {
		i.Count("two lost disks in one group", server.GetNode())
	}
	i.afterFault(server.Start)
	return true
}

// restoreBesideLaggingMembers is the schedule in which a restore is hardest to detect. Two members
// of a shard are cut off while the others go on. Then server, and sometimes a second member, returns
// to its state at the time of the cut, and reaches only the two that saw nothing newer.
func (i *Injector) restoreBesideLaggingMembers(server *world.Server) bool {
	voters := i.GetMembership(i.drawShard()).Voters
	if voters[server.Slot].Server != server.ID {
		return false
	}
	others := slices.Delete(voters[:], int(server.Slot), int(server.Slot)+1)
	i.Random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	lagging := []world.Node{world.Node(others[0].Server), world.Node(others[1].Server)}
	restored := []*world.Server{server, i.GetServer(others[2].Server)}[:event.Choose(i.Random, 1, 1, 2)]
	var backups []*world.Backup
	for _, member := range restored {
		backups = append(backups, member.TakeBackup())
	}
	i.separateServers(lagging, world.Disconnected)
	i.afterFault(func() {
		i.separateServers(lagging, world.Connected)
		for index, member := range restored {
			if i.restore(member, backups[index], world.MachineWithoutStale) {
				lagging = append(lagging, member.GetNode())
			}
		}
		i.separateServers(lagging, world.Disconnected)
		i.process.After(i.maxDuration, func() { i.separateServers(lagging, world.Connected) })
	})
	return true
}

// separateServers sets the links between the servers in side and all other servers.
func (i *Injector) separateServers(side []world.Node, state world.LinkState) {
	for _, inside := range side {
		for outside := world.Node(1); int(outside) <= i.GetNodeCount(); outside++ {
			if !slices.Contains(side, outside) && !i.isFrontEnd(outside) {
				i.Network.SetLink(inside, outside, state)
				i.Network.SetLink(outside, inside, state)
			}
		}
	}
}

// moveSlot tells a server that is no member to adopt its slot, with the group that some front end knows.
func (i *Injector) moveSlot(*world.Server) bool {
	id := i.drawShard()
	voters := i.GetMembership(id).Voters
	spares := slices.DeleteFunc(slices.Clone(i.Servers), func(server *world.Server) bool { return voters[server.Slot].Server == server.ID })
	if len(spares) == 0 {
		return false
	}
	server := event.Choose(i.Random, spares...)
	group := event.Choose(i.Random, i.FrontEnds...).GetGroup(id)
	server.Call(func(host *shard.Host) { _ = host.Adopt(id, group) }) // It fails only after a disk error.
	return true
}

func (i *Injector) corrupt(server *world.Server) bool {
	keys := i.ListConfirmedKeys()
	return i.IsScrubEnabled() && len(keys) > 0 && server.Corrupt(event.Choose(i.Random, keys...), i.DrawChance(0.5))
}

func (i *Injector) restartFrontEnd(*world.Server) bool {
	frontEnd := event.Choose(i.Random, i.FrontEnds...)
	frontEnd.Restart()
	i.startClients(frontEnd)
	return true
}

func (i *Injector) freezeMap(*world.Server) bool {
	frontEnd := event.Choose(i.Random, i.FrontEnds...)
	frontEnd.IsMapFrozen = true
	i.process.After(4*i.drawFaultDuration(), func() {
		frontEnd.IsMapFrozen = false
		i.DistributeTopology()
	})
	return true
}

// pauseUntilEvacuated outlasts the failure timeout, so that the server returns during or after its replacement.
func (i *Injector) pauseUntilEvacuated(server *world.Server) bool {
	if !i.Config.Evacuates {
		return false
	}
	process, timeout := server.GetProcess(), i.Config.Tuning.ElectionTimeout
	process.Pause()
	i.process.After(10*timeout+i.DrawDuration(10*timeout), process.Resume)
	return true
}
