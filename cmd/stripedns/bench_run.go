package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
)

// benchKeyVariable holds a TSIG key. A flag would show the secret in the process list.
const benchKeyVariable = "STRIPEDNS_BENCH_TSIG"

// registerWorkloadFlags adds the flags that `bench run` and `bench attack` share.
func registerWorkloadFlags(flags *pflag.FlagSet, workload *load.Config) {
	*workload = load.NewConfig(nil)
	flags.Float64Var(&workload.ZipfExponent, "zipf", workload.ZipfExponent, "Zipf exponent of the names' popularity; 0 is uniform")
	flags.Float64Var(&workload.NonexistentPercent, "nonexistent", workload.NonexistentPercent,
		"percentage of lookups for names that do not exist; 30 in the registry workload")
	flags.BoolVar(&workload.IsDNSSECOK, "dnssec", false, "set the DO flag, and require signatures and proofs in every answer; on in the registry workload")
	flags.StringVar((*string)(&workload.UpdatePattern), "update-pattern", string(workload.UpdatePattern),
		"one-name, two-name, hot-name, or registry, which is the default of that workload")
	flags.BoolVar(&workload.HasUniformUpdates, "uniform-updates", false, "choose every updated name uniformly, and none by its popularity")
	flags.BoolVar(&workload.SkipsReadBack, "no-read-back", false, "do not prefer the names of just acknowledged updates in lookups, which finds fewer stale answers")
	flags.StringVar((*string)(&workload.Updates.Transport), "update-transport", string(load.UDP), "udp, tcp, or api for HTTPS (bench run only)")
	flags.DurationVar(&workload.Timeout, "timeout", workload.Timeout, "latency above which a request counts as lost")
}

// applyTrafficDefaults gives the flags that were not passed the values of the zone's workload.
func applyTrafficDefaults(flags *pflag.FlagSet, workload *load.Config) {
	if workload.Zone.Spec().Workload != registry.Registry {
		return
	}
	if !flags.Changed("nonexistent") {
		workload.NonexistentPercent = 30
	}
	if !flags.Changed("update-pattern") {
		workload.UpdatePattern = load.RegistryMix
	}
	usesClient := slices.ContainsFunc(workload.Lookups, func(stream load.Stream) bool { return stream.Transport == load.Client })
	if !flags.Changed("dnssec") && !usesClient {
		workload.IsDNSSECOK, workload.AllowsUnsigned = true, true
	}
}

type benchRunFlags struct {
	zone                     benchZoneFlags
	output                   benchOutputFlags
	workload                 load.Config
	lookups                  load.Stream
	clusterPath, frontEnds   string
	servers, updateServers   []string
	pids                     []int
	rate, updateRate, start  string
	duration                 time.Duration
	skipFinalCheck, showLive bool
}

func newBenchRunCommand() *cobra.Command {
	var f benchRunFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Send lookups and updates to DNS servers and verify every answer",
		Long: `Send lookups and updates to DNS servers that serve a zone from "bench generate".

Latency counts from the scheduled send time. A lost, failed or wrong answer counts as infinite.
The exit status is not 0 if any answer is wrong. Without --cluster, updates are signed with the key
in the environment variable ` + benchKeyVariable + `, as ALGORITHM:NAME:SECRET.`,
		Example: `  stripedns bench run --cluster dev/cluster.json --zone bench.zone --rate 50000 --update-rate 500
  stripedns bench run --server 127.0.0.1:5353 --pid 4211 --zone bench.zone --outstanding 256
  stripedns bench run --cluster dev/cluster.json --zone bench.zone --rate 600000:10s,90000:10s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	f.zone.register(command)
	f.output.register(flags)
	registerWorkloadFlags(flags, &f.workload)
	flags.StringVar(&f.clusterPath, "cluster", "", "take addresses, the TSIG key and the processes to observe from this cluster.json `FILE`")
	flags.StringVar(&f.frontEnds, "front-ends", "servers", "which processes of --cluster receive the requests: servers (those of the cells, if there are any), core, gateways or all")
	flags.StringSliceVar(&f.servers, "server", nil, "send the requests to these `HOST:PORT` addresses instead")
	flags.StringSliceVar(&f.updateServers, "update-server", nil, "send the updates to these `HOST:PORT` addresses, and not where the lookups go")
	flags.IntSliceVar(&f.pids, "pid", nil, "also count the CPU time and memory of these processes")
	flags.StringVar(&f.rate, "rate", "10000", "lookups per second, or phases as RATE:DURATION,...")
	flags.IntVar(&f.lookups.Outstanding, "outstanding", 0, "measure capacity: keep this many lookups in flight instead of following --rate")
	flags.StringVar((*string)(&f.lookups.Transport), "transport", string(load.UDP), "udp, tcp, or client for the hedging Go client")
	flags.BoolVar(&f.lookups.FromResolvers, "resolvers", false, "send from 2,048 simulated resolvers in 127.0.0.0/8; the servers must be there too")
	flags.BoolVar(&f.lookups.RotatesResolvers, "rotate-resolvers", false, "like --resolvers, but each query comes from the next one")
	flags.IntVar(&f.lookups.WorkerCount, "workers", 0, "threads that send lookups; 0 follows the rate and the cores")
	flags.DurationVar(&f.workload.SendInterval, "send-interval", 0, "send in batches this far apart, which counts toward the latency; the least is 150µs")
	flags.StringVar(&f.updateRate, "update-rate", "0", "updates per second, or phases as RATE:DURATION,...")
	flags.IntVar(&f.workload.Updates.Outstanding, "update-outstanding", 0, "keep this many updates in flight instead of following --update-rate")
	flags.DurationVar(&f.duration, "duration", 10*time.Second, "duration of a rate without phases")
	flags.StringVar(&f.start, "start", "", "start at this `TIME`, in RFC 3339 or Unix seconds; the generators of a run need the same")
	flags.IntVar(&f.workload.GeneratorIndex, "generator-index", 0, "position of this process among the generators of the run, from 0")
	flags.IntVar(&f.workload.GeneratorCount, "generator-count", 1, "number of generator processes in the run; rates are per process")
	flags.StringVar(&f.workload.HistoryPath, "history", "", "keep the outcomes of updates in this `FILE`, and check later runs against them")
	flags.BoolVar(&f.skipFinalCheck, "no-final-check", false, "do not look up every updated name after the load")
	flags.DurationVar(&f.workload.FinalCheckTimeout, "final-check-timeout", 0, "end that check this long after the load; 0 gives it the load's duration")
	flags.BoolVar(&f.showLive, "live", false, "print each second's figures to standard error")
	command.MarkFlagsOneRequired("cluster", "server")
	command.MarkFlagsMutuallyExclusive("rate", "outstanding")
	command.MarkFlagsMutuallyExclusive("update-rate", "update-outstanding")
	command.MarkFlagsMutuallyExclusive("server", "front-ends")
	return command
}

func (f *benchRunFlags) run(command *cobra.Command) (err error) {
	var cluster *config.Cluster
	if f.clusterPath != "" {
		if cluster, err = config.LoadCluster(f.clusterPath); err != nil {
			return err
		}
	}
	if err := f.completeWorkload(command.Flags(), cluster); err != nil {
		return err
	}
	benchmark := bench.Benchmark{Load: f.workload, Monitor: monitor.New(cluster, f.pids), SkipFinalCheck: f.skipFinalCheck}
	defer benchmark.Monitor.Close()
	if f.showLive {
		benchmark.During = func(ctx context.Context, generator *load.Generator) error {
			bench.PrintLiveStats(ctx, command.ErrOrStderr(), generator, f.workload.GetDuration(), nil)
			return nil
		}
	}
	result, err := benchmark.Run(command.Context())
	if err != nil {
		return err
	}
	if err := f.output.writeResult(command, result); err != nil {
		return err
	}
	for _, series := range result.Series {
		if total := report.MergeHistograms(series.Intervals); total.Correct == 0 {
			return fmt.Errorf("%s: none of %d requests succeeded: check the addresses, the zone and the key", series.Name, total.Scheduled)
		}
	}
	return nil
}

func (f *benchRunFlags) completeWorkload(flags *pflag.FlagSet, cluster *config.Cluster) (err error) {
	workload := &f.workload
	if workload.Zone, err = f.zone.loadZone(); err != nil {
		return err
	}
	if f.lookups.Servers, err = f.listServers(cluster); err != nil {
		return err
	}
	if workload.Start, err = parseStartTime(f.start); err != nil {
		return err
	}
	if err := scheduleStream(&f.lookups, f.rate, f.duration); err != nil {
		return fmt.Errorf("--rate: %w", err)
	}
	f.lookups.Name = report.SeriesLookups
	workload.Lookups = []load.Stream{f.lookups}
	// A constant update rate lasts as long as the lookups, whose phases may replace --duration.
	if err := scheduleStream(&workload.Updates, f.updateRate, cmp.Or(workload.GetDuration(), f.duration)); err != nil {
		return fmt.Errorf("--update-rate: %w", err)
	}
	workload.Updates.Servers = f.lookups.Servers
	if len(f.updateServers) > 0 {
		if workload.Updates.Servers, err = resolveBenchServers(f.updateServers); err != nil {
			return err
		}
	}
	if cluster != nil {
		workload.TSIG, workload.Updates.Cluster = cluster.TSIG, cluster
	} else if len(workload.Updates.Schedule) > 0 {
		parts := strings.Split(os.Getenv(benchKeyVariable), ":")
		if len(parts) != 3 {
			return errors.New("updates need --cluster, or " + benchKeyVariable + "=ALGORITHM:NAME:SECRET in the environment")
		}
		workload.TSIG = config.TSIG{Algorithm: parts[0], Name: parts[1], Secret: parts[2]}
	}
	applyTrafficDefaults(flags, workload)
	return workload.Validate()
}

// scheduleStream sets the schedule of stream, unless that would send nothing.
func scheduleStream(stream *load.Stream, rate string, duration time.Duration) error {
	schedule, err := load.ParseSchedule(rate, duration)
	if err == nil && (schedule.GetPeakRate() > 0 || stream.Outstanding != 0) {
		stream.Schedule = schedule
	}
	return err
}

func (f *benchRunFlags) listServers(cluster *config.Cluster) ([]netip.AddrPort, error) {
	var nodes []config.Node
	switch {
	case len(f.servers) > 0 || cluster == nil:
		return resolveBenchServers(f.servers)
	case f.frontEnds == "servers":
		nodes = bench.ListLookupServers(cluster)
	case f.frontEnds == "core":
		nodes = cluster.Nodes
	case f.frontEnds == "gateways":
		nodes = cluster.Gateways
	case f.frontEnds == "all":
		nodes = slices.Concat(cluster.Nodes, cluster.Gateways, bench.ListCellServers(cluster))
	default:
		return nil, fmt.Errorf("--front-ends is %q, expected servers, core, gateways or all", f.frontEnds)
	}
	return load.ResolveDNSAddresses(nodes)
}

func resolveBenchServers(servers []string) ([]netip.AddrPort, error) {
	var nodes []config.Node
	for _, server := range servers {
		nodes = append(nodes, config.Node{DNS: server})
	}
	return load.ResolveDNSAddresses(nodes)
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start is %q, expected RFC 3339 or Unix seconds", text)
	}
	return start, nil
}
