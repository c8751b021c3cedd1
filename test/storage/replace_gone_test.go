package storage_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

const quorumAgainMessage = "the metadata group has a quorum again"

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
	c.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s", "--gone", "1,2,3")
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

// restartLastTwoServers returns once servers 4 and 5 answer.
func (c *zoneCluster) restartLastTwoServers() {
	c.t.Helper()
	for _, node := range c.Nodes[kv.Quorum:kv.GroupSize] {
		node.Restart()
		c.waitUntilListening(node)
	}
}

// startDeferredReplacements starts a server from `node replace --accept-data-loss` for each of ids.
func (c *zoneCluster) startDeferredReplacements(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.startAndWaitUntilListening(c.provisionServer("node", "replace", "--accept-data-loss", id))
	}
}

func TestRecoveryWithReplacementsKeepsACommandThatNoServerHasCached(t *testing.T) {
	c := startCluster(t, 5)
	c.killAllAfterUncachedCommands(func() { c.Run("key", "create", "fresh.") })
	c.restartLastTwoServers()
	c.startDeferredReplacements("1", "2", "3")
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	require.Contains(t, c.Run("key", "list"), "fresh.")
}

// Only the log knows server 6, and the cluster file has lost it, so the first replacement gets the same ID.
func TestRecoveryContinuesAfterAReplacementConflictsWithTheLog(t *testing.T) {
	c := startCluster(t, 5)
	clusterFile, err := os.ReadFile(c.Path())
	require.NoError(t, err)
	c.killAllAfterUncachedCommands(func() { c.provisionServer("node", "add", "--failure-domain", c.Nodes[4].FailureDomain) })
	require.NoError(t, os.WriteFile(c.Path(), clusterFile, 0o600))
	c.restartLastTwoServers()
	c.startDeferredReplacements("1", "2", "3")
	result := c.Execute("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	require.Contains(t, result.Stderr, "no server had cached: add server 6, the replacement of server 1")
	requireExitMessage(t, c.Node(6), "its ID now belongs to the server at")
	c.startDeferredReplacements("1")
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3"), "catalog: restored")
}

// planRecoveryWithoutFirstServers plans a recovery with --gone 1,2,3 in a new session.
func (c *zoneCluster) planRecoveryWithoutFirstServers() (*admin.Session, admin.RecoveryPlan) {
	c.t.Helper()
	session := connect(c.t, c.Cluster)
	plan, err := session.PlanRecovery(c.t.Context(), nil, []kv.ServerID{1, 2, 3}, io.Discard)
	require.NoError(c.t, err)
	return session, plan
}

// interruptAfterMetadataGroupRestart cancels the recovery at its first output, which precedes the restart of the catalog log.
func (c *zoneCluster) interruptAfterMetadataGroupRestart() *admin.Session {
	c.t.Helper()
	session, plan := c.planRecoveryWithoutFirstServers()
	ctx, cancel := context.WithCancel(c.t.Context())
	require.ErrorIs(c.t, session.Recover(ctx, plan, cancelingWriter{cancel}), context.Canceled)
	return session
}

func freezeCatalogReplicas(t *testing.T, session *admin.Session, ids ...kv.ServerID) {
	t.Helper()
	for _, id := range ids {
		freezeReplica(t, session.Routes, id, kv.CatalogShard)
	}
}

// The first run has registered the replacements only with server 4.
func TestRepeatedRecoveryCompletesTheRegistration(t *testing.T) {
	c := startCluster(t, 0)
	harness.KillAll(c.Nodes[:kv.Quorum]...)
	c.startDeferredReplacements("1", "2", "3")
	session, _ := c.planRecoveryWithoutFirstServers()
	freezeCatalogReplicas(t, session, 4, 5, 6, 7, 8)
	_, err := kvclient.Call(t.Context(), session.Routes, 4, clustersession.InstallState, session.Catalog.GetState().Encode())
	require.NoError(t, err)
	c.interruptAfterMetadataGroupRestart()
	for _, node := range c.Nodes[kv.Quorum:] {
		require.NotNil(t, readCachedCatalog(t, node).FindServer(8), "server %d", node.ID)
	}
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3"), "catalog: restored")
}

// The metadata group serves on servers 4 to 6, but its log has not restarted. Server 7 is frozen, and server 8 is lost.
func TestReplacementIsReplacedAfterAnInterruptedRecovery(t *testing.T) {
	c := startCluster(t, 0)
	harness.KillAll(c.Nodes[:kv.Quorum]...)
	c.startDeferredReplacements("1", "2", "3")
	freezeCatalogReplicas(t, c.interruptAfterMetadataGroupRestart(), 7, 8)
	c.Node(8).Kill()
	harness.WaitUntil(t, "a quorum of the metadata group", func() error {
		status, err := c.TryReadStatus()
		if err == nil && status.MetadataServingCount < kv.Quorum {
			err = errors.New(status.Summarize())
		}
		return err
	})
	c.startAndWaitUntilListening(c.provisionServer("node", "replace", "--accept-data-loss", "8"))
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3,8")
	c.Run("shard", "accept-loss", "--all")
	for _, id := range []string{"1", "2", "3", "8"} {
		c.Run("node", "remove", id)
	}
	c.WaitUntilHealthy()
}

// requireExitMessage waits until process has exited with code 1, and checks that its log has message.
func requireExitMessage(t *testing.T, process *harness.Process, message string) {
	t.Helper()
	require.Equal(t, 1, process.WaitForExitCode())
	output, err := os.ReadFile(process.Log)
	require.NoError(t, err)
	require.Contains(t, string(output), message)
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

// startClusterWithNonMembers starts 10 servers, and moves the members of the metadata group to the start of Nodes.
func startClusterWithNonMembers(t *testing.T) *zoneCluster {
	t.Helper()
	c := startClusterWith(t, 10, harness.Options{NodeCount: 2 * kv.GroupSize})
	status, err := c.TryReadStatus()
	require.NoError(t, err)
	for slot, id := range status.MetadataGroup {
		index := slices.Index(c.Nodes, c.Node(id))
		c.Nodes[slot], c.Nodes[index] = c.Nodes[index], c.Nodes[slot]
	}
	return c
}

// replaceWithoutMetadataGroup kills the first three of Nodes, and returns the configuration path of a replacement of the first.
func (c *zoneCluster) replaceWithoutMetadataGroup() string {
	c.t.Helper()
	harness.KillAll(c.Nodes[:kv.Quorum]...)
	return c.provisionServer("node", "replace", "--accept-data-loss", fmt.Sprint(c.Nodes[0].ID))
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
	c.waitUntilListening(process)
	return process
}

func (c *zoneCluster) waitUntilListening(process *harness.Process) {
	c.t.Helper()
	harness.WaitUntil(c.t, "a DNS response", func() error {
		_, err := process.TryQuery(origin, dns.TypeSOA)
		return err
	})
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

// expectLogIntact checks that the log accepts a command, and that every server but the first and the last of Nodes, which is the
// replacement, serves the zone later.test.
func (c *zoneCluster) expectLogIntact() {
	c.t.Helper()
	c.restartAndImport(nil, "last.test.")
	for _, node := range c.Nodes[1 : len(c.Nodes)-1] {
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
	require.Contains(t, result.Stderr, quorumAgainMessage)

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
			c := startClusterWithNonMembers(t)
			configPath := c.replaceWithoutMetadataGroup()
			harness.KillAll(c.Nodes[kv.Quorum:]...)
			replacement := c.startAndWaitUntilListening(configPath)
			test.suspend(replacement)
			c.restartAndImport(c.Nodes[1:len(c.Nodes)-1], "later.test.")
			test.resume(replacement)
			requireExitMessage(t, replacement, quorumAgainMessage)
			c.expectLogIntact()
		})
	}
}

// The other servers have been in contact with the replacement when the metadata group returns.
func TestConnectedReplacementLeavesTheLogWritable(t *testing.T) {
	c := startClusterWithNonMembers(t)
	replacement := c.startAndWaitUntilListening(c.replaceWithoutMetadataGroup())
	waitForMetric(t, replacement, "stripedns_peer_connections", isPositive)
	c.restartAndImport(c.Nodes[1:kv.Quorum], "later.test.")
	requireExitMessage(t, replacement, quorumAgainMessage)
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
	requireExitMessage(t, c.StartProcess(configPath), quorumAgainMessage)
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
