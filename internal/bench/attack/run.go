package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// The series that an attack adds to those of the main load.
const (
	// SeriesClient is lookups through the Go client, which has the addresses of all servers, and
	// those of the gateways only if every server is a target.
	SeriesClient = "client"
	// SeriesTargets is lookups sent directly to the targets. It shows the attack's effect on them.
	// During a flood of queries it asks only for existing names, and comes from many resolvers.
	SeriesTargets = "via-targets"
	// SeriesNonexistent and SeriesNewNames are those resolvers' lookups of other names.
	SeriesNonexistent = "nonexistent"
	SeriesNewNames    = "new-names"
	// SeriesTCP is lookups over one connection to each target, during a flood over TCP.
	SeriesTCP = "via-tcp"
)

const (
	clientRate, tcpRate = 1000, 100
	capacityDuration    = 4 * time.Second
	// capacityWindow is the number of lookups in flight for each front end, up to maxCapacityWindow.
	capacityWindow, maxCapacityWindow = 512, 8192
	// floodFactor is the rate of the reference flood, relative to a server's normal load.
	floodFactor = 100
	// connectRate is the default rate of a TCP connection flood.
	connectRate = 10_000
	// onsetDuration is excluded from the steady period, up to half of the attack.
	onsetDuration = 2 * time.Second
)

// run is the state of one call of Run.
type run struct {
	options  *Options
	fleet    *fleet
	attacker attacker
	monitor  *monitor.Monitor
	// sites is nil without Options.CellRoundTrips.
	sites  *Sites
	record report.Attack
}

// Run performs one attack. The process must have been started by Isolate.
func Run(ctx context.Context, options Options) (*report.Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := prepareNamespaces(options.MTU); err != nil {
		return nil, err
	}
	if err := raiseOwnPriority(); err != nil {
		return nil, err
	}
	if options.MoveInterval > 0 && options.Cluster.CellCount == 0 {
		// Every server is a target at some time, so only gateways are front ends that are not attacked.
		options.Cluster.GatewayCount = cmp.Or(options.Cluster.GatewayCount, 2)
	}
	if options.Kind.hasQueries() {
		// The simulated resolvers are on loopback, but must be treated like real ones.
		settings := []string{"limits.exempt_loopback=false", `limits.exempt_networks=["127.0.0.1/32"]`}
		options.Cluster.Settings = slices.Concat(settings, options.Cluster.Settings)
	}
	if options.Kind == floodPrefix+Kind(flood.Group) {
		options.Targets, options.Domains = Domains, []int{0, 1, 2, 3, 4}
	}
	started, err := startFleet(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer started.stop()
	r := &run{options: &options, fleet: started, monitor: monitor.New(started.cluster.File, nil)}
	defer r.monitor.Close()
	if r.record.Capacity = options.Capacity; options.Capacity == 0 {
		if r.record.Capacity, err = r.measureCapacity(ctx); err != nil {
			return nil, err
		}
	}
	delayRelay, err := startDelays(&options)
	if err != nil {
		return nil, err
	}
	if r.sites = started.sites; r.sites != nil {
		delayRelay = r.sites.Relay
	}
	if delayRelay != nil {
		defer delayRelay.Stop()
	}
	result, err := r.runUnderLoad(ctx)
	if err != nil {
		return nil, err
	}
	if delayRelay != nil {
		result.Generator.DropCount += delayRelay.dropCount.Load()
	}
	if options.Knot {
		return result, nil
	}
	return result, started.checkRunning()
}

func (r *run) getRate() float64 { return r.record.Capacity * r.options.LoadPercent / 100 }

func (r *run) newAttacker() (attacker, error) {
	options := r.options
	if kind, isFlood := options.Kind.getFloodKind(); isFlood {
		rate := min(flood.MaxRate, floodFactor*r.getRate()/float64(cmp.Or(options.countCellServers(), options.Cluster.NodeCount)))
		if kind == flood.Connections {
			rate = connectRate
		}
		return &floodAttack{
			fleet: r.fleet, kind: kind, rate: cmp.Or(options.FloodRate, rate), ramp: options.FloodRamp, networkCount: options.FloodNetworkCount,
		}, nil
	}
	switch options.Kind {
	case Kill:
		return killAttack{r.fleet}, nil
	case RestartEmpty:
		return &emptyAttack{fleet: r.fleet}, nil
	case Pause:
		return pauseAttack{r.fleet}, nil
	case Drop:
		return &networkAttack{options.Direction, formatDropAction(options.DropPercent)}, nil
	case Delay:
		return &networkAttack{options.Direction, "fwd to " + RelayDevice}, nil
	case CutOff, PauseThenCutOff:
		return cutOffAttack{options, r.sites, pauseAttack{r.fleet}}, nil
	case StarveCPU:
		return newCPUAttack(r.fleet, options.CPUPercent)
	case SlowDisk:
		return newDiskAttack(r.fleet, options.DiskIOPS)
	default:
		return noAttack{}, nil
	}
}

// buildWorkload returns the main lookups and the updates, through the front ends that are not targets.
func (r *run) buildWorkload(targets []kv.ServerID, rate float64, duration time.Duration) (load.Config, error) {
	workload, file := r.options.Workload, r.fleet.cluster.File
	if r.options.MoveInterval > 0 {
		// Every cell is a target at some time, so all get the load.
		targets = nil
	}
	frontEnds := file.Gateways
	if len(frontEnds) == 0 {
		frontEnds = slices.DeleteFunc(bench.ListLookupServers(file), func(node config.Node) bool { return slices.Contains(targets, node.ID) })
	}
	if len(frontEnds) == 0 && (r.options.Kind.hasQueries() || r.options.Kind == RestartEmpty) {
		frontEnds = bench.ListLookupServers(file)
	}
	if len(frontEnds) == 0 {
		return workload, errors.New("every server that would get the load is a target: attack fewer, or use --gateways without --cells")
	}
	addresses, err := load.ResolveDNSAddresses(frontEnds)
	workload.Lookups = []load.Stream{{Name: report.SeriesLookups, Transport: load.UDP, Servers: addresses, Schedule: load.Schedule{{Rate: rate, Duration: duration}}}}
	workload.TSIG, workload.Updates.Servers, workload.FindShard = file.TSIG, addresses, r.fleet.findShard
	if r.sites != nil && err == nil {
		err = r.addSiteStreams(&workload, frontEnds, targets)
	}
	if r.options.UpdateRate > 0 {
		workload.Updates.Schedule = load.Schedule{{Rate: r.options.UpdateRate, Duration: duration}}
	}
	return workload, err
}

// addSiteStreams divides the rate of the main lookups once more among the cells, as the series cell1, cell2 and so on. It sends the updates
// to the core, unless all its servers are targets.
func (r *run) addSiteStreams(workload *load.Config, frontEnds []config.Node, targets []kv.ServerID) error {
	nodes := make([][]config.Node, 1+r.options.Cluster.CellCount)
	nodes[0] = slices.DeleteFunc(slices.Clone(r.fleet.cluster.File.Nodes), func(node config.Node) bool { return slices.Contains(targets, node.ID) })
	for _, node := range frontEnds {
		nodes[r.options.getSite(node.ID)] = append(nodes[r.options.getSite(node.ID)], node)
	}
	step := workload.Lookups[0].Schedule[0]
	step.Rate /= float64(r.options.Cluster.CellCount)
	for site := range nodes {
		addresses, err := load.ResolveDNSAddresses(nodes[site])
		switch {
		case err != nil:
			return err
		case len(addresses) == 0:
		case site == 0:
			workload.Updates.Servers = addresses
		default:
			workload.Lookups = append(workload.Lookups, load.Stream{Name: fmt.Sprint("cell", site), Transport: load.UDP, Servers: addresses, Schedule: load.Schedule{step}})
		}
	}
	return nil
}

// measureCapacity returns the rate of correct lookups in a closed loop, with updates flowing.
func (r *run) measureCapacity(ctx context.Context) (float64, error) {
	workload, err := r.buildWorkload(nil, 0, capacityDuration)
	if err != nil {
		return 0, err
	}
	workload.Lookups[0].Outstanding = min(maxCapacityWindow, capacityWindow*len(workload.Lookups[0].Servers))
	result, err := (&bench.Benchmark{Load: workload, Monitor: r.monitor, SkipFinalCheck: true}).Run(ctx)
	if err != nil {
		return 0, err
	}
	warm := result.FindSeries(report.SeriesLookups).Slice(time.Second, capacityDuration)
	capacity := warm.Summarize().CorrectPerSecond
	if err := result.CheckAnswers(); err != nil || capacity == 0 {
		return 0, fmt.Errorf("the capacity measurement has wrong answers or no answer:\n%s", result.FormatText())
	}
	fmt.Fprintf(r.options.Progress, "capacity: %.0f lookups/s\n", capacity)
	return capacity, nil
}

func (r *run) runUnderLoad(ctx context.Context) (result *report.Result, err error) {
	options := r.options
	if r.attacker, err = r.newAttacker(); err != nil {
		return nil, err
	}
	targets, err := r.findTargets(ctx, 0)
	if err != nil {
		return nil, err
	}
	if err := r.prepareTargets(ctx, targets); err != nil {
		return nil, err
	}
	duration := options.Before + options.Duration + options.After
	workload, err := r.buildWorkload(targets, r.getRate(), duration)
	if err != nil {
		return nil, err
	}
	if len(workload.Updates.Schedule) > 0 {
		workload.Updates.Schedule[0].Duration = cmp.Or(options.UpdateDuration, duration)
	}
	if err := r.addSideStreams(&workload, targets); err != nil {
		return nil, err
	}
	var newNames report.Series
	benchmark := bench.Benchmark{Load: workload, Monitor: r.monitor, During: func(ctx context.Context, generator *load.Generator) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return r.applyRounds(ctx, generator.Start(), targets) })
		group.Go(func() error { r.samplePeriods(ctx, generator.Start()); return nil })
		group.Go(func() (err error) {
			r.record.LongestSync, err = measureLongestSync(ctx, generator.Start().Add(duration))
			return err
		})
		if probes := workload.Lookups[len(workload.Lookups)-1]; options.NewNameAge > 0 {
			group.Go(func() error {
				newNames = r.probeNewNames(ctx, generator.Start(), &workload, probes.Servers)
				return nil
			})
		}
		bench.PrintLiveStats(ctx, options.Progress, generator, duration, nil)
		return group.Wait()
	}}
	if result, err = benchmark.Run(ctx); err != nil {
		return nil, err
	}
	if options.NewNameAge > 0 {
		result.AddSeries(newNames)
	}
	switch attacker := r.attacker.(type) {
	case *floodAttack:
		r.record.Floods = attacker.floods
	case *emptyAttack:
		r.record.LongestRecovery = attacker.longestRecovery
	}
	r.record.Groups = r.fleet.core.groups
	result.Title, result.Attack = options.formatTitle(r.getRate()), &r.record
	return result, nil
}

func (r *run) prepareTargets(ctx context.Context, targets []kv.ServerID) error {
	if r.options.Knot {
		if err := forEachTarget(targets, func(id kv.ServerID) error {
			return r.fleet.replaceWithKnot(ctx, id, r.options.Workload.Zone.Spec().Origin)
		}); err != nil {
			return err
		}
	}
	if !r.options.Kind.hasQueries() || r.options.MoveInterval != 0 {
		return nil
	}
	if err := r.fleet.steerDNSTraffic(targets); err != nil || !r.options.KernelFilter {
		return err
	}
	return r.fleet.enableKernelFilter(ctx, targets)
}

func (r *run) addSideStreams(workload *load.Config, targets []kv.ServerID) error {
	frontEnds := bench.ListLookupServers(r.fleet.cluster.File)
	attacked := slices.DeleteFunc(slices.Clone(frontEnds), func(node config.Node) bool { return !slices.Contains(targets, node.ID) })
	if len(attacked) == len(frontEnds) {
		frontEnds = slices.Concat(frontEnds, r.fleet.cluster.File.Gateways)
	}
	addresses, err := load.ResolveDNSAddresses(frontEnds)
	if err != nil {
		return err
	}
	duration := workload.GetDuration()
	if !workload.IsDNSSECOK { // The Go client cannot set the DO flag.
		workload.Lookups = append(workload.Lookups, load.Stream{
			Name: SeriesClient, Transport: load.Client, Servers: addresses, Schedule: load.Schedule{{Rate: clientRate, Duration: duration}},
		})
	}
	if r.options.MoveInterval == 0 {
		probes := load.Stream{Name: SeriesTargets, Transport: load.UDP, Schedule: load.Schedule{{Rate: r.options.TargetRate, Duration: duration}}}
		if len(attacked) == 0 { // Only the core is attacked, beside cells.
			for _, id := range targets {
				attacked = append(attacked, *r.fleet.getServer(id))
			}
		}
		if probes.Servers, err = load.ResolveDNSAddresses(attacked); err != nil {
			return err
		}
		if probes.RetryCount = r.options.RetryCount; r.options.Kind == Spike {
			probes.FromResolvers, probes.Schedule = true, r.options.buildSpikeSchedule()
		} else if r.options.Kind.hasQueries() {
			probes.FromResolvers, probes.NonexistentPercent = true, new(0.0)
			nonexistent := probes
			nonexistent.Name, nonexistent.NonexistentPercent = SeriesNonexistent, new(100.0)
			nonexistent.Schedule = load.Schedule{{Rate: r.options.TargetRate * workload.NonexistentPercent / 100, Duration: duration}}
			workload.Lookups = append(workload.Lookups, nonexistent)
		}
		if kind, _ := r.options.Kind.getFloodKind(); kind == flood.Pipelined || kind == flood.Connections {
			workload.Lookups = append(workload.Lookups, load.Stream{
				Name: SeriesTCP, Transport: load.TCP, Servers: probes.Servers, Schedule: load.Schedule{{Rate: tcpRate, Duration: duration}},
			})
		}
		workload.Lookups = append(workload.Lookups, probes)
	}
	return nil
}

func (r *run) findTargets(ctx context.Context, round int) (targets []kv.ServerID, err error) {
	if core := r.fleet.core; r.options.Scope != CellsOnly {
		if r.options.Targets == Leaders {
			core.leadCounts = r.fleet.countLeads(ctx)
		}
		targets = chooseTargets(r.options, core, round)
	}
	if r.options.Targets == Scattered {
		targets = chooseTargets(r.options, placement{precedingCount: r.options.Cluster.NodeCount, serverCount: r.options.countCellServers()}, round)
	} else if r.options.Scope != CoreOnly {
		for index, cell := range r.fleet.cells {
			if isTargetCell(r.options, index, round) {
				targets = append(targets, chooseTargets(r.options, cell, round)...)
			}
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("--targets %s selects no server", r.options.Targets)
	}
	return targets, nil
}

// applyRounds attacks one set of targets after another. Each is released before the next is hit.
func (r *run) applyRounds(ctx context.Context, start time.Time, targets []kv.ServerID) (err error) {
	end := r.options.Before + r.options.Duration
	// If the load ends with the attack, its last requests must not be answered by servers that were released.
	drainedAt := start
	if r.options.After == 0 {
		drainedAt = start.Add(end + r.options.Workload.Timeout)
	}
	for bench.SleepUntil(ctx, start.Add(r.options.Before)) {
		round := report.Round{From: time.Since(start), Targets: targets}
		if err = r.attacker.apply(ctx, targets); err == nil {
			bench.SleepUntil(ctx, start.Add(min(end, time.Since(start)+cmp.Or(r.options.MoveInterval, end))))
		}
		if round.To = time.Since(start); err == nil && round.To >= end {
			bench.SleepUntil(ctx, drainedAt)
		}
		if err = errors.Join(err, r.attacker.release(ctx, targets)); err != nil {
			return err
		}
		r.record.Rounds = append(r.record.Rounds, round)
		if time.Since(start) >= end {
			break
		}
		if targets, err = r.findTargets(ctx, len(r.record.Rounds)); err != nil {
			return err
		}
	}
	return nil
}

// samplePeriods measures the processes before the attack and while it is steady.
func (r *run) samplePeriods(ctx context.Context, start time.Time) {
	// A period ends one interval early, so that its sample precedes the next change.
	measure := func(from, to time.Duration) report.Period {
		to -= report.IntervalDuration
		bench.SleepUntil(ctx, start.Add(from))
		firstTraffic, first := r.sites.getTraffic(nil), r.monitor.TakeSample(ctx)
		bench.SleepUntil(ctx, start.Add(to))
		return report.Period{From: from, To: to, Sites: r.sites.getTraffic(firstTraffic), Processes: r.monitor.TakeSample(ctx).Subtract(first)}
	}
	options := r.options
	r.record.Before = measure(options.Before/5, options.Before)
	r.record.Steady = measure(options.Before+min(onsetDuration, options.Duration/2), options.Before+options.Duration)
}
