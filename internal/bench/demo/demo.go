// Package demo shows a local cluster that keeps answering while 2 of every 5 servers are down, in its core and in each cell.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

// The load is light enough for all servers and the generator on 2 cores.
const (
	cellCount  = 2
	nameCount  = 50_000
	lookupRate = 5000
	updateRate = 100
)

const (
	// The ports are chosen below Linux's ephemeral range.
	minPort, maxPort = 20_000, 30_000
	portAttemptCount = 100
	portCount        = (1 + cellCount) * kv.GroupSize * devcluster.PortsPerProcess
)

// phaseLabels describes the phases, which have equal durations.
var phaseLabels = [...]string{"all servers up", "2 of every 5 killed", "killed servers restarted"}

// Options holds the settings of a demonstration.
type Options struct {
	// BasePort is the first port; 0 finds free ones.
	BasePort      int
	PhaseDuration time.Duration
	// Executable is the stripedns binary; "" selects the running one.
	Executable string
}

// NewOptions returns the defaults.
func NewOptions() Options { return Options{PhaseDuration: 7 * time.Second} }

// Run writes the demonstration to output. It leaves no process and no file.
func Run(ctx context.Context, options Options, output io.Writer) (err error) {
	if phase := options.PhaseDuration; phase < time.Second || phase > time.Hour || phase%time.Second != 0 {
		return fmt.Errorf("--phase is %v, expected whole seconds from 1s to 1h", phase)
	}
	if options.BasePort == 0 {
		if options.BasePort, err = findFreePorts(); err != nil {
			return err
		}
	}
	directory, err := os.MkdirTemp("", "stripedns-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	zone, err := registry.NewZone(registry.NewSpec(nameCount))
	if err != nil {
		return err
	}
	zonePath := filepath.Join(directory, "demo.zone")
	if err := zone.SaveMasterFile(zonePath); err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting a core and %d cells, each of 5 servers, and importing %d names.\n", cellCount, nameCount)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, CellCount: cellCount, BasePort: options.BasePort, ZoneFiles: []string{zonePath}, Executable: options.Executable,
	})
	if err != nil {
		return err
	}
	defer cluster.Discard()
	session, err := admin.Connect(ctx, cluster.Path)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := bench.WaitUntilReduced(ctx, session); err != nil {
		return err
	}
	address, _ := netip.ParseAddrPort(cluster.File.Cells[0].Servers[0].DNS) // devcluster formatted it.
	fmt.Fprintf(output, "Each server now holds one fragment of each name. Any 3 fragments of a cell give the answer.\n"+
		"Try: dig @%v -p %d %s\nSending lookups and updates to 3 servers of each cell, and verifying every answer.\n\n",
		address.Addr(), address.Port(), zone.FormatName(0))
	result, err := runPhases(ctx, cluster, zone, options.PhaseDuration, output)
	if err != nil {
		return err
	}
	return printSummary(output, result, options.PhaseDuration)
}

func findFreePorts() (basePort int, err error) {
	for range portAttemptCount {
		basePort, err = minPort+rand.IntN(maxPort-minPort), nil
		for offset := 0; offset < portCount && err == nil; offset++ {
			err = devcluster.CheckAddressFree(netip.AddrPortFrom(devcluster.Loopback, uint16(basePort+offset)))
		}
		if err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d free ports from %d to %d: %w", portCount, minPort, maxPort, err)
}

func runPhases(ctx context.Context, cluster *devcluster.Cluster, zone *registry.Zone, phase time.Duration, output io.Writer) (*report.Result, error) {
	var remaining []config.Node
	targets := slices.Clone(cluster.File.Nodes[kv.Quorum:])
	for _, cell := range cluster.File.Cells {
		remaining, targets = append(remaining, cell.Servers[:kv.Quorum]...), append(targets, cell.Servers[kv.Quorum:]...)
	}
	addresses, err := load.ResolveDNSAddresses(remaining)
	if err != nil {
		return nil, err
	}
	duration := time.Duration(len(phaseLabels)) * phase
	workload := load.NewConfig(zone)
	workload.Lookups = []load.Stream{{
		Name: report.SeriesLookups, Transport: load.UDP, Servers: addresses, Schedule: load.Schedule{{Rate: lookupRate, Duration: duration}},
	}}
	workload.TSIG, workload.Updates.Servers, workload.Updates.Schedule = cluster.File.TSIG, addresses, load.Schedule{{Rate: updateRate, Duration: duration}}
	benchmark := bench.Benchmark{Load: workload, Monitor: monitor.New(cluster.File, nil)}
	defer benchmark.Monitor.Close()
	benchmark.During = func(ctx context.Context, generator *load.Generator) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, target := range targets {
			group.Go(func() (err error) {
				bench.SleepUntil(ctx, generator.Start().Add(phase))
				cluster.Kill(config.RoleServer, target.ID)
				if bench.SleepUntil(ctx, generator.Start().Add(2*phase)) {
					_, err = cluster.Restart(config.RoleServer, target.ID)
				}
				return err
			})
		}
		bench.PrintLiveStats(ctx, output, generator, duration, func(end time.Duration) string { return phaseLabels[(end-1)/phase] })
		return group.Wait()
	}
	return benchmark.Run(ctx)
}

func printSummary(output io.Writer, result *report.Result, phase time.Duration) error {
	degradedSeries := result.FindSeries(report.SeriesLookups).Slice(phase, 2*phase)
	degraded, summary := degradedSeries.Summarize(), result.Summarize()
	lookups, updates, final := summary.Series[report.SeriesLookups], summary.Series[report.SeriesUpdates], summary.Series[report.SeriesFinalCheck]
	fmt.Fprintf(output, "\nWith 2 of 5 down: %d of %d lookups answered, p99 %v ms.\n", degraded.Correct, degraded.Scheduled, degraded.P99)
	fmt.Fprintf(output, "Whole run: %d of %d lookups answered, %d wrong; %.0f values decoded from parity.\n",
		lookups.Correct, lookups.Scheduled, lookups.Wrong, summary.Usage.ParityDecodes)
	fmt.Fprintf(output, "Updates: %d of %d acknowledged; %d of %d updated names verified at the end.\n",
		updates.Correct, updates.Scheduled, final.Correct, final.Scheduled)
	for _, example := range result.WrongExamples {
		fmt.Fprintln(output, "WRONG:", example)
	}
	if degraded.Correct == 0 {
		return errors.Join(errors.New("no lookup was answered with 2 of 5 servers down"), result.CheckAnswers())
	}
	return result.CheckAnswers()
}
