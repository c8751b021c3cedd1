package storage_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// An ordinary replacement needs the metadata group, whose recovery needs a running server in each failure domain.
func TestRecoveryWithoutASpareServer(t *testing.T) {
	c := startCluster(t, 10)
	archive := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", archive)
	gone := c.Nodes[:kv.Quorum]
	harness.KillAll(gone...)
	for _, node := range gone {
		c.StartNewServer("node", "replace", "--accept-data-loss", fmt.Sprint(node.ID))
	}
	result := c.Execute("node", "replace", "--accept-data-loss", "4", "--address", "127.0.0.1", "--dir", t.TempDir())
	require.Contains(t, result.Stderr, "server 4 is running")
	harness.WaitUntil(t, "the start of the replacements", func() error {
		if result := c.Execute("shard", "recover", "--gone", "1,2,3"); !strings.Contains(result.Stderr, "nothing was changed") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	result = c.Execute("shard", "recover", "--accept-data-loss", "--gone", "1,2,3", "1")
	require.Contains(t, result.Stderr, "only a recovery of shard 0 adds them")
	for _, node := range c.Nodes[kv.Quorum:] {
		require.Nil(t, readCachedCatalog(t, node).FindServer(6), "server %d", node.ID)
	}
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	c.Run("restore", "--repair", archive)
	c.expectAllNames()
	for _, node := range gone {
		c.Run("node", "remove", fmt.Sprint(node.ID))
	}
	c.WaitUntilHealthy()
	c.changeNames(1, 10)
	c.Node(6).Restart()
	c.WaitUntilHealthy()
	harness.WaitUntil(t, "the replacements are signers", func() error {
		status, err := c.TryReadStatus()
		if err == nil && len(status.Signers) != kv.GroupSize {
			err = fmt.Errorf("signers are %v, expected servers 4 to 8", status.Signers)
		}
		return err
	})
	c.expectAllNames()
}

func readCachedCatalog(t *testing.T, node *harness.Process) *catalog.State {
	t.Helper()
	settings := node.LoadConfig()
	state, err := catalog.ReadStateFile(settings.CatalogPath())
	if errors.Is(err, fs.ErrNotExist) {
		state, err = catalog.ReadStateFile(settings.GenesisPath())
	}
	require.NoError(t, err)
	return state
}

// replaceWithoutMetadataGroup kills servers 1 to 3, and returns the configuration path of a replacement of server 1.
func (c *zoneCluster) replaceWithoutMetadataGroup() string {
	c.t.Helper()
	harness.KillAll(c.Nodes[:kv.Quorum]...)
	return c.provisionServer("node", "replace", "--accept-data-loss", "1")
}

// provisionServer returns the configuration path of the server that the command creates.
func (c *zoneCluster) provisionServer(arguments ...string) string {
	c.t.Helper()
	port, directory := harness.ReservePorts(c.t, 3), c.t.TempDir()
	for index, flag := range []string{"--dns", "--http", "--peer"} {
		arguments = append(arguments, flag, fmt.Sprintf("127.0.0.1:%d", port+index))
	}
	c.Run(append(arguments, "--dir", directory)...)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "config.toml"))
	require.NoError(c.t, err)
	return paths[0]
}

// startAndWaitUntilListening returns a server that has answered a query, with any result.
func (c *zoneCluster) startAndWaitUntilListening(configPath string) *harness.Process {
	c.t.Helper()
	process := c.StartProcess(configPath)
	harness.WaitUntil(c.t, "a DNS response", func() error {
		_, err := process.TryQuery(origin, dns.TypeSOA)
		return err
	})
	return process
}

// restartAndImport restarts nodes, which gives every shard a quorum of 4 servers, and imports a zone.
func (c *zoneCluster) restartAndImport(nodes []*harness.Process, apex string) {
	c.t.Helper()
	for _, node := range nodes {
		node.Restart()
	}
	harness.WaitUntil(c.t, "a quorum of the metadata group", func() error {
		status, err := c.TryReadStatus()
		if err == nil && (status.MetadataServingCount < kv.GroupSize-1 || status.UnavailableCount > 0) {
			err = errors.New(status.Summarize())
		}
		return err
	})
	c.ImportZone("$ORIGIN " + apex + "\n@ 60 SOA ns hostmaster 1 60 60 60 60\n@ 60 NS ns\nns 60 A 192.0.2.1\n")
}

// expectLogIntact checks that the log accepts a command, and that servers 2 to 5 serve the zone later.test.
func (c *zoneCluster) expectLogIntact() {
	c.t.Helper()
	c.restartAndImport(nil, "last.test.")
	for _, node := range c.Nodes[1:kv.GroupSize] {
		node.WaitUntilAnswer("ns.later.test.", dns.TypeA, "192.0.2.1")
		node.WaitUntilAnswer("ns.last.test.", dns.TypeA, "192.0.2.1")
	}
}

// Two members of the metadata group were only down, and return before the replacement of the third has started.
func TestReplacementWithoutALogDiscardsNoLaterCommand(t *testing.T) {
	c := startCluster(t, 10)
	configPath := c.replaceWithoutMetadataGroup()
	c.restartAndImport(c.Nodes[1:kv.Quorum], "later.test.")
	result := harness.Execute(t, "", "server", "--config", configPath)
	require.Contains(t, result.Stderr, "the metadata group has a quorum again")

	c.StartNewServer("node", "replace", "1")
	c.Run("node", "remove", "1")
	c.WaitUntilHealthy()
	require.Nil(t, c.File.FindNode(config.RoleServer, 6))
	c.Nodes[1].WaitUntilAnswer("ns.later.test.", dns.TypeA, "192.0.2.1")
	c.expectAllNames()
}

// The replacement starts while no other server runs, and reaches them only after the metadata group has accepted a command.
func TestIsolatedReplacementDiscardsNoLaterCommand(t *testing.T) {
	for name, test := range map[string]struct{ suspend, resume func(*harness.Process) }{
		"restarted": {(*harness.Process).Stop, func(process *harness.Process) { process.Restart() }},
		"running":   {(*harness.Process).Pause, (*harness.Process).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 10)
			configPath := c.replaceWithoutMetadataGroup()
			harness.KillAll(c.Nodes[kv.Quorum:]...)
			replacement := c.startAndWaitUntilListening(configPath)
			test.suspend(replacement)
			c.restartAndImport(c.Nodes[1:kv.GroupSize], "later.test.")
			test.resume(replacement)
			require.Equal(t, 1, replacement.WaitForExitCode())
			c.expectLogIntact()
		})
	}
}

// The other servers have been in contact with the replacement when the metadata group returns.
func TestConnectedReplacementLeavesTheLogWritable(t *testing.T) {
	c := startCluster(t, 10)
	replacement := c.startAndWaitUntilListening(c.replaceWithoutMetadataGroup())
	c.restartAndImport(c.Nodes[1:kv.Quorum], "later.test.")
	require.Equal(t, 1, replacement.WaitForExitCode())
	c.expectLogIntact()
}

func TestReplacementWithAnOldDatagramSecretDiscardsNoLaterCommand(t *testing.T) {
	c := startCluster(t, 10)
	configPath := c.replaceWithoutMetadataGroup()
	c.restartAndImport(c.Nodes[:kv.Quorum], "later.test.")
	c.Run("cert", "revoke", "1234")
	harness.WaitUntil(t, "the end of the rotation", func() error {
		for _, node := range c.Nodes {
			if readCachedCatalog(t, node).Datagram.MinGeneration == 0 {
				return fmt.Errorf("server %d accepts generation 0", node.ID)
			}
		}
		return nil
	})
	require.Equal(t, 1, c.StartProcess(configPath).WaitForExitCode())
	c.expectLogIntact()
}

// Server 1 is down while the ID of the replacement is retired, and is the only server that runs when the replacement starts.
func TestReplacementWithARemovedIDDiscardsNoLaterCommand(t *testing.T) {
	c := startCluster(t, 10)
	configPath := c.replaceWithoutMetadataGroup()
	others := c.Nodes[1:kv.GroupSize]
	c.restartAndImport(others[:2], "later.test.")
	added, err := config.Load(c.provisionServer("node", "add", "--failure-domain", c.Nodes[1].FailureDomain))
	require.NoError(t, err)
	c.Run("node", "remove", fmt.Sprint(added.ID))
	harness.KillAll(others...)
	c.Nodes[0].Restart()
	c.startAndWaitUntilListening(configPath)
	c.restartAndImport(others, "next.test.")
	c.Nodes[0].WaitUntilAnswer("ns.later.test.", dns.TypeA, "192.0.2.1")
	c.expectLogIntact()
}
