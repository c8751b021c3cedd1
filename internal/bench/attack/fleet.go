package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// leaderPollTimeout keeps a server that still recovers from delaying the next round.
const leaderPollTimeout = 500 * time.Millisecond

// startPollInterval is how often a program that is starting is checked.
const startPollInterval = 100 * time.Millisecond

// fleet is the cluster under attack.
type fleet struct {
	options  *Options
	cluster  *devcluster.Cluster
	session  *admin.Session
	cores    corePlan
	zonePath string
	// sites is nil without Options.CellRoundTrips.
	sites *Sites
	// core and cells hold the placements at the start.
	core      placement
	cells     []placement
	findShard func(name []byte) kv.ShardID
}

// startFleet returns once the zone is imported and reduced to fragments.
func startFleet(ctx context.Context, options *Options) (f *fleet, err error) {
	directory := os.Getenv(directoryVariable)
	f = &fleet{options: options, zonePath: filepath.Join(directory, "bench.zone")}
	available, err := listAvailableCores()
	if err != nil {
		return nil, err
	}
	if len(options.CellRoundTrips) > 0 {
		if f.cores = planSiteCores(available, 1+options.Cluster.CellCount); options.Kind == Spike {
			f.cores.flood, f.cores.load = nil, slices.Concat(f.cores.flood, f.cores.load)
		}
	} else if f.cores, err = planCores(available, options.CoresPerDomain, options.Cluster.GatewayCount > 0); err != nil {
		return nil, err
	}
	if err := options.Workload.Zone.SaveMasterFile(f.zonePath); err != nil {
		return nil, err
	}
	cluster := options.Cluster
	cluster.Directory, cluster.ZoneFiles = filepath.Join(directory, "cluster"), []string{f.zonePath}
	cluster.Progress = options.Progress
	// A connection that is older than the delay keeps wrong estimates of its path (journal/distant-sites.md).
	cluster.PrepareNetwork = func(file *config.Cluster) (err error) {
		f.sites, err = startCellSites(options, file)
		return err
	}
	cluster.PrepareCommand = func(role config.Role, id kv.ServerID, command *exec.Cmd) {
		f.prepareCommand(role, id, command)
		// This attack restarts no server, so each disk is mounted once.
		if options.Kind == SlowDisk && role == config.RoleServer && int(id) <= cluster.NodeCount {
			command.Err = errors.Join(command.Err, mountOwnDisk(filepath.Join(cluster.Directory, provision.FormatDirectoryName(role, id))))
		}
	}
	if coreCount := len(f.cores.domains[0]); coreCount > 0 {
		cluster.Threads = cmp.Or(cluster.Threads, max(2, coreCount*kv.GroupSize/(cluster.NodeCount+options.countCellServers())))
		fmt.Fprintf(options.Progress, "cores: domains %v, gateways %v, flood %v, load %v\n", f.cores.domains, f.cores.gateways, f.cores.flood, f.cores.load)
	} else if f.cores.sites != nil {
		fmt.Fprintf(options.Progress, "cores: sites %v, flood %v, load %v\n", f.cores.sites, f.cores.flood, f.cores.load)
	} else {
		fmt.Fprintf(options.Progress, "cores: all processes share %d, so an attack that uses CPU time also slows the other servers\n", len(available))
	}
	if cluster.Executable != "" {
		if err := provisionWithOtherBuild(ctx, cluster); err != nil {
			return nil, err
		}
		cluster.Settings, cluster.Threads = nil, 0
	}
	if f.cluster, err = devcluster.Start(ctx, cluster); err != nil {
		return nil, err
	}
	if f.session, err = admin.Connect(ctx, f.cluster.Path); err != nil {
		f.cluster.Discard()
		return nil, err
	}
	if options.Workload.IsDNSSECOK {
		err = f.signZone(ctx, options.Workload.Zone)
	}
	if err := errors.Join(err, bench.WaitUntilReduced(ctx, f.session), pinOwnProcess(f.cores.load), f.loadPlacement(options.Workload.Zone)); err != nil {
		f.stop()
		return nil, err
	}
	return f, nil
}

func (f *fleet) signZone(ctx context.Context, zone *registry.Zone) error {
	name, err := catalog.ParseName(zone.Spec().Origin)
	if err == nil {
		options := keymanager.SignOptions{Denial: dnssec.NSEC3OptOut, Policy: keymanager.GetDefaultPolicy(), Algorithm: dns.ECDSAP256SHA256}
		_, err = f.session.Keys.SignZone(ctx, name, options)
	}
	return err
}

// provisionWithOtherBuild lets options.Executable create the cluster, because an older build cannot
// read the files that this one writes.
func provisionWithOtherBuild(ctx context.Context, options devcluster.Options) error {
	command := exec.Command(options.Executable, "dev", "--dir", options.Directory, "--zone", options.ZoneFiles[0],
		"--nodes", strconv.Itoa(options.NodeCount), "--gateways", strconv.Itoa(options.GatewayCount),
		"--threads", strconv.Itoa(options.Threads))
	if options.CellCount > 0 {
		command.Args = append(command.Args, "--cells", strconv.Itoa(options.CellCount), "--cell-size", strconv.Itoa(cmp.Or(options.CellSize, kv.GroupSize)))
	}
	for _, setting := range options.Settings {
		command.Args = append(command.Args, "--set", setting)
	}
	command.Stderr = options.Progress
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for bench.SleepUntil(ctx, time.Now().Add(startPollInterval)) && len(exited) == 0 {
		if _, err := os.Stat(filepath.Join(options.Directory, config.ClusterFileName)); err == nil {
			break
		}
	}
	_ = command.Process.Signal(syscall.SIGTERM) // Wait reports a process that has failed.
	return <-exited
}

func (f *fleet) prepareCommand(role config.Role, id kv.ServerID, command *exec.Cmd) {
	if role == config.RoleGateway {
		pinCommand(command, f.cores.gateways)
		return
	}
	command.SysProcAttr.Credential = &syscall.Credential{Gid: baseGroupID + uint32(id), NoSetGroups: true}
	pinCommand(command, f.getCores(id))
}

// getCores returns the cores of a server, or nil if all processes share them.
func (f *fleet) getCores(id kv.ServerID) []int {
	if f.cores.sites != nil {
		return f.cores.sites[f.options.getSite(id)]
	}
	return f.cores.domains[getDomain(id)]
}

func (f *fleet) loadPlacement(zone *registry.Zone) error {
	state := f.session.Catalog.GetState()
	served := state.Route(zone.AppendName(nil, 0)).Zone
	if served == nil {
		return fmt.Errorf("zone %s is not in catalog version %d", zone.Spec().Origin, state.Version)
	}
	// Each generated name is directly below the apex, and so the name of its stripe.
	f.findShard = func(name []byte) kv.ShardID { return state.MakeKey(served.ID, name).Shard(state.ShardCount) }
	f.core.serverCount = len(f.cluster.File.Nodes)
	for _, group := range state.Groups {
		f.core.groups = append(f.core.groups, group.Servers)
	}
	for index := range uint32(hotNameCount) {
		f.core.hotShards = append(f.core.hotShards, f.findShard(zone.AppendName(nil, index)))
	}
	for index := range state.Cells {
		cell := &state.Cells[index]
		// The metadata group has no cell group.
		p := placement{precedingCount: int(cell.Servers[0].ID) - 1, serverCount: len(cell.Servers), hotShards: f.core.hotShards, groups: make([][kv.GroupSize]kv.ServerID, 1)}
		for shard := range state.ShardCount {
			p.groups = append(p.groups, state.GetCellGroup(cell, kv.ShardID(shard+1)).Servers)
		}
		f.cells = append(f.cells, p)
	}
	return nil
}

func (f *fleet) stop() {
	f.session.Close()
	f.cluster.Discard()
}

// getServer returns a server of the core or of a cell.
func (f *fleet) getServer(id kv.ServerID) *config.Node {
	return f.cluster.File.FindNode(config.RoleServer, id)
}

func (f *fleet) getPID(id kv.ServerID) (int, error) {
	if pid := f.cluster.GetPID(config.RoleServer, id); pid != 0 {
		return pid, nil
	}
	return 0, fmt.Errorf("server %d has exited; its log ends with:\n%s", id, devcluster.ReadLogTail(f.getServer(id).Log))
}

// checkRunning returns an error if a process has exited by itself.
func (f *fleet) checkRunning() (err error) {
	for role, node := range f.cluster.File.AllNodes() {
		if f.cluster.GetPID(role, node.ID) == 0 {
			err = errors.Join(err, fmt.Errorf("%s %d has exited; its log ends with:\n%s", role, node.ID, devcluster.ReadLogTail(node.Log)))
		}
	}
	return err
}

func (f *fleet) countLeads(ctx context.Context) map[kv.ServerID]int {
	ctx, cancel := context.WithTimeout(ctx, leaderPollTimeout)
	defer cancel()
	counts := map[kv.ServerID]int{}
	for _, server := range f.session.GetStatus(ctx).Servers {
		if server.LeadingCount > 0 {
			counts[server.ID] = server.LeadingCount
		}
	}
	return counts
}
