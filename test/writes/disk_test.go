package writes_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

const diskMiB = 80

// startOnSmallDisks returns a cluster in which each data directory is a file system of diskMiB. A server reserves 8 write
// buffers, which are 16 MiB here.
func startOnSmallDisks(t *testing.T, zones ...string) *harness.Cluster {
	t.Helper()
	c := harness.Start(t, harness.Options{Zones: zones, Arguments: []string{"--set", "storage.write_buffer_mib=2"}})
	for _, node := range c.Nodes {
		node.Stop()
		directory, content := node.DataDir, node.CopyDataDir()
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%dm", diskMiB)); errors.Is(err, unix.EPERM) {
			testutil.SkipOutsideCI(t, "mounting a tmpfs needs CAP_SYS_ADMIN")
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
		if err := os.CopyFS(directory, os.DirFS(content)); err != nil {
			t.Fatal(err)
		}
		node.Restart()
	}
	c.WaitUntilHealthy()
	return c
}

// makeBulkyZone returns a master file with about sizeMiB of incompressible records.
func makeBulkyZone(origin string, sizeMiB int) string {
	var text strings.Builder
	fmt.Fprintf(&text, "$ORIGIN %s\n$TTL 300\n@ SOA ns.example. hostmaster 1 7200 3600 1209600 300\n@ NS ns.example.\n", origin)
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 2<<10)
	for index := range sizeMiB << 20 / len(data) {
		_, _ = random.Read(data)
		fmt.Fprintf(&text, "name%d TYPE65280 \\# %d %x\n", index, len(data), data)
	}
	return text.String()
}

// fillDisk leaves freeMiB of free space.
func fillDisk(t *testing.T, node *harness.Process, freeMiB int64) {
	t.Helper()
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(node.DataDir, &usage))
	require.NoError(t, os.WriteFile(filepath.Join(node.DataDir, "filler"), make([]byte, int64(usage.Bavail)*usage.Bsize-freeMiB<<20), 0o600))
}

func waitForPressure(t *testing.T, expected float64, nodes ...*harness.Process) {
	t.Helper()
	for _, node := range nodes {
		harness.WaitUntil(t, fmt.Sprintf("disk pressure %v on server %d", expected, node.ID), func() error {
			actual, err := node.TryReadMetric("stripedns_disk_pressure")
			if err == nil && actual != expected {
				err = fmt.Errorf("pressure is %v", actual)
			}
			return err
		})
	}
}

func waitForTableSize(t *testing.T, c *harness.Cluster, limit int64) {
	t.Helper()
	for _, node := range c.Nodes {
		harness.WaitUntil(t, fmt.Sprintf("the compaction of server %d", node.ID), func() error {
			paths, err := filepath.Glob(filepath.Join(node.DataDir, "*", "*.sst"))
			var size int64
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			if err == nil && size > limit {
				err = fmt.Errorf("the tables have %d bytes, expected at most %d", size, limit)
			}
			return err
		})
	}
}

func TestImportThatExceedsTheDisksIsRefusedAndReclaimed(t *testing.T) {
	c := startOnSmallDisks(t, harness.ExampleZone)
	// Each server would store a third of this zone.
	result := c.Execute("zone", "import", harness.WriteFile(t, "large.zone", makeBulkyZone("large.", 3*diskMiB)))
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, "not enough free disk space") {
		t.Fatalf("result of the import %+v, expected an error that names the disk space", result)
	}
	c.Gateways[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	// The import was refused at about 16 MiB.
	waitForTableSize(t, c, 10<<20)
	waitForPressure(t, 0, c.Nodes...)
	c.ImportZone(makeBulkyZone("small.", 6))
}

func TestFullDisksRefuseGrowthAndKeepServing(t *testing.T) {
	c := startOnSmallDisks(t, harness.ExampleZone, strings.Replace(harness.ExampleZone, "example.", "small.", 1))
	gateway := c.Gateways[0]
	// The filler leaves less than the reserve, so no compaction can lower the pressure.
	for _, node := range c.Nodes {
		if err := os.WriteFile(filepath.Join(node.DataDir, "filler"), make([]byte, (diskMiB-15)<<20), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	waitForPressure(t, 2, c.Nodes...)
	growth := harness.NewReplacement(t, "example.", "www.example. 300 TXT \"a text that makes the stripe larger\"")
	if rcode := gateway.Update(growth); rcode != dns.RcodeServerFailure {
		t.Errorf("RCODE %s for an update that adds data, expected SERVFAIL", dns.RcodeToString[rcode])
	}
	for index := range 20 {
		first, second := fmt.Sprintf("a%d.example. 300 A 192.0.2.1", index), fmt.Sprintf("b%d.example. 300 A 192.0.2.1", index)
		if rcode := gateway.Update(harness.NewReplacement(t, "example.", first, second)); rcode != dns.RcodeServerFailure {
			t.Fatalf("RCODE %s for a transaction that adds two names, expected SERVFAIL", dns.RcodeToString[rcode])
		}
	}
	gateway.SetRecords("example.", "www.example. 300 A 192.0.2.2")
	gateway.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	c.Run("zone", "delete", "small.")
	for _, node := range c.Nodes {
		if err := os.Truncate(filepath.Join(node.DataDir, "filler"), 0); err != nil {
			t.Fatal(err)
		}
	}
	waitForPressure(t, 0, c.Nodes...)
	gateway.SetRecords("example.", "www.example. 300 TXT \"a text that makes the stripe larger\"")
}

func TestOneServerLowOnDiskDoesNotStopSerials(t *testing.T) {
	c := startOnSmallDisks(t, harness.ExampleZone)
	gateway, low := c.Gateways[0], c.Nodes[0]
	require.NoError(t, os.WriteFile(filepath.Join(low.DataDir, "filler"), make([]byte, diskMiB/2<<20), 0o600))
	waitForPressure(t, 1, low)
	// These changes exceed what a history keeps in its head, so it needs segments.
	for index := range 30 {
		serial := gateway.ReadSerial("example.")
		gateway.SetRecords("example.", fmt.Sprintf("name%d.example. 300 TXT %s", index, strings.Repeat("x", 250)))
		gateway.WaitUntilSerialAbove("example.", serial)
	}
	response, err := harness.Exchange("tcp", gateway.DNS, new(dns.Msg).SetAxfr("example."), &c.File.TSIG)
	require.NoError(t, err)
	require.Contains(t, response.String(), "name29.example.")
	waitForPressure(t, 1, low)
}

// The updates replace one value by another of its size, so only the log, the journal and the history grow.
func TestReplacementsDoNotFillTheDisks(t *testing.T) {
	const freeMiB, updateCount, valueSize = 12, 1500, 20_000
	c := startOnSmallDisks(t, harness.ExampleZone)
	gateway, random, data := c.Gateways[0], rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
	replaceValue := func() int {
		_, _ = random.Read(data)
		update := harness.NewReplacement(t, "example.", fmt.Sprintf("large.example. 300 TYPE65280 \\# %d %x", len(data), data))
		response, err := harness.Exchange("tcp", gateway.DNS, update, &c.File.TSIG)
		require.NoError(t, err)
		return response.Rcode
	}
	require.Equal(t, dns.RcodeSuccess, replaceValue())
	for _, node := range c.Nodes {
		fillDisk(t, node, freeMiB)
	}
	for range updateCount {
		if rcode := replaceValue(); rcode != dns.RcodeSuccess {
			require.Equal(t, dns.RcodeServerFailure, rcode)
			for _, node := range c.Nodes {
				require.True(t, node.IsRunning(), "server %d has exited", node.ID)
			}
		}
	}
	for _, node := range c.Nodes {
		node.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	}
	harness.WaitUntil(t, "a compaction lets updates resume", func() error {
		if rcode := replaceValue(); rcode != dns.RcodeSuccess {
			return fmt.Errorf("RCODE %s", dns.RcodeToString[rcode])
		}
		return nil
	})
}

// The group has room, so only the server's own limit protects its disk.
func TestOneServerWithAFullDiskKeepsRunningAndCatchesUp(t *testing.T) {
	const freeMiB, valuesMiB = 7, 3
	c := startOnSmallDisks(t, harness.ExampleZone)
	gateway, full, random, data := c.Gateways[0], c.Nodes[0], rand.NewChaCha8([32]byte{}), make([]byte, 20_000)
	fillDisk(t, full, freeMiB)
	// The log, the journal and the history of these updates exceed the free space.
	for index := range valuesMiB << 20 / len(data) {
		_, _ = random.Read(data)
		update := harness.NewReplacement(t, "example.", fmt.Sprintf("large%d.example. 300 TYPE65280 \\# %d %x", index, len(data), data))
		harness.WaitUntil(t, "the update is applied", func() error {
			require.True(t, full.IsRunning(), "server %d has exited", full.ID)
			response, err := harness.Exchange("tcp", gateway.DNS, update, &c.File.TSIG)
			if err == nil && response.Rcode != dns.RcodeSuccess {
				err = fmt.Errorf("RCODE %s", dns.RcodeToString[response.Rcode])
			}
			return err
		})
	}
	full.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	require.NoError(t, os.Truncate(filepath.Join(full.DataDir, "filler"), 0))
	c.WaitUntilHealthy()
}

// The filler takes the space between two of the server's measurements.
func TestServerSurvivesADiskThatAnotherProgramFills(t *testing.T) {
	const updateCount = 200
	c := startOnSmallDisks(t, harness.ExampleZone)
	gateway, full, random, data := c.Gateways[0], c.Nodes[0], rand.NewChaCha8([32]byte{}), make([]byte, 20_000)
	fillDisk(t, full, 0)
	for index := range updateCount {
		_, _ = random.Read(data)
		update := harness.NewReplacement(t, "example.", fmt.Sprintf("large%d.example. 300 TYPE65280 \\# %d %x", index%10, len(data), data))
		harness.WaitUntil(t, "the update is applied", func() error {
			require.True(t, full.IsRunning(), "server %d has exited", full.ID)
			response, err := harness.Exchange("tcp", gateway.DNS, update, &c.File.TSIG)
			if err == nil && response.Rcode != dns.RcodeSuccess {
				err = fmt.Errorf("RCODE %s", dns.RcodeToString[response.Rcode])
			}
			return err
		})
	}
	waitForPressure(t, 4, full)
	full.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	require.NoError(t, os.Truncate(filepath.Join(full.DataDir, "filler"), 0))
	c.WaitUntilHealthy()
}
