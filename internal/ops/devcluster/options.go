package devcluster

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// PortsPerProcess is the distance between the first ports of two processes: DNS, HTTP, peer
	// and one unused.
	PortsPerProcess = 4
	// MaxNodeCount is the largest number of servers in the core, of gateways, and of servers in all cells.
	MaxNodeCount = 1000
	// DefaultBasePort is the DNS port of the first server.
	DefaultBasePort = 15300

	// electionTimeoutPerServer is multiplied by the number of servers per core. With a shorter
	// timeout, servers wait for a core for longer than it, and elections never end; see
	// journal/dev-cluster.md.
	electionTimeoutPerServer = 20 * time.Millisecond

	pollInterval = 20 * time.Millisecond
)

// Loopback is the address on which every process listens.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Options describes a cluster on this machine.
type Options struct {
	// Directory holds cluster.json and one directory per process. It is created if necessary.
	Directory string
	// NodeCount is the number of servers. 0 selects that of an earlier run, or kv.GroupSize.
	NodeCount int
	// GatewayCount is the number of gateways. Those of an earlier run are always started.
	GatewayCount int
	// CellCount is the number of cells, and CellSize the number of servers in each. 0 selects that of an earlier run, or
	// no cells and kv.GroupSize.
	CellCount, CellSize int
	// HasNoLeases and MaxStaleAge set the fields of provision.Cell in a new cluster.
	HasNoLeases bool
	MaxStaleAge time.Duration
	// TrustsCells puts the cells of a new cluster in one trust group.
	TrustsCells bool
	// PlannedServers is provision.Inventory.PlannedServers, by default NodeCount, or the multiple of it that suits the cells. It applies only to a new cluster.
	PlannedServers int
	// GroupsPerServer is provision.Inventory.GroupsPerServer. It applies only to a new cluster.
	GroupsPerServer int
	// BasePort is the first port. 0 selects that of an earlier run, or DefaultBasePort.
	BasePort int
	// ZoneFiles are imported unless their zone exists.
	ZoneFiles []string
	// Threads is GOMAXPROCS for each process. 0 divides this machine's cores among the processes.
	Threads int
	// Settings override configuration keys. Each is a line of TOML, such as `log.level="debug"`.
	Settings []string
	// Executable is the stripedns binary. "" selects the running one.
	Executable string
	// PrepareNetwork, if set, is called once with the addresses of all processes, before the first starts.
	PrepareNetwork func(file *config.Cluster) error
	// PrepareCommand, if set, may change each command before it starts. SysProcAttr is not nil.
	PrepareCommand func(role config.Role, id kv.ServerID, command *exec.Cmd)
	// Progress receives one line per step. It may be nil.
	Progress io.Writer
}

func (o *Options) validate() error {
	lastPort := o.BasePort + (o.countServers()+o.GatewayCount)*PortsPerProcess - 1
	switch {
	case o.NodeCount < kv.GroupSize || o.NodeCount > MaxNodeCount:
		return fmt.Errorf("--nodes is %d, expected %d to %d", o.NodeCount, kv.GroupSize, MaxNodeCount)
	case o.GatewayCount < 0 || o.GatewayCount > MaxNodeCount:
		return fmt.Errorf("--gateways is %d, expected 0 to %d", o.GatewayCount, MaxNodeCount)
	case o.CellSize < 0 || o.CellSize > MaxNodeCount || o.CellSize%kv.GroupSize != 0:
		return fmt.Errorf("--cell-size is %d, expected a multiple of %d up to %d", o.CellSize, kv.GroupSize, MaxNodeCount)
	case o.CellCount < 0 || o.CellCount > MaxNodeCount/o.getCellSize():
		return fmt.Errorf("--cells is %d, expected 0 to %d for --cell-size %d", o.CellCount, MaxNodeCount/o.getCellSize(), o.getCellSize())
	case o.GroupsPerServer < 0 || o.GroupsPerServer > placement.ShardsPerServer:
		return fmt.Errorf("--groups-per-server is %d, expected 1 to %d", o.GroupsPerServer, placement.ShardsPerServer)
	case o.BasePort < 1 || o.BasePort > math.MaxUint16 || lastPort > math.MaxUint16:
		return fmt.Errorf("--base-port %d gives ports %d to %d, expected 1 to %d", o.BasePort, o.BasePort, lastPort, math.MaxUint16)
	}
	return nil
}

func (o *Options) getCellSize() int { return cmp.Or(o.CellSize, kv.GroupSize) }

// countServers includes those of the cells.
func (o *Options) countServers() int { return o.NodeCount + o.CellCount*o.getCellSize() }

// newTemplate returns the configuration that the processes of a new cluster share, on a machine
// with coreCount cores.
func (o *Options) newTemplate(coreCount int) (config.Config, error) {
	template := config.Default()
	template.DrainDelay.Duration = 0 // No load balancer has to notice the stop.
	template.Limits.ExemptLoopback, template.TLS.AllowPlaintext, template.Pprof = true, true, true
	// With at least 2 threads, work on the DNS port does not delay the fragment reads that a server serves.
	template.Threads = max(2, coreCount/o.countServers())
	timeout := &template.Storage.ElectionTimeout.Duration
	*timeout = max(*timeout, electionTimeoutPerServer*time.Duration(o.countServers()/coreCount))
	err := o.applySettings(&template)
	return template, err
}

// applySettings sets the keys that the options give explicitly.
func (o *Options) applySettings(target *config.Config) error {
	target.Threads = cmp.Or(o.Threads, target.Threads)
	return target.ApplySettings(o.Settings)
}

func (o *Options) report(format string, arguments ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, format+"\n", arguments...)
	}
}

// FormatDomain returns the name of the failure domain with the given index.
func FormatDomain(index int) string { return fmt.Sprintf("fd%d", index) }

// DescribeProcess sets the fields of node that say how to run the process on this machine.
func DescribeProcess(node *config.Node, executable, configPath string, loaded *config.Config) {
	node.DataDir = loaded.DataDir
	node.Command = []string{executable, string(loaded.Role), "--config", configPath}
	node.Log = filepath.Join(filepath.Dir(configPath), "stripedns.log")
}
