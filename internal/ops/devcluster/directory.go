package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// storedFileName is the name of the copy of cluster.json that exists whether or not the cluster is
// ready. Commands edit cluster.json, so a start takes that file over if it is there.
const storedFileName = "dev.json"

// openDirectory returns the cluster file of an earlier run, or provisions a new cluster.
func (c *Cluster) openDirectory(ctx context.Context) (*config.Cluster, error) {
	if _, err := os.Stat(c.storedPath); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(c.Path); err == nil {
			return nil, fmt.Errorf("%s holds a cluster that `dev` did not create, since it has no %s: use another --dir",
				c.options.Directory, storedFileName)
		}
	}
	if err := os.Rename(c.Path, c.storedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := config.LoadCluster(c.storedPath)
	if errors.Is(err, fs.ErrNotExist) {
		return c.provision(ctx)
	} else if err != nil {
		return nil, err
	}
	if err := c.options.adoptLayout(file); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(file.Nodes, c.hasData) {
		if c.options.GroupsPerServer != 0 {
			c.options.report("--groups-per-server is ignored: the stored cluster keeps its groups")
		}
		return file, c.reconfigure(file)
	}
	c.options.report("every data directory is empty: creating a new cluster")
	if err := c.removeDeployment(file); err != nil {
		return nil, err
	}
	return c.provision(ctx)
}

// adoptLayout fills in the options that an earlier run fixed, and rejects those that differ.
func (o *Options) adoptLayout(file *config.Cluster) error {
	first, err := netip.ParseAddrPort(file.Nodes[0].DNS)
	if err != nil {
		return err
	}
	basePort := int(first.Port()) - int(file.Nodes[0].ID-1)*PortsPerProcess
	o.NodeCount, o.BasePort = cmp.Or(o.NodeCount, len(file.Nodes)), cmp.Or(o.BasePort, basePort)
	if o.NodeCount != len(file.Nodes) || o.BasePort != basePort || o.GatewayCount > max(1, len(file.Gateways)) {
		return fmt.Errorf("%s holds a cluster with --nodes %d --gateways %d --base-port %d: use these values, or another --dir",
			o.Directory, len(file.Nodes), len(file.Gateways), basePort)
	}
	cellSize := o.getCellSize()
	if len(file.Cells) > 0 {
		cellSize = len(file.Cells[0].Servers)
	}
	o.CellCount, o.CellSize = cmp.Or(o.CellCount, len(file.Cells)), cmp.Or(o.CellSize, cellSize)
	if o.CellCount != len(file.Cells) || o.CellSize != cellSize {
		return fmt.Errorf("%s holds a cluster with --cells %d --cell-size %d: use these values, or another --dir", o.Directory, len(file.Cells), cellSize)
	}
	return nil
}

// hasData is false only if the server's data directory is known to be empty or absent.
func (c *Cluster) hasData(node config.Node) bool {
	loaded, err := config.Load(c.getConfigPath(config.RoleServer, node.ID))
	if err != nil {
		return true
	}
	entries, err := os.ReadDir(loaded.DataDir)
	return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

func (c *Cluster) removeDeployment(file *config.Cluster) error {
	for role, node := range file.AllNodes() {
		if err := os.RemoveAll(filepath.Dir(c.getConfigPath(role, node.ID))); err != nil {
			return err
		}
	}
	return cmp.Or(os.RemoveAll(filepath.Join(c.options.Directory, provision.AuthorityFileName)),
		os.RemoveAll(filepath.Join(c.options.Directory, provision.SigningSecretFileName)), os.Remove(c.storedPath))
}

// reconfigure applies the options that were given explicitly; other edits of the files stay.
func (c *Cluster) reconfigure(file *config.Cluster) error {
	if c.options.Threads == 0 && len(c.options.Settings) == 0 {
		return nil
	}
	for role, node := range file.AllNodes() {
		if err := config.Edit(c.getConfigPath(role, node.ID), c.options.applySettings); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) provision(ctx context.Context) (*config.Cluster, error) {
	options := &c.options
	options.NodeCount, options.BasePort = cmp.Or(options.NodeCount, kv.GroupSize), cmp.Or(options.BasePort, DefaultBasePort)
	if err := options.validate(); err != nil {
		return nil, err
	}
	template, err := options.newTemplate(runtime.GOMAXPROCS(0))
	if err != nil {
		return nil, err
	}
	inventory := &provision.Inventory{Config: template, GroupsPerServer: options.GroupsPerServer}
	var addresses []netip.AddrPort
	allocate := func(processIndex, offset int) netip.AddrPort {
		address := netip.AddrPortFrom(Loopback, uint16(options.BasePort+processIndex*PortsPerProcess+offset))
		addresses = append(addresses, address)
		return address
	}
	processCount := 0
	allocateMembers := func(role config.Role, count, firstDomain int) (members []provision.Member) {
		for index := range count {
			member := provision.Member{
				FailureDomain: FormatDomain((firstDomain + index) % kv.GroupSize),
				DNS:           []netip.AddrPort{allocate(processCount, 0)}, HTTP: allocate(processCount, 1),
			}
			if role == config.RoleServer {
				member.Peer = allocate(processCount, 2)
			}
			members = append(members, member)
			processCount++
		}
		return members
	}
	inventory.Servers = allocateMembers(config.RoleServer, options.NodeCount, 0)
	inventory.Gateways = allocateMembers(config.RoleGateway, options.GatewayCount, options.NodeCount)
	for index := range options.CellCount {
		servers := allocateMembers(config.RoleServer, options.getCellSize(), 0)
		inventory.Cells = append(inventory.Cells, provision.Cell{Name: fmt.Sprint("cell", index+1), Servers: servers})
		inventory.Cells[index].HasNoLeases, inventory.Cells[index].MaxStaleAge.Duration = options.HasNoLeases, options.MaxStaleAge
		if options.TrustsCells {
			inventory.Cells[index].TrustGroup = "dev"
		}
	}
	inventory.PlannedServers = cmp.Or(options.PlannedServers, inventory.ChoosePlannedServers(options.NodeCount))
	// The ports become part of the stored cluster, so they are checked before anything is written.
	if err := waitUntilFree(ctx, addresses); err != nil {
		return nil, fmt.Errorf("%w: choose another --base-port", err)
	}
	inventory.TrustsGateways = true // All processes share one directory and one user.
	return provision.Provision(ctx, inventory, options.Directory, storedFileName)
}

func (c *Cluster) getConfigPath(role config.Role, id kv.ServerID) string {
	return filepath.Join(c.options.Directory, provision.FormatDirectoryName(role, id), provision.ConfigFileName)
}
