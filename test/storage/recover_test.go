package storage_test

import (
	"path/filepath"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// loseAllNames empties three disks, so that no fragment decodes, and recovers every shard.
func (c *zoneCluster) loseAllNames() {
	c.t.Helper()
	harness.KillAll(c.Nodes[:3]...)
	for _, node := range c.Nodes[:3] {
		node.EmptyDataDir()
		node.Restart()
		waitForMetric(c.t, node, "stripedns_disk_stale_total", isPositive)
	}
	c.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s")
	c.waitForStatusText("not healthy: 1 zone damaged\n")
}

func (c *zoneCluster) expectDamage() {
	c.t.Helper()
	for index := range c.addresses {
		require.False(c.t, c.checkName(index), "%s is answered, expected SERVFAIL", formatName(index))
	}
	update := harness.NewReplacement(c.t, origin, formatName(0)+" 300 A 192.0.2.1")
	require.Equal(c.t, dns.RcodeServerFailure, c.Gateways[0].Update(update), "update of a lost name")
	result := c.Execute("zone", "export", origin)
	require.NotZero(c.t, result.ExitCode, "export of a damaged zone")
	require.Contains(c.t, result.Stderr, "accept-loss")
}

func TestLostNamesGetServfailUntilTheZoneIsRestored(t *testing.T) {
	c := startCluster(t, 50)
	archive := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", archive)
	c.loseAllNames()
	c.expectDamage()

	// Members that rebuild or restart after the recovery know of the loss too.
	harness.KillAll(c.Nodes...)
	for index, node := range c.Nodes {
		if index < 2 {
			node.EmptyDataDir()
		}
		node.Restart()
	}
	c.waitForStatusText("not healthy: 1 zone damaged\n")
	c.Nodes[2].Kill()
	c.Nodes[2].EmptyDataDir()
	c.Nodes[2].Restart()
	waitForMetric(t, c.Nodes[2], "stripedns_rebuild_pages_total", isPositive)
	c.waitForStatusText("not healthy: 1 zone damaged\n")
	harness.KillAll(c.Nodes[3:]...)
	c.expectDamage()

	c.Nodes[3].Restart()
	c.Nodes[4].Restart()
	c.Run("restore", "--replace", archive)
	c.WaitUntilHealthy()
	c.expectAllNames()
	require.Equal(t, dns.RcodeNameError, c.Gateways[0].Query("absent."+origin, dns.TypeA).Rcode)
}

func TestAcceptedLossGivesNxdomain(t *testing.T) {
	c := startCluster(t, 10)
	c.loseAllNames()
	waitForMetric(t, c.Nodes[0], "stripedns_damaged_zones", isPositive)
	c.Run("shard", "accept-loss", origin)
	waitForMetric(t, c.Nodes[0], "stripedns_damaged_zones", func(zoneCount float64) bool { return zoneCount == 0 })
	c.WaitUntilHealthy()
	require.Equal(t, dns.RcodeNameError, c.Gateways[0].Query(formatName(0), dns.TypeA).Rcode)
}

// A signed message that was not sent has no receipt, like one whose receipt was lost with the disks.
func TestAcceptedLossRefusesAnUpdateThatWasSignedBeforeTheRecovery(t *testing.T) {
	c := startCluster(t, 10)
	message := c.SignUpdate(harness.NewReplacement(t, origin, "copy."+origin+" 300 A 192.0.2.1"))
	c.loseAllNames()
	c.Run("shard", "accept-loss", origin)
	c.Gateways[0].ExpectRCode(message, dns.RcodeServerFailure)
	c.Gateways[0].SetRecords(origin, "new."+origin+" 300 A 192.0.2.2")
	require.Equal(t, dns.RcodeNameError, c.Gateways[0].Query("copy."+origin, dns.TypeA).Rcode)
}
