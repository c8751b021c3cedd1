package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/fault"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	// The shares of the seeds that use the DNS layers, large values, and a phase with 2 domains down.
	zoneWorkloadRate, largeValueRate, degradedPhaseRate = 0.27, 0.01, 0.3
	// operationPhaseRate is the share of the seeds that end with an interrupted operation.
	operationPhaseRate = 0.5
	// answerWorkloadShare is the share of the seeds with the DNS layers that compare whole responses.
	answerWorkloadShare = 0.25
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

// simulation is one run of a workload on a world.
type simulation struct {
	*world.World
	workload workload.Workload
	// readPause and writePause are the longest waits of a client between two operations.
	readPause, writePause time.Duration
	areClientsStopped     bool
}

// Run simulates seed. trace, if not nil, receives a line for each message, fault and operation.
func Run(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.requireProgress("preparation", s.workload.Prepare)
	if len(s.Cells) > 0 && s.DrawChance(0.8) {
		s.AwaitConvergence()
	}
	if s.Config.Evacuates {
		// A server that has just started takes no shard over.
		s.RunFor(16 * s.Config.Tuning.ElectionTimeout)
	}
	s.runFaultPhase()
	maxDelay := max(s.Network.Conditions.Delay, s.Network.Conditions.LongDelay)
	s.Heal()
	if s.DrawChance(degradedPhaseRate) {
		s.runDegradedPhase(maxDelay)
	}
	s.finish()
	return Result{Err: s.Err(), Digest: s.GetDigest(), Counts: s.Counts}
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	scheduler := event.NewScheduler(seed)
	random := scheduler.Random
	config := drawConfig(random)
	if HasCells(seed) {
		drawCells(random, &config)
	}
	if HasLeases(seed) {
		drawLeases(random, &config)
	}
	config.Trace, config.Evaluate, config.MakeHint = trace, workload.EvaluateRegister, workload.MakeRegisterHint
	usesZones := scheduler.DrawChance(zoneWorkloadRate)
	if usesZones {
		config.Evaluate, config.MakeHint, config.IsUndecided = update.Evaluate, update.MakeHint, transaction.IsUndecided
	} else {
		config.Groups[kv.CatalogShard] = kv.Group{}
	}
	s := &simulation{World: world.New(scheduler, config)}
	s.Tracef("seed %d: %d servers, groups %v, tuning %+v", seed, config.ServerCount, config.Groups, config.Tuning)
	s.Tracef("cells %+v, their tuning %+v, leases %+v", config.Cells, config.MemberTuning, config.LeaseTuning)
	s.readPause = config.Tuning.ElectionTimeout / event.Choose[time.Duration](random, 1, 4)
	s.writePause = config.Tuning.ElectionTimeout * event.Choose[time.Duration](random, 1, 2, 12) / 2
	switch {
	case usesZones && s.DrawChance(answerWorkloadShare):
		s.workload = workload.NewAnswers(s.World, event.Choose(random, "", dnssec.NSEC3OptOut, dnssec.NSEC3, dnssec.NSEC))
	case usesZones:
		s.workload = workload.NewZones(s.World)
	case s.DrawChance(largeValueRate):
		// Enough data for several pages of the production size.
		s.workload = workload.NewRegisters(s.World, 16, 48<<10)
	default:
		s.workload = workload.NewRegisters(s.World, event.Choose(random, 1, 3, 8), event.Choose(random, 2, 100, 2000))
	}
	return s
}

// requireProgress repeats attempt until it succeeds. A timeout is a violation.
func (s *simulation) requireProgress(phase string, attempt func(*world.FrontEnd) bool) {
	s.requireProgressAt(s.FrontEnds[0], phase, attempt)
}

func (s *simulation) requireProgressAt(f *world.FrontEnd, phase string, attempt func(*world.FrontEnd) bool) {
	isDone := false
	s.Tracef("== %s", phase)
	f.GetProcess().Go(func() {
		for !attempt(f) {
			s.GetTask().Sleep(s.Config.Tuning.ElectionTimeout)
		}
		isDone = true
	})
	if !s.RunUntil(progressTimeout, func() bool { return isDone }) {
		s.Fail(fmt.Errorf("%w: %s does not finish in %v%s", world.ErrLiveness, phase, progressTimeout, s.describeShards()))
	}
}

func (s *simulation) describeShards() (text string) {
	for _, id := range s.Shards {
		text += fmt.Sprintf("\n shard %d:%s", id, s.DescribeShard(id))
	}
	return text
}

func (s *simulation) startClients(f *world.FrontEnd) {
	start := func(isWrite bool, pause time.Duration) {
		f.GetProcess().Go(func() {
			for s.GetTask().Sleep(s.DrawDuration(pause)); !s.areClientsStopped; s.GetTask().Sleep(s.DrawDuration(pause)) {
				// Bursts make operations overlap, and pauses let groups go quiescent.
				for more := true; more; more = s.DrawChance(0.5) {
					s.workload.RunOperation(f, isWrite)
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
	injector := fault.Start(s.World, s.startClients)
	stepCount := event.Choose(s.Random, 12, 24, 24, 60)
	if s.Config.Evacuates {
		stepCount += 40 // An evacuation takes about half of these.
	}
	if s.Config.ServerCount == 2*kv.GroupSize {
		injector.StartSpreadingAttack()
		stepCount += 300
	}
	if s.Config.ServerCount == stormServerCount {
		injector.StartEvacuationStorm()
		stepCount += 200
	}
	if s.HasLeases() {
		stepCount += int(leasePhaseLength * 2 * s.Config.LeaseTuning.LeaseDuration / s.Config.Tuning.ElectionTimeout)
	}
	for range stepCount {
		s.RunFor(s.DrawDuration(s.Config.Tuning.ElectionTimeout))
		s.CheckDurability()
	}
	injector.Stop()
	s.areClientsStopped = true
}

// runDegradedPhase requires service while 2 failure domains are down, which include every domain
// with an unrepaired loss. maxDelay is the longest delay of a message that is still in flight.
func (s *simulation) runDegradedPhase(maxDelay time.Duration) {
	var down world.SlotSet
	for _, id := range s.Shards {
		down |= s.GetLostSlots(id)
	}
	for down.Count() < kv.ParityFragments {
		down = down.With(kv.Slot(s.Random.IntN(kv.GroupSize)))
	}
	if down.Count() > kv.ParityFragments {
		return
	}
	for _, server := range s.Servers {
		if down.Contains(server.Slot) {
			server.Crash()
		}
	}
	s.degradeCells()
	// A rebooted server may wait for the members that are down. One whose process was only killed must resume by itself.
	// The confirmation follows the last messages of the crashed servers, because it waives no member that answers after it.
	isProbeDone := false
	s.After(maxDelay, func() {
		for _, server := range s.Servers {
			if !down.Contains(server.Slot) && !isProbeDone {
				server.ConfirmNotRestored()
			}
		}
	})
	s.requireProgress(fmt.Sprintf("service without the slots %05b", down), s.workload.Probe)
	s.requireServingCells()
	isProbeDone = true
	s.Counts["probes with 2 domains down"]++
	s.CheckDurability()
	s.Heal()
}

// finish requires the healed cluster to converge and to serve, checks the history and releases the world.
func (s *simulation) finish() {
	s.AwaitConvergence()
	s.CheckDurability()
	if !s.IsScrubEnabled() {
		s.CheckQuiescent()
	}
	s.requireProgress("service after the faults", s.workload.Probe)
	s.CheckDurability()
	if s.Err() == nil && s.DrawChance(operationPhaseRate) {
		s.runOperationPhase()
		s.CheckDurability()
	}
	if len(s.Cells) > 0 && s.Err() == nil {
		s.runCellPhases()
	}
	s.Close()
	if s.Err() == nil {
		s.Fail(s.workload.Check())
	}
}
