package sim

import (
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The kinds of operation, named as World.Counts counts them.
const (
	move           = "interrupted moves"
	drain          = "interrupted drains"
	replacement    = "interrupted replacements"
	reinstallation = "interrupted reinstallations"
)

const (
	maxInterruptionCount = 4
	// maxStepCount is about the number of disk steps, on all servers together, of an operation that is not interrupted.
	maxStepCount = 120
)

// operation gives target the slot that source has in shards. The two are equal in a reinstallation.
type operation struct {
	*simulation
	kind           string
	source, target *world.Server
	shards         []kv.ShardID
	// rebootable lists the servers that may lose power. Beside a lost disk that is only one, because two rebooted members
	// would wait for `node confirm`.
	rebootable []*world.Server
}

// runOperationPhase interrupts an operation on the converged cluster. It must then finish by the repetition of its command alone.
func (s *simulation) runOperationPhase() {
	o := s.drawOperation()
	s.Tracef("== %s: shards %v from server %d to server %d", o.kind, o.shards, o.source.ID, o.target.ID)
	s.Counts[o.kind]++
	s.IsOperatorAbsent = true
	switch o.kind {
	case replacement:
		o.source.Crash()
	case reinstallation:
		o.source.Restore(&world.Backup{}, world.MachineWithoutStale)
		o.source.Reboot()
	}
	for range 1 + s.Random.IntN(maxInterruptionCount) {
		o.startServers()
		o.sendCommand()
		o.interrupt()
		s.RunFor(s.DrawDuration(4 * s.Config.Tuning.ElectionTimeout))
		s.CheckDurability()
	}
	o.startServers()
	for deadline := s.Now() + progressTimeout; !o.isFinished() && s.Err() == nil; s.RunFor(s.Config.Tuning.ElectionTimeout) {
		if o.sendCommand(); s.Now() >= deadline {
			s.Fail(fmt.Errorf("%w: %s: server %d has not taken the shards %v in %v%s", world.ErrLiveness, o.kind, o.target.ID, o.shards,
				progressTimeout, s.describeShards()))
		}
	}
	s.Heal()
	s.AwaitConvergence()
	s.requireProgress("service after the operation", s.workload.Probe)
}

func (s *simulation) drawOperation() *operation {
	id := event.Choose(s.Random, s.Shards...)
	voters, target := s.GetMembership(id).Voters, event.Choose(s.Random, s.Servers...)
	spares := slices.DeleteFunc(slices.Clone(s.Servers), func(server *world.Server) bool { return voters[server.Slot].Server == server.ID })
	if len(spares) > 0 && s.DrawChance(0.9) {
		target = event.Choose(s.Random, spares...)
	}
	o := &operation{simulation: s, kind: reinstallation, source: s.GetServer(voters[target.Slot].Server), target: target, rebootable: s.Servers}
	if o.source != target {
		o.kind = event.Choose(s.Random, move, drain, replacement)
	}
	o.shards = slices.DeleteFunc(slices.Clone(s.Shards), func(other kv.ShardID) bool {
		return s.GetMembership(other).Voters[target.Slot].Server != o.source.ID || (o.kind == move && other != id)
	})
	if o.kind == replacement || o.kind == reinstallation {
		o.rebootable = []*world.Server{event.Choose(s.Random, s.Servers...)}
	}
	return o
}

// startServers ends the faults. A replaced server stays down.
func (o *operation) startServers() {
	for _, server := range o.Servers {
		if server.Disk.Pressure = shard.PressureNone; o.kind != replacement || server != o.source {
			server.Start()
		}
	}
}

// sendCommand does what the controller does. A reinstalled server needs no command.
func (o *operation) sendCommand() {
	for _, id := range o.shards {
		if m := o.GetMembership(id); m.Voters[o.target.Slot].Server != o.target.ID {
			o.target.Call(func(host *shard.Host) { _ = host.Adopt(id, m.GetGroup()) }) // The command is repeated after a refusal.
		}
	}
}

func (o *operation) isFinished() bool {
	return !slices.ContainsFunc(o.shards, func(id kv.ShardID) bool {
		status, _ := o.target.GetStatus(id)
		return !status.Serving
	})
}

// interrupt injects one fault at a random disk step.
func (o *operation) interrupt() {
	remainingCount, crashesInStep := 1+o.Random.IntN(1+o.Random.IntN(maxStepCount)), o.DrawChance(0.3)
	for _, server := range o.Servers {
		server.OnExit = nil
		server.OnDiskStep = func(memdisk.Step) error {
			if remainingCount--; remainingCount == 0 && crashesInStep {
				server.CrashFromTask()
			}
			return nil
		}
	}
	o.RunUntil(10*o.Config.Tuning.ElectionTimeout, func() bool { return remainingCount <= 0 })
	if !o.isFinished() {
		o.Counts["faults during an operation"]++
	}
	fault, share := o.Random.IntN(3), event.Choose(o.Random, 0.3, 1)
	for _, server := range o.Servers {
		server.OnDiskStep = nil
		switch {
		case !o.DrawChance(share):
		case fault == 0:
			server.Disk.Pressure = event.Choose(o.Random, shard.PressureRefusesImports, shard.PressureRefusesGrowth)
		case fault == 1 && slices.Contains(o.rebootable, server):
			server.CutPower()
		default:
			server.Crash()
		}
	}
}
