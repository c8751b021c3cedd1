package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// Among the seeds with cells, lostCellPhaseRate lose a cell for good. Among those with plain keys, recoveryPhaseRate recover a shard.
const lostCellPhaseRate, recoveryPhaseRate = 0.3, 0.3

// CellSeedInterval divides the seeds whose clusters have cells.
const CellSeedInterval = 3

// HasCells reports whether the cluster of seed has cells.
func HasCells(seed uint64) bool { return seed%CellSeedInterval == 0 }

// LeaseSeedInterval divides the seeds whose cells have leases.
const LeaseSeedInterval = 4 * CellSeedInterval

// leasePhaseLength is the number of leases by which their fault phase is longer.
const leasePhaseLength = 12

// HasLeases reports whether the cells of seed have leases.
func HasLeases(seed uint64) bool { return seed%LeaseSeedInterval == 0 }

// drawLeases scales the timers so that a healed cluster revokes nothing.
func drawLeases(random *rand.Rand, config *world.Config) {
	if len(config.Cells) == 1 && random.IntN(2) == 0 {
		// Only with two cells are most witnesses outside the core.
		config.Cells = append(config.Cells, world.CellConfig{ServerCount: kv.GroupSize + 1})
	}
	timeout, roundTrip := config.Tuning.ElectionTimeout, time.Duration(0)
	for _, cell := range config.Cells {
		roundTrip = max(roundTrip, cell.RoundTrip)
	}
	lease := 4*timeout + 2*roundTrip
	config.LeaseTuning = celllease.Tuning{
		LeaseDuration: lease, Margin: time.Duration(2.1 * world.MaxLeaseClockDrift * float64(lease)), RenewalInterval: lease / 3, ProbeInterval: timeout,
		GateTimeout: lease / 2, SilenceTimeout: lease / 2, SlowTimeout: lease, SettleTime: lease * event.Choose[time.Duration](random, 1, 2) / 2,
		WitnessTimeout: lease * event.Choose[time.Duration](random, 2, 20), ReturnDelay: timeout, MaxReturnDelay: 2 * lease,
	}
}

// drawCells adds one or two cells to config. Each has a front end, and a further front end is in a cell or in the core.
func drawCells(random *rand.Rand, config *world.Config) {
	config.UpgradeAt = 0
	config.Cells = make([]world.CellConfig, event.Choose(random, 1, 1, 2))
	for index := range config.Cells {
		config.Cells[index] = world.CellConfig{
			ServerCount: kv.GroupSize + event.Choose(random, 0, 1, 2),
			RoundTrip:   event.Choose(random, 0, 0, 10*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond),
		}
	}
	for rank, frontEnd := range random.Perm(config.FrontEndCount) {
		if rank >= len(config.Cells) {
			rank = random.IntN(3 * len(config.Cells))
		}
		if rank < len(config.Cells) {
			config.Cells[rank].FrontEnds = append(config.Cells[rank].FrontEnds, frontEnd)
		}
	}
	timeout := config.Tuning.ElectionTimeout
	config.Tuning.Cells = cellfeed.Tuning{
		BufferBytes: event.Choose(random, 1, 1000, 8<<20), BufferAge: timeout * event.Choose[time.Duration](random, 1, 10, 200),
		WindowBytes: event.Choose(random, 1, 1000, 256<<10), MaxLagBytes: event.Choose(random, 1, 1000, 1<<20),
		SharedWindowBytes: event.Choose(random, 1, 2<<20),
		PayloadSpacing:    event.Choose(random, 0, 100*time.Microsecond, 2*time.Millisecond), MaxInterval: 16 * time.Millisecond,
		RetryDelay: timeout / event.Choose[time.Duration](random, 5, 20), MaxRetryDelay: timeout * event.Choose[time.Duration](random, 1, 2),
	}
	config.MemberTuning = cellmember.Tuning{
		ReportInterval: timeout / event.Choose[time.Duration](random, 1, 3), FillTimeout: timeout * event.Choose[time.Duration](random, 1, 3),
		ScrubPause: timeout * event.Choose[time.Duration](random, 4, 100),
		MaxFills:   event.Choose(random, 1, 8), PageBytes: event.Choose(random, 1, 200, pagemerge.PageBytes),
	}
}

// degradeCells crashes any two failure domains of each cell, and sometimes restarts the others, which then need the core for their fills.
func (s *simulation) degradeCells() {
	for _, cell := range s.Cells {
		down, isRestarted := s.Random.Perm(kv.GroupSize)[:kv.ParityFragments], s.DrawChance(0.5)
		for _, server := range cell.Servers {
			if slices.Contains(down, int(server.Slot)) {
				server.Crash()
			} else if isRestarted {
				server.Restart()
			}
		}
	}
}

// requireServingCells waits until a quorum of each listed group answers. A probe succeeds without that, by reading the core.
func (s *simulation) requireServingCells() {
	if len(s.Cells) == 0 {
		return
	}
	s.requireProgress("service in every cell", func(*world.FrontEnd) bool {
		return !slices.ContainsFunc(s.ListDataShards(), func(id kv.ShardID) bool {
			return slices.ContainsFunc(s.ListCellGroups(id), func(group kv.Group) bool { return s.CountServing(id, group) < kv.Quorum })
		})
	})
}

// runCellPhases runs the checks that need a cluster without writes in flight, so it first ends the clients.
func (s *simulation) runCellPhases() {
	for _, f := range s.FrontEnds {
		f.Restart()
	}
	// The last messages of the clients arrive meanwhile.
	s.RunFor(20 * s.Config.Tuning.ElectionTimeout)
	s.AwaitConvergence()
	if s.DrawChance(pathFaultPhaseRate) {
		s.runPathFaultPhase()
	}
	s.runPausedCorePhase()
	if _, hasPlainKeys := s.workload.(*workload.Registers); hasPlainKeys && s.DrawChance(recoveryPhaseRate) {
		s.AwaitConvergence()
		s.runRecoveryPhase()
	}
	if s.DrawChance(lostCellPhaseRate) {
		s.runLostCellPhase()
	}
}

// runPausedCorePhase requires that the converged cells answer every unlocked key that a client has seen, while the whole core is paused.
// With leases, that needs witnesses in two cells.
func (s *simulation) runPausedCorePhase() {
	if s.HasLeases() && len(s.GetLeases().GetNewestSet().Groups) == 1 {
		return
	}
	for _, server := range s.Servers {
		server.GetProcess().Pause()
	}
	if s.HasLeases() {
		s.RunFor(2 * s.Config.LeaseTuning.LeaseDuration)
		s.Counts["leases without the core"]++
	}
	for _, f := range s.FrontEnds {
		keys := slices.DeleteFunc(s.ListConfirmedKeys(), func(key kv.Key) bool {
			_, isInCell := f.RouteInCell(key)
			return !isInCell || s.IsLocked(key)
		})
		s.requireProgressAt(f, fmt.Sprintf("reads of node %d without the core", f.Node), func(f *world.FrontEnd) bool {
			_, err := f.Read(context.Background(), keys...)
			return err == nil
		})
		s.Counts["reads in a cell while the core is paused"] += uint64(len(keys))
	}
	s.Heal()
}

// runRecoveryPhase does what `shard recover` does to a shard, without a loss of records, so that the history stays linearizable.
// Some or all cell servers are stopped first. They often start before they or the core have the catalog with the new generations.
func (s *simulation) runRecoveryPhase() {
	id, timeout := event.Choose(s.Random, s.ListDataShards()...), s.Config.Tuning.ElectionTimeout
	s.Tracef("== recovery of shard %d", id)
	s.Counts["recoveries with cells"]++
	for _, server := range s.Servers {
		server.IsCatalogFrozen = s.DrawChance(0.8)
	}
	stopChance := event.Choose(s.Random, 0, 0.5, 1)
	stopped := slices.DeleteFunc(slices.Clone(s.CellServers), func(*world.CellServer) bool { return !s.DrawChance(stopChance) })
	for _, server := range s.CellServers {
		server.IsCatalogFrozen = s.DrawChance(0.9)
	}
	for _, server := range stopped {
		server.Crash()
	}
	s.IsLossAccepted = true
	s.RecoverShard(id)
	for _, server := range stopped {
		s.After(s.DrawDuration(2*timeout), server.Start)
	}
	s.RunFor(s.DrawDuration(16 * timeout))
	for _, server := range s.Servers {
		server.IsCatalogFrozen = false
	}
	s.DistributeTopology()
	s.RunFor(s.DrawDuration(8 * timeout))
	s.requireProgress("service after the recovery", s.workload.Probe)
	s.Heal()
	// The cells must show the damage mark, and the right records behind it.
	for _, s.IsLossAccepted = range []bool{false, true} {
		s.AwaitConvergence()
	}
}

// runLostCellPhase stops a cell for good. Updates wait, and must go on after its revocation or, without leases, after the
// operator's forced deactivation, also under a new leader.
func (s *simulation) runLostCellPhase() {
	cell, timeout := event.Choose(s.Random, s.Cells...), s.Config.Tuning.ElectionTimeout
	s.Counts["lost cells"]++
	for _, server := range cell.Servers {
		server.Crash()
	}
	s.After(s.DrawDuration(8*timeout), func() {
		for _, id := range s.ListDataShards() {
			for _, group := range s.ListCellGroups(id) {
				if s.GetCell(group) == cell && !s.HasLeases() {
					s.EndGeneration(id, group, group.Servers[:])
				}
			}
		}
		restarted := event.Choose(s.Random, s.Servers...)
		restarted.Crash()
		restarted.Start()
	})
	s.requireProgress("service after the loss of a cell", s.workload.Probe)
}
