package harness

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

const defaultShardCount = 120

// startWithNarrowZones lets the last release that had narrow zones create the cluster with defaultShardCount shards, and upgrades it.
func (c *Cluster) startWithNarrowZones() {
	c.t.Helper()
	command := c.devCommand
	c.devCommand = slices.Concat([]string{BuildRelease(c.t, kv.Format3)}, command[1:], []string{"--planned-servers", "60", "--narrow-zones"})
	c.StartDev()
	c.Stop()
	c.devCommand = command
	c.StartDev()
	WaitUntil(c.t, "the upgrade succeeds", func() error {
		if result := c.Execute("cluster", "upgrade"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	c.WaitUntilHealthy()
}

// StartNewServer runs a `node add` or `node replace` command and starts the server.
func (c *Cluster) StartNewServer(arguments ...string) *Process {
	c.t.Helper()
	port, directory := ReservePorts(c.t, 3), c.t.TempDir()
	for index, flag := range []string{"--dns", "--http", "--peer"} {
		arguments = append(arguments, flag, fmt.Sprintf("127.0.0.1:%d", port+index))
	}
	c.Run(append(arguments, "--dir", directory)...)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "config.toml"))
	if err != nil || len(paths) != 1 {
		c.t.Fatalf("configuration files = %v, %v", paths, err)
	}
	return c.StartProcess(paths[0])
}

// AddGroup starts a new server in each failure domain.
func (c *Cluster) AddGroup() {
	c.t.Helper()
	for domain := range kv.GroupSize {
		c.StartNewServer("node", "add", "--failure-domain", devcluster.FormatDomain(domain))
	}
}

// WaitUntilTwoGroupsAreBalanced waits until each of 10 servers has half of defaultShardCount shards.
func (c *Cluster) WaitUntilTwoGroupsAreBalanced() {
	c.t.Helper()
	// Each wait has its own timeout, which the 300 moves together could exceed on a slow machine.
	for minimum := 10; minimum <= defaultShardCount/2; minimum += 10 {
		WaitUntil(c.t, "the added servers take shards", func() error {
			status, err := c.TryReadStatus()
			for _, server := range status.Servers {
				if server.ShardCount < minimum {
					return fmt.Errorf("server %d has %d shards, expected at least %d", server.ID, server.ShardCount, minimum)
				}
			}
			return err
		})
	}
}

func (c *Cluster) readLocation(name string) (location clusterstatus.Location) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.Run("locate", "--json", name)), &location); err != nil {
		c.t.Fatalf("locate %s: %v", name, err)
	}
	return location
}

// IsNarrowZone reports whether 10 names of the zone all lie in the shards of narrow zones. It requires Options.HasNarrowZones.
func (c *Cluster) IsNarrowZone(apex string) bool {
	c.t.Helper()
	for index := range 10 {
		if c.readLocation(fmt.Sprintf("name%d.%s", index, apex)).Shard%(defaultShardCount/kv.NarrowShardCount) != 1 {
			return false
		}
	}
	return true
}

// WaitUntilWide waits until IsNarrowZone is false for each of apexes.
func (c *Cluster) WaitUntilWide(apexes ...string) {
	c.t.Helper()
	for _, apex := range apexes {
		WaitUntil(c.t, "the zone uses all shards", func() error {
			if c.IsNarrowZone(apex) {
				return fmt.Errorf("zone %s is narrow", apex)
			}
			return nil
		})
	}
}
