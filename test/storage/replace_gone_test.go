package storage_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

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
	harness.WaitUntil(t, "the introduction of server 8", func() error {
		if result := c.Execute("shard", "recover", "--gone", "1,2,3"); !strings.Contains(result.Stderr, "nothing was changed") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	c.Run("shard", "recover", "--accept-data-loss", "--gone", "1,2,3")
	c.Run("restore", "--repair", archive)
	c.expectAllNames()
	for _, node := range gone {
		c.Run("node", "remove", fmt.Sprint(node.ID))
	}
	c.WaitUntilHealthy()
	c.changeNames(1, 10)
	c.expectAllNames()
}

// Two members of the metadata group were only down, and return before the replacement of the third has started.
func TestReplacementWithoutALogDiscardsNoLaterCommand(t *testing.T) {
	c := startCluster(t, 10)
	harness.KillAll(c.Nodes[:kv.Quorum]...)
	port, directory := harness.ReservePorts(t, 3), t.TempDir()
	arguments := []string{"node", "replace", "--accept-data-loss", "1", "--dir", directory}
	for index, flag := range []string{"--dns", "--http", "--peer"} {
		arguments = append(arguments, flag, fmt.Sprintf("127.0.0.1:%d", port+index))
	}
	c.Run(arguments...)
	for _, node := range c.Nodes[1:kv.Quorum] {
		node.Restart()
	}
	harness.WaitUntil(t, "a quorum of the metadata group", func() error {
		status, err := c.TryReadStatus()
		if err == nil && (status.MetadataServingCount < kv.GroupSize-1 || status.UnavailableCount > 0) {
			err = errors.New(status.Summarize())
		}
		return err
	})
	c.ImportZone("$ORIGIN later.test.\n@ 60 SOA ns hostmaster 1 60 60 60 60\n@ 60 NS ns\nns 60 A 192.0.2.1\n")

	paths, err := filepath.Glob(filepath.Join(directory, "*", "config.toml"))
	require.NoError(t, err)
	result := harness.Execute(t, "", "server", "--config", paths[0])
	require.Contains(t, result.Stderr, "the metadata group has a quorum again")

	c.StartNewServer("node", "replace", "1")
	c.Run("node", "remove", "1")
	c.WaitUntilHealthy()
	c.Nodes[1].WaitUntilAnswer("ns.later.test.", dns.TypeA, "192.0.2.1")
	c.expectAllNames()
}
