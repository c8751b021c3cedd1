package harness

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

// ExampleZone is a small master file for the zone "example.".
const ExampleZone = `$ORIGIN example.
$TTL 300
@         SOA ns1 hostmaster 1 7200 3600 1209600 300
@         NS  ns1
ns1       A   192.0.2.53
www       A   192.0.2.1
child     NS  ns.child
ns.child  A   192.0.2.54
`

// Options selects the cluster that Start runs. The zero value is 5 servers, 1 gateway and no zone.
type Options struct {
	NodeCount    int
	GatewayCount int
	// CellCount cells have CellSize servers each, by default 5. The NodeCount servers are then the core.
	CellCount, CellSize int
	// Zones holds the text of master files to import.
	Zones []string
	// Binary is the program that runs the cluster; the default is this build.
	Binary string
	// HasNarrowZones starts 5 servers whose stored zones are narrow.
	HasNarrowZones bool
	// Arguments are appended to the `dev` command, such as "--set", `storage.dead_server_timeout="2s"`.
	Arguments []string
}

// Cluster is a set of processes that is stopped when its test ends.
type Cluster struct {
	// Directory holds cluster.json and one directory per process.
	Directory string
	// File is the content of cluster.json when the cluster became ready.
	File *config.Cluster
	// Nodes[i] is the server with ID i+1. After Start, it is in failure domain i%5.
	Nodes    []*Process
	Gateways []*Process
	// Cells[i] holds the servers of the cell with the name "cell" and the number i+1.
	Cells [][]*Process

	t          testing.TB
	devCommand []string
	dev        *devcluster.Child
	// restarted supervises every process that the test itself started.
	restarted *devcluster.Supervisor
}

// Start runs `stripedns dev` on free ports and returns once the cluster is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	nodeCount, gatewayCount := cmp.Or(options.NodeCount, kv.GroupSize), cmp.Or(options.GatewayCount, 1)
	cellSize := cmp.Or(options.CellSize, kv.GroupSize)
	basePort := ReservePorts(t, (nodeCount+gatewayCount+options.CellCount*cellSize)*devcluster.PortsPerProcess)
	command := []string{
		"--nodes", strconv.Itoa(nodeCount), "--gateways", strconv.Itoa(gatewayCount), "--base-port", strconv.Itoa(basePort),
	}
	if options.CellCount > 0 {
		command = append(command, "--cells", strconv.Itoa(options.CellCount), "--cell-size", strconv.Itoa(cellSize))
	}
	for _, zone := range options.Zones {
		command = append(command, "--zone", WriteFile(t, "test.zone", zone))
	}
	cluster := newCluster(t, t.TempDir())
	cluster.devCommand = slices.Concat([]string{cmp.Or(options.Binary, Binary(t)), "dev", "--dir", cluster.Directory}, command, options.Arguments)
	if options.HasNarrowZones {
		cluster.startWithNarrowZones()
	} else {
		cluster.StartDev()
	}
	return cluster
}

// StartDeployment starts every process that `stripedns init` provisioned in directory, and returns
// once the cluster is healthy.
func StartDeployment(t testing.TB, directory string) *Cluster {
	t.Helper()
	cluster := newCluster(t, directory)
	cluster.loadFile()
	configPaths, _ := filepath.Glob(filepath.Join(directory, "*", "config.toml"))
	for _, configPath := range configPaths {
		cluster.StartProcess(configPath)
	}
	slices.SortFunc(cluster.Nodes, func(a, b *Process) int { return cmp.Compare(a.ID, b.ID) })
	cluster.WaitUntilHealthy()
	return cluster
}

func newCluster(t testing.TB, directory string) *Cluster {
	cluster := &Cluster{t: t, Directory: directory, restarted: devcluster.NewSupervisor()}
	t.Cleanup(func() {
		for _, process := range cluster.Processes() {
			if t.Failed() && process.PID != 0 && process.child != nil && process.child.HasExited() {
				t.Logf("%s has exited with code %d (0 follows SIGTERM; -1 is a fatal signal)", process.ConfigPath(), process.child.Wait())
			}
		}
		cluster.Stop()
		for _, process := range cluster.Processes() {
			process.checkLog()
			if settings, err := config.Load(process.ConfigPath()); err == nil {
				_ = pebbledisk.RemoveRuntimeMarker(settings.MarkerPath()) // A file that stays is harmless.
			}
		}
	})
	return cluster
}

// Path returns the path of cluster.json.
func (c *Cluster) Path() string { return filepath.Join(c.Directory, config.ClusterFileName) }

// DevPID returns the process ID of `stripedns dev`.
func (c *Cluster) DevPID() int { return c.dev.PID() }

// StartDev runs the `dev` command of Start again, after Stop. It replaces Nodes, Gateways and Cells.
func (c *Cluster) StartDev() {
	c.t.Helper()
	if err := os.Remove(c.Path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.t.Fatal(err)
	}
	logPath := filepath.Join(c.Directory, "dev.log")
	var err error
	if c.dev, err = c.restarted.Start(c.devCommand, logPath); err != nil {
		c.t.Fatal(err)
	}
	WaitUntil(c.t, "dev has written cluster.json", func() error {
		if c.dev.HasExited() {
			c.t.Fatalf("dev exited:\n%s", devcluster.ReadLogTail(logPath))
		}
		if _, err := os.Stat(c.Path()); err != nil {
			return errors.New(devcluster.ReadLogTail(logPath))
		}
		return nil
	})
	c.loadFile()
	c.Nodes, c.Gateways, c.Cells = c.wrapNodes(c.File.Nodes), c.wrapNodes(c.File.Gateways), nil
	for _, cell := range c.File.Cells {
		c.Cells = append(c.Cells, c.wrapNodes(cell.Servers))
	}
}

func (c *Cluster) loadFile() {
	c.t.Helper()
	var err error
	if c.File, err = config.LoadCluster(c.Path()); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) wrapNodes(nodes []config.Node) []*Process {
	processes := make([]*Process, len(nodes))
	for i, node := range nodes {
		processes[i] = &Process{Node: node, cluster: c}
	}
	return processes
}

// StartProcess starts a server or gateway that `init` or `node add` provisioned, and appends it to
// Nodes, Gateways or its cell.
func (c *Cluster) StartProcess(configPath string) *Process {
	c.t.Helper()
	loaded, err := config.Load(configPath)
	if err != nil {
		c.t.Fatal(err)
	}
	process := &Process{cluster: c, Node: config.Node{ID: kv.ServerID(loaded.ID), DNS: loaded.DNS[0].String(), HTTP: loaded.HTTP.String()}}
	if loaded.Role == config.RoleGateway {
		c.Gateways = append(c.Gateways, process)
	} else {
		process.Peer = loaded.Peer.String()
		c.loadFile()
		if node := c.File.FindNode(loaded.Role, process.ID); node != nil {
			process.FailureDomain = node.FailureDomain
		}
		if index := slices.IndexFunc(c.File.Cells, func(cell config.Cell) bool { return cell.Name == loaded.Cell }); index >= 0 {
			c.Cells = append(c.Cells, make([][]*Process, len(c.File.Cells)-len(c.Cells))...)
			c.Cells[index] = append(c.Cells[index], process)
		} else {
			c.Nodes = append(c.Nodes, process)
		}
	}
	devcluster.DescribeProcess(&process.Node, Binary(c.t), configPath, &loaded)
	process.Restart()
	return process
}

// Stop ends every process of the cluster, with SIGTERM first. The directories stay.
func (c *Cluster) Stop() {
	c.restarted.Stop()
	c.restarted = devcluster.NewSupervisor()
	for _, process := range c.Processes() {
		process.PID = 0
	}
}

// Processes returns the servers of the core, the gateways, and then the servers of the cells.
func (c *Cluster) Processes() []*Process {
	return slices.Concat(c.Nodes, c.Gateways, c.ListCellServers())
}

// ListCellServers returns the servers of all cells.
func (c *Cluster) ListCellServers() []*Process { return slices.Concat(c.Cells...) }

// Node returns the server with the given ID.
func (c *Cluster) Node(id kv.ServerID) *Process {
	c.t.Helper()
	for _, process := range slices.Backward(slices.Concat(c.Nodes, c.ListCellServers())) {
		if process.ID == id {
			return process
		}
	}
	c.t.Fatalf("no server has ID %d", id)
	return nil
}

// Domains returns the servers of the core in the failure domains that have the given indexes.
func (c *Cluster) Domains(indexes ...int) []*Process { return SelectDomains(c.Nodes, indexes...) }

// SelectDomains returns those of servers that are in the failure domains "fd0" to "fd4" that have the given indexes.
func SelectDomains(servers []*Process, indexes ...int) []*Process {
	return slices.DeleteFunc(slices.Clone(servers), func(process *Process) bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return process.FailureDomain == devcluster.FormatDomain(index) })
	})
}

// Execute runs a stripedns command with --cluster. Any goroutine may call it.
func (c *Cluster) Execute(arguments ...string) Result {
	c.t.Helper()
	return Execute(c.t, "", slices.Concat(arguments, []string{"--cluster", c.Path()})...)
}

// Run runs a stripedns command with --cluster and returns its standard output. It must succeed.
func (c *Cluster) Run(arguments ...string) string {
	c.t.Helper()
	return Run(c.t, slices.Concat(arguments, []string{"--cluster", c.Path()})...)
}

// ImportZone imports a master file with the given text.
func (c *Cluster) ImportZone(text string, extraArguments ...string) {
	c.t.Helper()
	c.Run(append([]string{"zone", "import", WriteFile(c.t, "test.zone", text)}, extraArguments...)...)
}

// Locate returns the servers that hold name.
func (c *Cluster) Locate(name string) []*Process {
	c.t.Helper()
	location := c.readLocation(name)
	members := make([]*Process, len(location.Nodes))
	for i, id := range location.Nodes {
		members[i] = c.Node(id)
	}
	return members
}

// TryReadStatus returns the result of `stripedns status`.
func (c *Cluster) TryReadStatus() (status clusterstatus.Status, err error) {
	result := c.Execute("status", "--json")
	if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil {
		return status, fmt.Errorf("status: %.300s%s", result.Stdout, result.Stderr)
	}
	return status, nil
}

// CheckHealthy returns nil if `stripedns status` reports a healthy cluster.
func (c *Cluster) CheckHealthy() error {
	status, err := c.TryReadStatus()
	if err != nil || status.Healthy {
		return err
	}
	states := map[clusterstatus.ServerState][]kv.ServerID{}
	for _, server := range status.Servers {
		states[server.State] = append(states[server.State], server.ID)
	}
	return fmt.Errorf("servers: %v; %d pending moves; %d unhealthy shards, starting with %+v",
		states, status.PendingMoveCount, len(status.UnhealthyShards), status.UnhealthyShards[:min(3, len(status.UnhealthyShards))])
}

// WaitUntilHealthy waits until `stripedns status` reports a healthy cluster.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	WaitUntil(c.t, "the cluster is healthy", c.CheckHealthy)
}

// ReplaceDirectory makes destination a copy of the directory source.
func ReplaceDirectory(t testing.TB, destination, source string) {
	t.Helper()
	if err := cmp.Or(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source))); err != nil {
		t.Fatalf("copy %s to %s: %v", source, destination, err)
	}
}
