package concurrent

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/testing/sim"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/fault"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	gatewayCount = 2
	// startTime is the Unix time at which a run starts.
	startTime          = 1_800_000_000
	faultPhaseDuration = 20 * time.Second
	// progressTimeout is the virtual time in which a cluster with a quorum must complete a step. A killed `zone rebuild` delays
	// other commands and renewals until its lease has expired.
	progressTimeout = catalog.ReservationTimeout + 2*time.Minute
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 36, "the number of seeds")
)

// requiredEvents lists what the seeds must reach together.
var requiredEvents = []string{
	"acknowledged updates", "updates in joint transactions", "SOA prerequisites with NOERROR", "SOA prerequisites with NXRRSET",
	"zone sign beside updates", "zone rebuild beside updates", "serials", "verified transfers", "moves of a stalled service",
	"renewals beside two faulty domains", "rejected updates",
}

// simulation is one run. Only the world's goroutine uses the fields that are not safe for concurrent use.
type simulation struct {
	bridge
	genesis *catalog.State
	// newest holds the newest catalog that any process has had.
	newest  *catalog.Cache
	logger  *slog.Logger
	signers memorySigners
	ledger  ledger
	// contents maps each serial that was transferred to its sorted records.
	contents sync.Map
	// updatePause is the longest wait of a client between two updates.
	updatePause                           time.Duration
	areCommandsStopped, areClientsStopped atomic.Bool
	runningCommandCount                   atomic.Int64
	goroutines                            sync.WaitGroup

	processes [gatewayCount + kv.GroupSize]*process
	// isolatedMembers see only each other's services, so that each service runs twice.
	isolatedMembers world.SlotSet
	events          []string
}

func (s *simulation) fail(err error) {
	if err != nil {
		s.post(func() { s.world.Fail(err) })
	}
}

func (s *simulation) countEvent(name string) { s.post(func() { s.world.Counts[name]++ }) }

func (s *simulation) recordEvent(format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	s.post(func() { s.events = append(s.events, fmt.Sprintf("%8.3f %s", s.world.Now().Seconds(), text)) })
}

func newSimulation(seed uint64) *simulation {
	scheduler := event.NewScheduler(seed)
	random := scheduler.Random
	group := kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}
	config := world.Config{
		ServerCount: kv.GroupSize + random.IntN(2), FrontEndCount: gatewayCount + kv.GroupSize, Groups: []kv.Group{group, group, group},
		Tuning: shard.GetDefaultTuning(), Evaluate: update.Evaluate, MakeHint: zone.MakeHint,
		SyncDelay: event.Choose(random, time.Millisecond, 10*time.Millisecond),
	}
	config.Tuning.ScrubPause, config.Tuning.LearnerTimeout = world.DisabledScrubPause, 10*time.Second
	if sim.HasCells(seed) {
		// Both gateways are in the cell, and the services run in the core.
		roundTrip := event.Choose(random, 0, 20*time.Millisecond, 100*time.Millisecond)
		config.Cells = []world.CellConfig{{ServerCount: kv.GroupSize + 1, FrontEnds: []int{0, 1}, RoundTrip: roundTrip}}
		config.MemberTuning, config.IsUndecided, config.MakeHint = cellmember.GetDefaultTuning(), transaction.IsUndecided, update.MakeHint
	}
	s := &simulation{updatePause: event.Choose(random, 500*time.Millisecond, 2*time.Second)}
	s.world = world.New(scheduler, config)
	s.genesis, s.logger = workload.MakeGenesis(s.world), s.newLogger()
	s.genesis.Signers = group.Servers[:]
	s.newest = catalog.NewCache(s.genesis)
	s.runTick()
	s.updateServices()
	return s
}

// requireProgress repeats step on the last gateway until it succeeds. A timeout is a violation.
func (s *simulation) requireProgress(description string, step func(context.Context, *process) error) {
	var isDone atomic.Bool
	p := s.processes[gatewayCount-1]
	s.recordEvent("== %s", description)
	p.startGoroutine(func(ctx context.Context) {
		for ctx.Err() == nil && !isDone.Load() {
			stepContext, cancel := context.WithTimeout(ctx, operationTimeout)
			err := step(stepContext, p)
			cancel()
			if err != nil {
				s.recordEvent("%s: %v", description, err)
				time.Sleep(time.Second)
			}
			isDone.Store(err == nil)
		}
	})
	if !s.world.RunUntil(progressTimeout, isDone.Load) {
		s.world.Fail(fmt.Errorf("%w: %s does not finish in %v", world.ErrLiveness, description, progressTimeout))
	}
}

func (s *simulation) restartFrontEnds() {
	for _, f := range s.world.FrontEnds {
		f.Restart()
		s.startProcess(f)
	}
}

func (s *simulation) runFaultPhase() {
	w := s.world
	w.Network.Conditions = world.Conditions{
		Delay: event.Choose(w.Random, time.Millisecond, 8*time.Millisecond), LossRate: event.Choose(w.Random, 0, 0.01),
		DuplicationRate: event.Choose(w.Random, 0, 0.01), LongDelayRate: event.Choose(w.Random, 0, 0.01), LongDelay: time.Second,
	}
	injector := fault.Start(w, s.startProcess)
	for range faultPhaseDuration / time.Second {
		if w.DrawChance(0.3) {
			s.isolatedMembers = event.Choose(w.Random, 0, world.SlotSet(w.Random.IntN(1<<kv.GroupSize)))
		}
		w.RunFor(time.Second)
		w.CheckDurability()
	}
	injector.Stop()
	s.isolatedMembers = 0
	s.areCommandsStopped.Store(true)
	w.Heal()
}

// breakDomain gives the servers of slot, and the member that runs their services, one lasting fault.
func (s *simulation) breakDomain(slot kv.Slot) {
	w, member := s.world, s.world.FrontEnds[gatewayCount+int(slot)]
	cutLinks := func(node world.Node, isInbound, isOutbound bool) {
		for other := world.Node(1); other <= w.FrontEnds[len(w.FrontEnds)-1].Node; other++ {
			if isInbound {
				w.Network.SetLink(other, node, world.Disconnected)
			}
			if isOutbound {
				w.Network.SetLink(node, other, world.Disconnected)
			}
		}
	}
	kind := event.Choose(w.Random, "crash", "pause", "deaf", "mute", "no datagrams", "low disk", "full disk", "stalled disk")
	s.recordEvent("== domain %d: %s", slot, kind)
	switch kind {
	case "crash":
		member.Restart()
		s.stopProcess(gatewayCount + int(slot))
	case "pause":
		member.GetProcess().Pause()
		s.isolatedMembers = s.isolatedMembers.With(slot) // It answers no poll for its services.
	case "deaf", "mute", "no datagrams":
		cutLinks(member.Node, kind != "mute", kind == "mute")
	}
	for _, server := range w.Servers {
		if server.Slot != slot {
			continue
		}
		switch kind {
		case "crash":
			server.Crash()
		case "pause":
			server.GetProcess().Pause()
		case "deaf", "mute":
			cutLinks(server.GetNode(), kind == "deaf", kind == "mute")
		case "low disk":
			server.Disk.Pressure = shard.PressureRefusesImports
		case "full disk":
			server.Disk.Pressure = shard.PressureRefusesGrowth
		case "stalled disk":
			server.OnDiskStep = func(step memdisk.Step) error {
				if step == memdisk.BeforeSync {
					w.GetTask().Sleep(5 * time.Second)
				}
				return nil
			}
		}
	}
}

// runDegradedPhase requires updates, serials, transfers and renewals while two domains are faulty. One of them runs the sequencer.
func (s *simulation) runDegradedPhase() {
	w := s.world
	// The members converge only without writes.
	for _, f := range w.FrontEnds {
		f.GetProcess().Pause()
	}
	w.AwaitConvergence()
	w.Heal()
	denial := event.Choose(w.Random, denials...)
	s.requireProgress("signing", func(ctx context.Context, p *process) error {
		if _, err := p.Zones.Catalog.Refresh(ctx); err != nil {
			return err
		}
		// A controller whose clock jumps spares most seeds the wait for a lease, and aborts a command that still runs.
		if err := workload.AbortEverything(ctx, p.store, p.Zones.Catalog.GetCache()); err != nil {
			return err
		}
		if p.runningCommandCount.Load() > 0 {
			return errors.New("a command is still running")
		}
		if served, err := p.findZone(ctx); err != nil || served.Signing != nil {
			return err
		}
		return p.signZone(ctx, denial)
	})
	var first kv.Slot
	for slot, member := range s.processes[gatewayCount:] {
		if member.services[0].GetState().IsRunning {
			first = kv.Slot(slot)
		}
	}
	s.breakDomain(first)
	s.breakDomain((first + 1 + kv.Slot(event.Choose(w.Random, 0, w.Random.IntN(kv.GroupSize-1)))) % kv.GroupSize)
	// This leaves transactions and locks behind.
	w.RunFor(w.DrawDuration(time.Second))
	w.FrontEnds[0].Restart()
	s.startProcess(w.FrontEnds[0])
	lastOldExpiry := time.Now().Unix() + validitySeconds
	s.requireProgress("the renewal of every signature", func(ctx context.Context, p *process) error {
		if err := p.applyUpdate(ctx, p.ledger.beginAddition(), "add").Err; err != nil {
			return err
		}
		firstExpiry, err := p.checkTransfer(ctx)
		if err == nil && firstExpiry <= max(lastOldExpiry, time.Now().Unix()) {
			err = fmt.Errorf("a signature expires in %d s", firstExpiry-time.Now().Unix())
		}
		return err
	})
	w.Counts["renewals beside two faulty domains"]++
	w.CheckDurability()
}

func (s *simulation) run() {
	s.areClientsStopped.Store(true)
	s.restartFrontEnds()
	s.requireProgress("the import", func(ctx context.Context, p *process) error { return p.importZone(ctx) })
	s.areClientsStopped.Store(false)
	s.restartFrontEnds()
	s.runFaultPhase()
	if s.world.Err() == nil {
		s.runDegradedPhase()
	}
	for index := range s.processes {
		s.stopProcess(index)
	}
	s.world.Close()
	s.goroutines.Wait()
	time.Sleep(time.Hour) // The cleanups of transactions end at their timeouts.
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]uint64{}
	t.Cleanup(func() {
		t.Log(totals)
		for _, name := range requiredEvents {
			if totals[name] == 0 && *seedCount > 1 {
				t.Errorf("count of %q = 0 in %d seeds, expected at least 1", name, *seedCount)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Unix(startTime, 0)))
				s := newSimulation(seed)
				s.run()
				if err := s.world.Err(); err != nil {
					t.Errorf("%v\nevents:\n%s", err, strings.Join(s.events, "\n"))
				}
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range s.world.Counts {
					totals[name] += count
				}
			})
		})
	}
}
