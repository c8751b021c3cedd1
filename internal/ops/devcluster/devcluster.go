// Package devcluster runs a whole cluster as child processes on the loopback interface.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	// File is the content of cluster.json. Restart does not update its PIDs.
	File *config.Cluster
	// Path is the absolute path of cluster.json.
	Path string

	options    Options
	storedPath string
	lock       *os.File
	supervisor *Supervisor

	mutex    sync.Mutex // guards children
	children map[processKey]*Child
}

type processKey struct {
	role config.Role
	id   kv.ServerID
}

// Start provisions or reopens a cluster, starts its processes, imports the zone files and writes
// cluster.json. ctx bounds only the start. After an error no process is left running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	var err error
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(checkReadable(options.ZoneFiles), os.MkdirAll(options.Directory, 0o700)); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Path:       filepath.Join(options.Directory, config.ClusterFileName),
		storedPath: filepath.Join(options.Directory, storedFileName),
		options:    options, supervisor: NewSupervisor(), children: map[processKey]*Child{},
	}
	if cluster.lock, err = LockFile(filepath.Join(options.Directory, "dev.lock")); errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("another `stripedns dev` is running in %s", options.Directory)
	} else if err != nil {
		return nil, err
	}
	if err := cluster.start(ctx); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func checkReadable(paths []string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.File, err = c.openDirectory(ctx); err != nil {
		return err
	}
	if err := c.startProcesses(ctx); err != nil {
		return err
	}
	if err := c.waitUntilServing(ctx); err != nil {
		return err
	}
	return c.File.Save(c.Path)
}

func (c *Cluster) startProcesses(ctx context.Context) error {
	var addresses []netip.AddrPort
	for role, node := range c.File.AllNodes() {
		configPath := c.getConfigPath(role, node.ID)
		loaded, err := config.Load(configPath)
		if err != nil {
			return err
		}
		DescribeProcess(node, c.options.Executable, configPath, &loaded)
		addresses = append(addresses, loaded.ListenAddresses()...)
	}
	if err := waitUntilFree(ctx, addresses); err != nil {
		return fmt.Errorf("%w: stop the process that uses this port", err)
	}
	if c.options.PrepareNetwork != nil {
		if err := c.options.PrepareNetwork(c.File); err != nil {
			return err
		}
	}
	c.options.report("starting %d servers and %s in %s", len(c.File.Nodes), admin.FormatCount(len(c.File.Gateways), "gateway"), c.options.Directory)
	if cells := c.File.Cells; len(cells) > 0 {
		c.options.report("starting %s of %d servers", admin.FormatCount(len(cells), "cell"), len(cells[0].Servers))
	}
	for role, node := range c.File.AllNodes() {
		var err error
		if node.PID, err = c.Restart(role, node.ID); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

// Restart starts a process, after killing it if it runs, and returns its new PID.
func (c *Cluster) Restart(role config.Role, id kv.ServerID) (int, error) {
	node := c.File.FindNode(role, id)
	if node == nil {
		return 0, fmt.Errorf("the cluster has no %s %d", role, id)
	}
	c.Kill(role, id)
	child, err := c.supervisor.Start(node.Command, node.Log, func(command *exec.Cmd) {
		if c.options.PrepareCommand != nil {
			c.options.PrepareCommand(role, id, command)
		}
	})
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.children[processKey{role, id}] = child
	return child.PID(), nil
}

// GetPID returns the PID of a process, or 0 if it is not running.
func (c *Cluster) GetPID(role config.Role, id kv.ServerID) int {
	if child := c.findChild(role, id); child != nil && !child.HasExited() {
		return child.PID()
	}
	return 0
}

// Kill sends SIGKILL to a process, if it runs, and waits until it has exited.
func (c *Cluster) Kill(role config.Role, id kv.ServerID) {
	if child := c.findChild(role, id); child != nil {
		child.Kill()
	}
}

func (c *Cluster) findChild(role config.Role, id kv.ServerID) *Child {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.children[processKey{role, id}]
}

// Stop ends every process that the Cluster started. The files stay.
func (c *Cluster) Stop() {
	c.supervisor.Stop()
	_ = c.lock.Close() // It fails only on a second Stop.
}

// Discard is Stop for a cluster that will not start again. It also frees the servers' runtime markers in
// /dev/shm, which would stay until the next reboot.
func (c *Cluster) Discard() {
	c.Stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.children {
		if loaded, err := config.Load(c.getConfigPath(key.role, key.id)); err == nil {
			_ = pebbledisk.RemoveRuntimeMarker(loaded.MarkerPath()) // A file that stays is harmless.
		}
	}
}
