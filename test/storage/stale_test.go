package storage_test

import (
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestEmptyAndOlderDiskRebuildTogether(t *testing.T) {
	c := startCluster(t, 15000)
	c.Nodes[1].Kill()
	older := c.Nodes[1].CopyDataDir()
	c.Nodes[1].Restart()
	c.changeNames(1, 200)
	c.waitUntilReduced()

	harness.KillAll(c.Nodes[:2]...)
	c.Nodes[0].EmptyDataDir()
	c.Nodes[1].RestoreDataDir(older)
	for _, node := range c.Nodes[:2] {
		node.Restart()
	}
	c.changeNames(2, 100)
	for _, node := range c.Nodes[:2] {
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
	c.expectAllNamesWithoutLastTwo()
}

func TestPeersCatchMachineRestoredWithItsMarker(t *testing.T) {
	c := startCluster(t, 1000)
	node, settings := c.Nodes[0], c.Nodes[0].LoadConfig()
	node.Kill()
	olderData, olderState := node.CopyDataDir(), filepath.Join(t.TempDir(), "state")
	harness.ReplaceDirectory(t, olderState, settings.StateDir)
	node.Restart()
	c.changeNames(1, 100)
	c.waitUntilReduced()

	node.Kill()
	node.RestoreDataDir(olderData)
	harness.ReplaceDirectory(t, settings.StateDir, olderState)
	node.Restart()
	waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	c.expectAllNamesWithoutLastTwo()
}

func TestCurrentDiskResumesWithoutRebuild(t *testing.T) {
	c := startCluster(t, 1000)
	c.changeNames(1, 100)
	harness.KillAll(c.Nodes...)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.WaitUntilHealthy()
	for _, node := range c.Nodes {
		if count := node.ReadMetric("stripedns_disk_stale_total") + node.ReadMetric("stripedns_rebuild_pages_total"); count != 0 {
			t.Errorf("server %d counts %v stale disks and rebuilt pages, expected 0", node.ID, count)
		}
	}
	c.expectAllNamesWithoutLastTwo()
}

func TestCatchUpBytesFollowTheChanges(t *testing.T) {
	const nameCount = 15000
	// stripedns_rebuild_sent_bytes_total also counts the pages of the scrub, which by default starts after 30 s.
	arguments := []string{"--set", `storage.scrub_pause="24h"`}
	c := startCluster(t, nameCount, arguments...)
	// The zone's history has an entry for each update. Sending every name would take about a megabyte.
	const changedCount, maxBytesPerChange, generationCount, historyBytesPerUpdate = 50, 200, 40, 150
	const maxBytes = changedCount*maxBytesPerChange + generationCount*changedCount*historyBytesPerUpdate
	c.Nodes[0].Kill()
	// Every shard gets enough entries to truncate its log, on few names.
	for generation := range generationCount {
		c.changeNames(generation, changedCount)
	}
	for _, node := range c.Nodes[1:] {
		waitForMetric(t, node, "stripedns_shard_log_entries", func(value float64) bool { return value < 500 })
	}
	c.Nodes[0].Restart()
	waitForMetric(t, c.Nodes[0], "stripedns_shard_catch_ups_total", isPositive)
	c.WaitUntilHealthy()
	sentBytes := 0.0
	for _, node := range c.Nodes {
		sentBytes += node.ReadMetric("stripedns_shard_catch_up_sent_bytes_total") + node.ReadMetric("stripedns_rebuild_sent_bytes_total")
	}
	if sentBytes == 0 || sentBytes > maxBytes {
		t.Errorf("catch-up sent %v bytes for %d changed names, expected 1 to %v", sentBytes, changedCount, maxBytes)
	}
	c.expectAllNamesWithoutLastTwo()
}

func TestRecoveryAfterThreeLostDisks(t *testing.T) {
	const changedCount = 100
	c := startCluster(t, 1000)
	c.Nodes[0].Kill()
	// With a member away these stay full copies, which one surviving disk can restore.
	c.changeNames(1, changedCount)
	c.Nodes[1].Kill()
	older := c.Nodes[1].CopyDataDir()
	c.Nodes[1].Restart()
	waitForMetric(t, c.Nodes[1], "stripedns_disk_syncs_total", isPositive)
	harness.KillAll(c.Nodes[1:3]...)
	c.Nodes[0].EmptyDataDir()
	c.Nodes[1].RestoreDataDir(older)
	c.Nodes[2].EmptyDataDir()
	for _, node := range c.Nodes[:3] {
		node.Restart()
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
	if c.checkName(0) || c.CheckHealthy() == nil {
		t.Fatal("the cluster serves with 2 current disks, expected SERVFAIL")
	}

	shardCount, err := strconv.Atoi(regexp.MustCompile(`"shard_count": ?(\d+)`).FindStringSubmatch(c.Execute("status", "--json").Stdout)[1])
	require.NoError(t, err)
	if result := c.Execute("shard", "recover", "1"); result.ExitCode == 0 {
		t.Fatalf("recovery ran without --accept-data-loss: %s", result.Stdout)
	}
	for shard := range shardCount + 1 {
		c.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s", strconv.Itoa(shard))
	}
	c.Run("shard", "accept-loss", "--all")
	c.WaitUntilHealthy()
	c.changeNames(2, changedCount/2)
	// The older disk supplied the third fragment of the names that had not changed.
	c.expectAllNamesWithoutLastTwo()
}
