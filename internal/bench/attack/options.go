// Package attack starts a cluster on this machine, loads it, and attacks some of its servers from
// outside their processes. It runs in network, mount and PID namespaces of its own, so it can reach
// only processes that it started, and no packet rule or mount outlives it.
package attack

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

// Kind is what is done to a target.
type Kind string

// The kinds of attack other than floods, which are floodPrefix and a flood.Kind.
const (
	// None changes nothing. It is the control run.
	None Kind = "none"
	// Kill sends SIGKILL, and restarts the server afterwards.
	Kill Kind = "kill"
	// RestartEmpty restarts the server at once without its data, which is then rebuilt or filled.
	RestartEmpty Kind = "restart-empty"
	// Pause sends SIGSTOP, and SIGCONT afterwards.
	Pause Kind = "pause"
	// Drop discards Options.DropPercent of the packets.
	Drop Kind = "drop"
	// Delay holds each packet for Options.Delay.
	Delay Kind = "delay"
	// StarveCPU limits the server to Options.CPUPercent of one core.
	StarveCPU Kind = "cpu"
	// SlowDisk limits the server to Options.DiskIOPS writes per second.
	SlowDisk Kind = "slow-disk"
	// CutOff discards the packets between the server's site and the other sites. Clients still reach it.
	CutOff Kind = "cut-off"
	// PauseThenCutOff is Pause for half of the time, and CutOff for the rest. The server resumes with outdated records.
	PauseThenCutOff Kind = "pause-then-cut-off"
	// Spike raises the rate of the verified lookups that are sent to the targets to Options.FloodRate.
	Spike Kind = "spike"

	floodPrefix = "flood-"
)

// ListKinds returns every Kind.
func ListKinds() []Kind {
	kinds := []Kind{None, Kill, RestartEmpty, Pause, Drop, Delay, StarveCPU, SlowDisk, CutOff, PauseThenCutOff, Spike}
	for _, kind := range flood.Kinds {
		kinds = append(kinds, Kind(floodPrefix+kind))
	}
	return kinds
}

func (k Kind) getFloodKind() (kind flood.Kind, isFlood bool) {
	name, isFlood := strings.CutPrefix(string(k), floodPrefix)
	return flood.Kind(name), isFlood
}

func (k Kind) hasQueries() bool {
	kind, isFlood := k.getFloodKind()
	return k == Spike || isFlood && kind.HasQueries()
}

// Direction selects packets, as seen from a target.
type Direction string

// The directions.
const (
	Inbound  Direction = "in"
	Outbound Direction = "out"
	Both     Direction = "both"
)

// Selection is the rule that chooses the targets.
type Selection string

// The selections.
const (
	// Domains is every server in Options.Domains.
	Domains Selection = "domains"
	// Random is Options.RandomPercent of the servers, whatever their groups.
	Random Selection = "random"
	// Scattered is Random among the servers of all cells together, so that some cells lose more than others.
	Scattered Selection = "scattered"
	// Holders selects the members that store the most popular names, up to Options.GroupLimit in any group.
	Holders Selection = "holders"
	// Leaders is the servers that lead the most shards, up to Options.GroupLimit in any group.
	Leaders Selection = "leaders"
)

// Scope is the part of the fleet in which targets are chosen. The Selection applies to the core and to each cell alike.
type Scope string

// The scopes.
const (
	CoreAndCells Scope = "all"
	CoreOnly     Scope = "core"
	CellsOnly    Scope = "cells"
)

// Options describes one run.
type Options struct {
	Kind        Kind
	Direction   Direction
	DropPercent float64
	Delay       time.Duration
	CPUPercent  int
	DiskIOPS    int
	// FloodRate is per port and second. 0 selects 100 times a server's share of the lookups.
	FloodRate float64
	// FloodRamp is flood.Options.Ramp.
	FloodRamp time.Duration
	// FloodNetworkCount is flood.Options.NetworkCount.
	FloodNetworkCount int
	// TargetRate is the rate of the lookups that are sent to the targets.
	TargetRate float64
	// RetryCount is load.Stream.RetryCount of those lookups.
	RetryCount int
	// NewNameAge, if positive, adds SeriesNewNames: lookups of names that were created this long before.
	NewNameAge time.Duration
	// KernelFilter restarts the targets with the kernel filter on the interface that the flood arrives on.
	KernelFilter bool
	// Knot replaces the targets by Knot DNS, for comparison.
	Knot bool

	Targets       Selection
	Scope         Scope
	Domains       []int
	RandomPercent float64
	GroupLimit    int
	// TargetCells, unless empty, limits the cells with targets to those numbers, which count from 1. Each round shifts them by their count.
	TargetCells []int
	// MoveInterval, if positive, is the time after which new targets are chosen.
	MoveInterval time.Duration
	// Seed selects random targets.
	Seed uint64

	// Before, Duration and After are the times under load before, during and after the attack.
	Before, Duration, After time.Duration
	// Capacity is the cluster's peak rate of lookups per second. 0 measures it.
	Capacity    float64
	LoadPercent float64
	UpdateRate  float64
	// UpdateDuration, if positive, ends the updates this long after the start of the load.
	UpdateDuration time.Duration
	// Workload holds the zone and the distributions. Run adds the streams.
	Workload load.Config

	// Cluster selects the fleet. With gateways or cells, only they receive the main load.
	Cluster devcluster.Options
	// CoresPerDomain is the number of cores reserved for each failure domain; see planCores.
	CoresPerDomain int
	// SiteRoundTrips, unless empty, holds the round trip between each pair of failure domains: 0-1, 0-2, ... 3-4.
	SiteRoundTrips []time.Duration
	// CellRoundTrips, unless empty, makes each cell a site at that round trip from the core. The updates then go to the core.
	CellRoundTrips []time.Duration
	// SiteLossPercent of the packets between those sites are lost.
	SiteLossPercent float64
	// MTU is that of the loopback interface.
	MTU int
	// Progress receives one line per step and per second.
	Progress io.Writer
}

// NewOptions returns the defaults: two domains of 5 servers are paused for a minute at 45% load.
func NewOptions() Options {
	return Options{
		Kind: Pause, Direction: Both, DropPercent: 100, Delay: 100 * time.Millisecond, CPUPercent: 5, DiskIOPS: 10,
		Targets: Domains, Scope: CoreAndCells, Domains: []int{0, 1}, RandomPercent: 5, GroupLimit: kv.ParityFragments, Seed: 1,
		Before: 5 * time.Second, Duration: time.Minute, After: 5 * time.Second, LoadPercent: 45,
		TargetRate: 100, UpdateRate: 500,
		Cluster: devcluster.Options{NodeCount: kv.GroupSize}, MTU: 65536, Progress: io.Discard,
	}
}

func checkRange[T cmp.Ordered](flag string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected %v to %v", flag, value, minimum, maximum)
}

func checkChoice[T comparable](flag string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected one of %v", flag, value, choices)
}

// Validate returns an error for each invalid option, named as on the command line.
func (o *Options) Validate() error {
	errs := []error{
		checkChoice("attack", o.Kind, ListKinds()...),
		checkChoice("direction", o.Direction, Inbound, Outbound, Both),
		checkChoice("targets", o.Targets, Domains, Random, Scattered, Holders, Leaders),
		checkChoice("scope", o.Scope, CoreAndCells, CoreOnly, CellsOnly),
		checkRange("drop", o.DropPercent, 0.01, 100),
		checkRange("delay", o.Delay, time.Millisecond, 10*time.Second),
		checkRange("cpu", o.CPUPercent, 1, 100),
		checkRange("disk-iops", o.DiskIOPS, 1, 100_000),
		checkRange("flood-rate", o.FloodRate, 0, flood.MaxRate),
		checkRange("flood-ramp", o.FloodRamp, 0, o.Duration),
		checkRange("flood-networks", o.FloodNetworkCount, 0, flood.MaxNetworkCount),
		checkRange("target-rate", o.TargetRate, 1, 1e6),
		checkRange("retries", o.RetryCount, 0, load.MaxRetryCount),
		checkRange("new-name-age", o.NewNameAge, 0, o.Duration),
		checkRange("random", o.RandomPercent, 0.01, 100),
		checkRange("group-limit", o.GroupLimit, 1, kv.GroupSize),
		checkRange("before", o.Before, time.Second, time.Hour),
		checkRange("duration", o.Duration, time.Second, flood.MaxDuration),
		checkRange("after", o.After, 0, time.Hour),
		checkRange("capacity", o.Capacity, 0, 1e7),
		checkRange("load", o.LoadPercent, 0.1, 1000),
		checkRange("update-rate", o.UpdateRate, 0, 1e6),
		checkRange("updates-until", o.UpdateDuration, 0, o.Before+o.Duration+o.After),
		checkRange("nodes", o.Cluster.NodeCount, kv.GroupSize, devcluster.MaxNodeCount),
		checkRange("cores-per-domain", o.CoresPerDomain, 0, 1024),
		checkRange("mtu", o.MTU, 1280, 65536),
	}
	if o.Knot && (!o.Kind.hasQueries() || o.MoveInterval != 0 || o.UpdateRate != 0 || o.NewNameAge != 0) {
		errs = append(errs, errors.New("--knot needs a flood of queries and --update-rate 0, and excludes --move and --new-name-age"))
	}
	if o.KernelFilter && (!o.Kind.hasQueries() || o.MoveInterval != 0 || o.Knot) {
		errs = append(errs, errors.New("--kernel-filter needs a flood of queries, and excludes --move and --knot"))
	}
	if o.Kind == Spike && (o.FloodRate == 0 || o.MoveInterval != 0) {
		errs = append(errs, errors.New("--attack spike needs --flood-rate, and excludes --move"))
	}
	if o.MoveInterval != 0 {
		errs = append(errs, checkRange("move", o.MoveInterval, 100*time.Millisecond, o.Duration))
	}
	errs = append(errs, o.validateSites(), o.validateCells(), o.validateCellSites())
	for _, domain := range o.Domains {
		errs = append(errs, checkRange("domains", domain, 0, kv.GroupSize-1))
	}
	return errors.Join(errs...)
}

func (o *Options) validateCells() error {
	switch cluster := &o.Cluster; {
	case cluster.CellCount == 0 && o.Scope == CellsOnly:
		return errors.New("--scope cells needs --cells")
	case o.Targets == Scattered && o.Scope != CellsOnly:
		return errors.New("--targets scattered needs --scope cells")
	case cluster.CellCount == 0:
		return nil
	case cluster.NodeCount%kv.GroupSize != 0:
		return fmt.Errorf("--nodes is %d, expected a multiple of %d with --cells", cluster.NodeCount, kv.GroupSize)
	case cluster.GatewayCount != 0 || len(o.SiteRoundTrips) > 0 || o.Knot || o.Kind == floodPrefix+Kind(flood.Group):
		return errors.New("--cells excludes --gateways, --sites, --knot and --attack flood-group")
	case o.MoveInterval != 0 && len(o.TargetCells) == 0:
		return errors.New("--move with --cells needs --target-cells")
	case o.Kind == SlowDisk && o.Scope != CoreOnly:
		return errors.New("--attack slow-disk needs --scope core, because a cell has no disk")
	default:
		return nil
	}
}

func (o *Options) buildSpikeSchedule() load.Schedule {
	schedule := load.Schedule{{Rate: o.TargetRate, Duration: o.Before}, {Rate: o.FloodRate, Duration: o.Duration}}
	if o.After > 0 {
		schedule = append(schedule, load.Phase{Rate: o.TargetRate, Duration: o.After})
	}
	return schedule
}

func (o *Options) countCellServers() int {
	return o.Cluster.CellCount * cmp.Or(o.Cluster.CellSize, kv.GroupSize)
}

// formatTitle describes the run in one line.
func (o *Options) formatTitle(rate float64) string {
	attack := string(o.Kind)
	switch o.Kind {
	case Drop:
		attack += fmt.Sprintf(" %g%% %s", o.DropPercent, o.Direction)
	case Delay:
		attack += fmt.Sprintf(" %v %s", o.Delay, o.Direction)
	case StarveCPU:
		attack += fmt.Sprintf(" %d%%", o.CPUPercent)
	case SlowDisk:
		attack += fmt.Sprintf(" %d IOPS", o.DiskIOPS)
	}
	targets := string(o.Targets)
	if o.MoveInterval > 0 {
		targets += fmt.Sprintf(" moving every %v", o.MoveInterval)
	} else if o.Targets == Domains {
		targets += fmt.Sprint(" ", o.Domains)
	}
	if len(o.SiteRoundTrips) > 0 {
		targets += "; five sites"
	}
	servers := fmt.Sprintf("%d servers", o.Cluster.NodeCount)
	if cellCount := o.Cluster.CellCount; cellCount > 0 {
		servers += fmt.Sprintf(" and %s of %d", admin.FormatCount(cellCount, "cell"), o.countCellServers()/cellCount)
	}
	if o.Scope != CoreAndCells {
		targets += " of the " + string(o.Scope)
	}
	return fmt.Sprintf("%s; %s; %s; %.0f lookups/s", attack, targets, servers, rate)
}
