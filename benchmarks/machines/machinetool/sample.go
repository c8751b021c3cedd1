package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/config"
)

const (
	// scrapeTimeout allows for a machine whose host withholds most of its CPU time.
	scrapeTimeout = 3 * time.Second
	// clockTicksPerSecond is the unit of the CPU times in /proc/PID/stat.
	clockTicksPerSecond = 100
)

// machineSample is what one machine did from the onset of a step to its end.
type machineSample struct {
	Index int `json:"index"`
	// MachineCount is the number of machines that must have a sample.
	MachineCount int `json:"machine_count"`
	// Site is coreSite or the name of a cell.
	Site       string `json:"site"`
	IsAttacked bool   `json:"is_attacked"`
	// IsSender says that the machine must have a result.
	IsSender bool `json:"is_sender"`
	// Usage and Counters are empty on an attacked machine. Counters holds the increases, summed over its servers.
	Usage    usage              `json:"usage"`
	Counters map[string]float64 `json:"counters"`
	Servers  []serverMemory     `json:"servers"`
}

const coreSite = "core"

// serverMemory is a server's resident set at the end of the step, and its peak since the server started.
type serverMemory struct {
	ResidentBytes uint64 `json:"resident_bytes"`
	PeakBytes     uint64 `json:"peak_bytes"`
}

// usage maps quantities to their totals, or to their increases in a period.
type usage map[quantity]float64

type quantity string

const (
	elapsedSeconds quantity = "elapsed_seconds"
	// These three add up to the time of all cores.
	busySeconds     quantity = "busy_seconds"
	idleSeconds     quantity = "idle_seconds"
	withheldSeconds quantity = "withheld_seconds"
	// The servers' time is part of busySeconds, apart from that in which their threads waited for a core.
	serverUserSeconds   quantity = "server_user_seconds"
	serverKernelSeconds quantity = "server_kernel_seconds"
	serverQueuedSeconds quantity = "server_queued_seconds"
	// diskSeconds is the time with I/O in flight on the busiest disk.
	diskSeconds quantity = "disk_seconds"
	// These two count what the busiest interface sent.
	sentPackets quantity = "sent_packets"
	sentBytes   quantity = "sent_bytes"
)

type sampleOptions struct {
	stepTimes
	clusterPath, pidPath string
}

func newSampleCommand() *cobra.Command {
	var options sampleOptions
	var sample machineSample
	command := &cobra.Command{
		Use:   "sample",
		Short: "Measure where this machine's time goes during a step, and print that as JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := sample.measure(command.Context(), &options); err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(sample)
		},
	}
	flags := command.Flags()
	options.register(flags)
	flags.StringVar(&options.clusterPath, "cluster", "", "the cluster.json `FILE`")
	flags.StringVar(&options.pidPath, "pids", "", "`FILE` with the ID and the PID of one local server on each line")
	flags.IntVar(&sample.Index, "index", 0, "index of this machine")
	flags.IntVar(&sample.MachineCount, "machines", 1, "number of machines with servers")
	flags.StringVar(&sample.Site, "site", coreSite, "core, or the name of this machine's cell")
	flags.BoolVar(&sample.IsAttacked, "attacked", false, "this machine is attacked")
	flags.BoolVar(&sample.IsSender, "sender", false, "this machine sends load")
	return command
}

func (s *machineSample) measure(ctx context.Context, options *sampleOptions) error {
	end := options.getStart().Add(options.duration)
	if !s.IsAttacked {
		if err := s.measureUsage(ctx, options, end); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(end))
	// The attack may have replaced or ended the processes.
	servers, err := readServers(options.pidPath)
	for _, server := range servers {
		if status, err := server.NewStatus(); err == nil {
			s.Servers = append(s.Servers, serverMemory{status.VmRSS, status.VmHWM})
		}
	}
	return err
}

func (s *machineSample) measureUsage(ctx context.Context, options *sampleOptions, end time.Time) error {
	cluster, err := config.LoadCluster(options.clusterPath)
	if err != nil {
		return err
	}
	servers, err := readServers(options.pidPath)
	if err != nil {
		return err
	}
	observer := monitor.New(cluster, nil)
	defer observer.Close()
	observer.SetScrapeTimeout(scrapeTimeout)
	observer.Processes = slices.DeleteFunc(observer.Processes, func(process monitor.Process) bool {
		_, isLocal := servers[process.Name]
		return !isLocal
	})
	observer.TakeSample(ctx) // It opens the connections.

	time.Sleep(time.Until(options.getStart().Add(getOnset(options.duration))))
	first, firstErr := readUsage(servers)
	firstCounters := observer.TakeSample(ctx)
	time.Sleep(time.Until(end))
	last, lastErr := readUsage(servers)
	s.Usage, s.Counters = usage{}, map[string]float64{}
	for name := range last {
		s.Usage[name] = last[name] - first[name]
	}
	for _, process := range observer.TakeSample(ctx).Subtract(firstCounters) {
		addValues(s.Counters, process.Counters)
	}
	return errors.Join(firstErr, lastErr)
}

func addValues[K comparable](sums, values map[K]float64) {
	for name, value := range values {
		sums[name] += value
	}
}

// readServers returns the running servers by the names that package monitor gives them.
func readServers(pidPath string) (map[string]procfs.Proc, error) {
	content, err := os.ReadFile(pidPath)
	if err != nil {
		return nil, err
	}
	servers := map[string]procfs.Proc{}
	for line := range strings.Lines(string(content)) {
		var id, pid int
		if _, err := fmt.Sscan(line, &id, &pid); err != nil {
			return nil, fmt.Errorf("%s: line %q is not ID PID: %w", pidPath, line, err)
		}
		if server, err := procfs.NewProc(pid); err == nil {
			servers[fmt.Sprint("node", id)] = server
		}
	}
	return servers, nil
}

// readUsage counts only the cores that this process may use.
func readUsage(servers map[string]procfs.Proc) (usage, error) {
	u := usage{elapsedSeconds: float64(time.Now().UnixNano()) / 1e9}
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	var cores unix.CPUSet
	if err := errors.Join(procErr, devicesErr, unix.SchedGetaffinity(0, &cores)); err != nil {
		return nil, err
	}
	stat, statErr := proc.Stat()
	for core, times := range stat.CPU {
		if cores.IsSet(int(core)) {
			u[busySeconds] += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
			u[idleSeconds] += times.Idle + times.Iowait
			u[withheldSeconds] += times.Steal
		}
	}
	interfaces, interfacesErr := proc.NetDev()
	// A tunnel's packets also cross the interface below it, so only the busiest one counts.
	for name, line := range interfaces {
		if name != "lo" && float64(line.TxPackets) > u[sentPackets] {
			u[sentPackets], u[sentBytes] = float64(line.TxPackets), float64(line.TxBytes)
		}
	}
	disks, disksErr := devices.ProcDiskstats()
	for _, disk := range disks {
		u[diskSeconds] = max(u[diskSeconds], float64(disk.IOsTotalTicks)/1000)
	}
	errs := []error{statErr, interfacesErr, disksErr}
	for name, server := range servers {
		if err := u.addServer(proc, server); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	}
	return u, errors.Join(errs...)
}

func (u usage) addServer(proc procfs.FS, server procfs.Proc) error {
	stat, statErr := server.Stat()
	u[serverUserSeconds] += float64(stat.UTime) / clockTicksPerSecond
	u[serverKernelSeconds] += float64(stat.STime) / clockTicksPerSecond
	threads, threadsErr := proc.AllThreads(server.PID)
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil { // A thread may have ended.
			u[serverQueuedSeconds] += float64(times.WaitingNanoseconds) / 1e9
		}
	}
	return errors.Join(statErr, threadsErr)
}
