// Package sim runs the production protocol code in a deterministic simulation. A seed selects a
// cluster, a workload and a sequence of faults; the same seed always gives the same run.
package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/sim/event"
	"github.com/stripedns/stripedns/internal/sim/world"
)

const (
	// faultPhaseTimeouts is the length of the fault phase, in election timeouts.
	faultPhaseTimeouts = 30
	// progressTimeout is the virtual time in which a cluster with a quorum must serve a probe.
	progressTimeout = 2 * time.Minute
)

// Result describes one run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Digest is a hash of the times and contents of all delivered messages.
	Digest uint64
	// Counts counts the faults, operations and protocol events by name.
	Counts map[string]uint64
}

// workload drives the cluster and records what its clients see. A method with a front end runs in
// a task of that front end.
type workload interface {
	// prepare writes the initial data, and reports whether it succeeded.
	prepare(*world.FrontEnd) bool
	// runOperation performs one random operation.
	runOperation(f *world.FrontEnd, isWrite bool)
	// probe reads all data and writes some, and reports whether every operation succeeded.
	probe(*world.FrontEnd) bool
	// check verifies the recorded history.
	check() error
}

// simulation is one run of a workload on a world.
type simulation struct {
	*world.World
	workload workload
	// readPause and writePause are the longest waits of a client between two operations.
	readPause, writePause time.Duration
	areClientsStopped     bool
}

// Run simulates seed. trace, if not nil, receives a line for each message, fault and operation.
func Run(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.requireProgress("preparation", s.workload.prepare)
	s.runFaultPhase()
	s.Heal()
	if s.DrawChance(0.3) {
		s.runDegradedPhase()
	}
	s.finish()
	return Result{Err: s.Err(), Digest: s.GetDigest(), Counts: s.Counts}
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	scheduler := event.NewScheduler(seed)
	random := scheduler.Random
	config := drawConfig(random)
	config.Trace, config.Evaluate = trace, evaluateRegister
	s := &simulation{World: world.New(scheduler, config)}
	s.Tracef("seed %d: %d servers, groups %v, tuning %+v", seed, config.ServerCount, config.Groups, config.Tuning)
	s.readPause = config.Tuning.ElectionTimeout / event.Choose[time.Duration](random, 1, 4)
	s.writePause = config.Tuning.ElectionTimeout * event.Choose[time.Duration](random, 1, 4, 16)
	if s.DrawChance(0.02) {
		// Enough data for several pages of the production size.
		s.workload = newRegisterWorkload(s.World, 24, 48<<10)
	} else {
		s.workload = newRegisterWorkload(s.World, event.Choose(random, 2, 6, 12), event.Choose(random, 2, 100, 2000))
	}
	return s
}

// requireProgress repeats attempt until it succeeds. A timeout is a violation.
func (s *simulation) requireProgress(phase string, attempt func(*world.FrontEnd) bool) {
	f, isDone := s.FrontEnds[0], false
	s.Tracef("== %s", phase)
	f.GetProcess().Go(func() {
		for !attempt(f) {
			s.GetTask().Sleep(s.Config.Tuning.ElectionTimeout)
		}
		isDone = true
	})
	if !s.RunUntil(progressTimeout, func() bool { return isDone }) {
		var shards string
		for index := range s.Config.Groups {
			shards += fmt.Sprintf("\n shard %d:%s", index, s.DescribeShard(model.ShardID(index)))
		}
		s.Fail(fmt.Errorf("%w: %s does not finish in %v%s", world.ErrLiveness, phase, progressTimeout, shards))
	}
}

func (s *simulation) startClients(f *world.FrontEnd) {
	start := func(isWrite bool, pause time.Duration) {
		f.GetProcess().Go(func() {
			for s.GetTask().Sleep(s.DrawDuration(pause)); !s.areClientsStopped; s.GetTask().Sleep(s.DrawDuration(pause)) {
				// Bursts make operations overlap, and pauses let groups go quiet.
				for more := true; more; more = s.DrawChance(0.5) {
					s.workload.runOperation(f, isWrite)
				}
			}
		})
	}
	for range 2 {
		start(false, 4*s.readPause)
		start(true, 4*s.writePause)
	}
}

func (s *simulation) runFaultPhase() {
	s.Network.Conditions = drawConditions(s.Random, s.Config.Tuning)
	s.Tracef("== fault phase: %+v", s.Network.Conditions)
	for _, f := range s.FrontEnds {
		s.startClients(f)
	}
	injector := startInjector(s.World, s.startClients)
	for range 2 * faultPhaseTimeouts {
		s.RunFor(s.DrawDuration(s.Config.Tuning.ElectionTimeout))
		s.CheckDurability()
	}
	injector.stop()
	s.areClientsStopped = true
}

// runDegradedPhase requires service while 2 failure domains are down, which include every domain
// with an unrepaired loss.
func (s *simulation) runDegradedPhase() {
	var down world.SlotSet
	for index := range s.Config.Groups {
		down |= s.GetLostSlots(model.ShardID(index))
	}
	for down.Count() < model.ParityFragments {
		down = down.With(model.Slot(s.Random.IntN(model.GroupSize)))
	}
	if down.Count() > model.ParityFragments {
		return
	}
	for _, server := range s.Servers {
		if down.Contains(server.Slot) {
			server.Crash()
		}
	}
	s.requireProgress(fmt.Sprintf("service without the slots %05b", down), s.workload.probe)
	s.Counts["probes with 2 domains down"]++
	s.CheckDurability()
	s.Heal()
}

// finish requires the healed cluster to converge and to serve, checks the history and releases the world.
func (s *simulation) finish() {
	s.AwaitConvergence()
	s.CheckDurability()
	if !isScrubEnabled(s.World) {
		s.CheckQuiet()
	}
	s.requireProgress("service after the faults", s.workload.probe)
	s.CheckDurability()
	s.Close()
	if s.Err() == nil {
		s.Fail(s.workload.check())
	}
}
