//go:build knownbugs

package cells_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// restartWithMemoryFile gives server a mount namespace with its own /proc/meminfo, and returns the function that sets the available bytes.
func restartWithMemoryFile(t *testing.T, cluster *harness.Cluster, server *harness.Process) (setAvailable func(byteCount int64)) {
	path := harness.WriteFile(t, "meminfo", "")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	setAvailable = func(byteCount int64) {
		_, err := file.WriteAt(fmt.Appendf(nil, "MemAvailable: %12d kB\n", max(byteCount, 0)>>10), 0)
		require.NoError(t, err)
	}
	setAvailable(8 << 30)
	prefix := []string{harness.RequireProgram(t, "unshare"), "--mount", "sh", "-c", `mount --bind "$0" /proc/meminfo && exec "$@"`, path}
	server.Command = slices.Concat(prefix, server.Command)
	server.Restart()
	cluster.WaitUntilHealthy()
	return setAvailable
}

func readAnonymousBytes(t *testing.T, server *harness.Process) int64 {
	process, err := procfs.NewProc(server.PID)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return int64(status.RssAnon)
}

// The first half of the updates lets the cluster notice the shortage, and revoke the cell.
func TestKnownBugN605CellWithoutMemoryRefusesNewNamesForAll(t *testing.T) {
	const updateCount, interval = 40, 500 * time.Millisecond
	cluster := startCluster(t, 3, 5)
	for _, server := range cluster.Cells[0] {
		restartWithMemoryFile(t, cluster, server)(24 << 20)
	}
	var failures []string
	for index := range updateCount {
		rcode := cluster.Nodes[0].Update(harness.NewReplacement(t, origin, fmt.Sprintf("new%d.example. 300 A 192.0.2.7", index)))
		if rcode != dns.RcodeSuccess && index >= updateCount/2 {
			failures = append(failures, dns.RcodeToString[rcode])
		}
		time.Sleep(interval)
	}
	require.Empty(t, failures, "N605: failures among the last %d new names, although the core and two of three cells have memory", updateCount/2)
}

// Each intact server has availableBytes left, at which it still accepts growth. A real limit would kill one that takes more.
func TestKnownBugN606FillTakesItsSourcesOverTheirMemoryLimit(t *testing.T) {
	const availableBytes, nameCount, releaseDelay = 34 << 20, 6000, 10 * time.Second
	cluster := startCluster(t, 1, 5)
	restarted, intact := cluster.Cells[0][0], cluster.Cells[0][1:]
	var setters []func(int64)
	for _, server := range intact {
		setters = append(setters, restartWithMemoryFile(t, cluster, server))
	}
	var zone strings.Builder
	zone.WriteString(formatHostZone(constantOrigin, 1))
	for index := range nameCount {
		fmt.Fprintf(&zone, "large%d TXT %s\n", index, strings.Repeat(strings.Repeat("x", 250)+" ", 160))
	}
	cluster.ImportZone(zone.String())
	time.Sleep(releaseDelay) // The servers return the garbage of the import.
	var baselines []int64
	for _, server := range intact {
		baselines = append(baselines, readAnonymousBytes(t, server))
	}

	var peakGrowth int64
	sampleMemory := func() {
		for index, server := range intact {
			growth := readAnonymousBytes(t, server) - baselines[index]
			setters[index](availableBytes - growth)
			peakGrowth = max(peakGrowth, growth)
		}
	}
	sampleMemory()
	restarted.Restart()
	harness.WaitUntil(t, "the restarted server is filled", func() error {
		sampleMemory()
		if count, err := restarted.TryReadMetric("stripedns_cell_keys"); err != nil || count < nameCount {
			return fmt.Errorf("it has %v keys (error: %w)", count, err)
		}
		return nil
	})
	sampleMemory()
	require.Less(t, peakGrowth>>20, int64(availableBytes>>20), "N606: MiB by which an intact server has grown during the fill")
}
