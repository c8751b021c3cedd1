package storage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/test/harness"
)

// corruptTables overwrites bytes in every data block of each of the server's table files.
func corruptTables(t *testing.T, node *harness.Process) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDir, "pebble", "*.sst"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no table file in %s: %v", node.DataDir, err)
	}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		for offset := int64(100); offset < info.Size()/10*9; offset += 4096 {
			if _, err := file.WriteAt([]byte("corrupt"), offset); err != nil {
				t.Fatal(err)
			}
		}
		require.NoError(t, file.Close())
	}
}

// restartAndWait makes the server write its records to table files, which a restart does.
func (c *zoneCluster) restartAndWait(node *harness.Process) {
	node.Restart()
	c.WaitUntilHealthy()
}

func TestCorruptionFoundAtStartIsRebuilt(t *testing.T) {
	c := startCluster(t, 5000)
	node := c.Nodes[0]
	c.restartAndWait(node)
	node.Kill()
	corruptTables(t, node)
	node.Restart()
	waitForMetric(t, node, "stripedns_rebuild_pages_total", isPositive)
	c.expectAllNamesWithoutLastTwo()
}

func TestScrubFindsCorruptionOnDisk(t *testing.T) {
	c := startCluster(t, 50000, "--set", `storage.scrub_pause="20ms"`)
	node := c.Nodes[0]
	c.restartAndWait(node)
	node.Pause()
	corruptTables(t, node)
	node.Resume()
	waitForMetric(t, node, "stripedns_repaired_records_total", isPositive)
	require.DirExists(t, filepath.Join(node.DataDir, "corrupt"))
	// The restart reads every record from the new database.
	c.restartAndWait(node)
	require.Zero(t, node.ReadMetric("stripedns_disk_stale_total"))
	c.addresses = c.addresses[:5000]
	c.expectAllNamesWithoutLastTwo()
}

func TestFailingDiskStopsAcknowledgements(t *testing.T) {
	c := startCluster(t, 100)
	failing := c.Nodes[0]
	harness.KillAll(c.Nodes[3:]...)
	c.changeNames(1, 20)
	// From here on, every write of the process to a file fails.
	require.NoError(t, unix.Prlimit(failing.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	message := harness.NewReplacement(t, origin, "new."+origin+" 300 A 192.0.2.1")
	if response, err := c.Gateways[0].TryUpdate(message); err == nil && response.Rcode != dns.RcodeServerFailure {
		t.Fatalf("update with 2 working disks: RCODE %s, expected SERVFAIL", dns.RcodeToString[response.Rcode])
	}
	failing.WaitUntilExited()
	for _, node := range []*harness.Process{failing, c.Nodes[3], c.Nodes[4]} {
		node.Restart()
	}
	c.expectAllNamesWithoutLastTwo()
	if log, err := os.ReadFile(failing.Log); err != nil || strings.Contains(string(log), "goroutine ") {
		t.Errorf("log of the failing server (error %v) has a stack trace:\n%s", err, log)
	}
}
