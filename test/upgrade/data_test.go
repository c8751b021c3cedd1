package upgrade

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

// refusedRecords are accepted by the release and refused as input by this build.
const refusedRecords = `sshfp SSHFP 4 2 00112233445566778899aabbccddeeff00112233
caa CAA 0 issue-wild "ca.example"
*.wild NS ns.example.net.
`

// listRecords returns the sorted owner and type of each record of a master file. The two builds print some data differently.
func listRecords(masterFile string) (records []string) {
	for line := range strings.Lines(masterFile) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[2] == "IN" {
			records = append(records, fields[0]+" "+fields[3])
		}
	}
	slices.Sort(records)
	return records
}

// waitForInvalidRecords waits until status reports the expected number. For 0, no zone may be left to check.
func waitForInvalidRecords(t *testing.T, cluster *harness.Cluster, expected int) {
	t.Helper()
	harness.WaitUntil(t, "status reports the invalid records", func() error {
		var status clusterstatus.Status
		require.NoError(t, json.Unmarshal([]byte(cluster.Run("status", "--json")), &status))
		if report := status.Audit; expected == 0 && report == nil && status.Healthy ||
			report != nil && len(report.Zones) == 1 && report.Zones[0].RecordCount == expected {
			return nil
		}
		return fmt.Errorf("the audit is %+v, expected %d records", status.Audit, expected)
	})
	harness.WaitUntil(t, "the metrics agree with the status", func() error {
		zoneCount := 0.0
		for _, server := range cluster.Nodes {
			zoneCount += server.ReadMetric("stripedns_invalid_zones")
		}
		if int(zoneCount) != min(expected, 1) {
			return fmt.Errorf("stripedns_invalid_zones is %v in total", zoneCount)
		}
		return nil
	})
}

const writerCount = 16

func formatName(side string, writer int, index int64) string {
	return fmt.Sprintf("%s-%d-%d.example.", side, writer, index)
}

// restartDuringTransactions kills the release while it runs transactions, and starts this build. The result requires that the
// zone has its earlier records, every acknowledged update, and no half of another. It returns the records.
func restartDuringTransactions(t *testing.T, cluster *harness.Cluster) (verify func() []string) {
	before := listRecords(runRelease(t, cluster, "zone", "export", "example."))
	require.Greater(t, len(before), hostCount)

	// Each writer creates pairs of names, each pair in one transaction, until the servers are killed. It repeats an update
	// that gets SERVFAIL, which the release sends after a stall of its disks.
	var acknowledged [writerCount]atomic.Int64
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for {
				index := acknowledged[writer].Load()
				update := harness.NewReplacement(t, "example.",
					formatName("left", writer, index)+" 60 A 192.0.2.7", formatName("right", writer, index)+" 60 A 192.0.2.7")
				response, err := cluster.Gateways[0].TryUpdate(update)
				if err != nil {
					return
				}
				if response.Rcode == dns.RcodeSuccess {
					acknowledged[writer].Add(1)
				}
			}
		})
	}
	harness.WaitUntil(t, "updates are acknowledged", func() error {
		if count := acknowledged[0].Load(); count < 10 {
			return fmt.Errorf("%d updates", count)
		}
		return nil
	})
	harness.KillAll(cluster.Processes()...)
	writers.Wait()

	restartAll(t, cluster)
	return func() []string {
		after := listRecords(cluster.Run("zone", "export", "example."))
		require.Subset(t, after, before)
		for writer := range writerCount {
			count := acknowledged[writer].Load()
			for index := range count {
				cluster.Gateways[1].ExpectAnswer(formatName("left", writer, index), dns.TypeA, "192.0.2.7")
				cluster.Nodes[0].ExpectAnswer(formatName("right", writer, index), dns.TypeA, "192.0.2.7")
			}
			require.Equal(t, slices.Contains(after, formatName("left", writer, count)+" A"),
				slices.Contains(after, formatName("right", writer, count)+" A"), "the interrupted update of writer %d is half-applied", writer)
		}
		return after
	}
}

// expectReadOnly requires that changes are refused with the name of the command, and that a backup succeeds.
func expectReadOnly(t *testing.T, cluster *harness.Cluster) {
	update := harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.9").SetEdns0(dns.DefaultMsgSize, false)
	response, err := cluster.Gateways[0].TryUpdate(update)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeRefused, response.Rcode)
	require.Contains(t, response.String(), "stripedns cluster upgrade")
	for _, arguments := range [][]string{
		{"record", "set", "www.example.", "A", "192.0.2.9"}, {"token", "create", "early", "--monitoring"},
		{"zone", "rebuild", "example."}, {"zone", "sign", "example."}, {"zone", "changes", "example."},
	} {
		result := cluster.Execute(arguments...)
		require.Equal(t, 1, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, "stripedns cluster upgrade", arguments)
	}
	cluster.Gateways[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
	require.Contains(t, cluster.Run("status"), "read-only")
	cluster.Run("backup", "--unencrypted", filepath.Join(t.TempDir(), "backup.zip"))
}

// The journals have transactions without a commit event, and some of those are unfinished.
func TestHistoryOfKilledFormat2ReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	cluster := startReleaseOf(t, kv.Format2, "")
	firstSerial := cluster.Gateways[0].ReadSerial("example.")
	verify := restartDuringTransactions(t, cluster)
	verify()
	expectReadOnly(t, cluster)
	upgradeCluster(t, cluster)
	expected := slices.DeleteFunc(verify(), func(record string) bool { return !pairedName.MatchString(record) })
	var added []string
	for delta := range strings.SplitSeq(cluster.Run("zone", "changes", "example.", "--from", fmt.Sprint(firstSerial)), "SOA") {
		require.Equal(t, strings.Count(delta, "+left-"), strings.Count(delta, "+right-"), "a serial divides a transaction: %s", delta)
		for _, name := range pairedName.FindAllString(delta, -1) {
			added = append(added, name+" A")
		}
	}
	require.ElementsMatch(t, expected, added)
}

var pairedName = regexp.MustCompile(`(left|right)-\S+`)

func TestDataOfKilledReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	cluster := startRelease(t, refusedRecords)
	verify := restartDuringTransactions(t, cluster)
	records := verify()
	require.Len(t, cluster.Nodes[1].Query("sshfp.example.", dns.TypeSSHFP).Answer, 1)
	expectReadOnly(t, cluster)
	clockSerial := cluster.Gateways[0].ReadSerial("example.")
	upgradeCluster(t, cluster)
	require.Equal(t, records, verify())
	// The serial leaves the clock with a margin of minutes, and then follows the content.
	serial := cluster.Gateways[0].WaitUntilSerialAbove("example.", clockSerial+300)
	cluster.Gateways[0].SetRecords("example.", "serial.example. 60 A 192.0.2.8")
	require.Contains(t, cluster.Run("zone", "changes", "example.", "--from", fmt.Sprint(serial)), "+serial.example.")
	waitForInvalidRecords(t, cluster, 3)
	require.Contains(t, cluster.Run("status"), "sshfp.example. SSHFP: invalid SSHFP data: the digest has 20 bytes")
	cluster.Run("record", "delete", "sshfp.example.", "SSHFP", "4 2 00112233445566778899aabbccddeeff00112233")
	cluster.Run("record", "delete", "*.wild.example.", "NS", "ns.example.net.")
	waitForInvalidRecords(t, cluster, 1)
	cluster.Run("record", "delete", "caa.example.", "CAA")
	waitForInvalidRecords(t, cluster, 0)
	for writer := range writerCount {
		// The name after the last one may have the intent of an uncommitted transaction.
		index := int64(0)
		for slices.Contains(records, formatName("left", writer, index)+" A") {
			index++
		}
		cluster.Gateways[0].SetRecords("example.", formatName("left", writer, index)+" 60 A 192.0.2.8")
	}
}

func TestBackupOfReleaseRestoresWhole(t *testing.T) {
	t.Parallel()
	source, archive := startRelease(t, refusedRecords), filepath.Join(t.TempDir(), "backup.zip")
	runRelease(t, source, "key", "create", "registrar", "--zone", "example.", "--type", "A")
	runRelease(t, source, "backup", archive)
	expected := listRecords(runRelease(t, source, "zone", "export", "example."))
	source.Stop()

	target := harness.Start(t, harness.Options{})
	target.Run("restore", "--with-credentials", archive)
	require.Equal(t, expected, listRecords(target.Run("zone", "export", "example.")))
	require.Contains(t, target.Run("key", "list"), "registrar.")
	// A backup of this build keeps the refused records too.
	secondArchive := filepath.Join(t.TempDir(), "backup.zip")
	target.Run("backup", secondArchive)
	target.Run("zone", "delete", "example.")
	target.Run("restore", "--without-credentials", secondArchive)
	require.Equal(t, expected, listRecords(target.Run("zone", "export", "example.")))
	waitForInvalidRecords(t, target, 3)
	for index := range hostCount {
		require.NoError(t, checkHost(target.Gateways[0], index))
	}
}
