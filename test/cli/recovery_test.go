package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

// waitUntilReduced waits until every record is stored as fragments only.
func waitUntilReduced(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, "no full copy is left", func() error {
		var status struct {
			FullCopyCount int `json:"full_copy_count"`
		}
		if err := json.Unmarshal([]byte(cluster.Run("status", "--json")), &status); err != nil || status.FullCopyCount == 0 {
			return err
		}
		return fmt.Errorf("full copy count is %d", status.FullCopyCount)
	})
}

// recoverAllShards checks that nothing is served until the operator accepts the loss, and returns the report.
func recoverAllShards(t *testing.T, cluster *harness.Cluster) string {
	harness.WaitUntil(t, "the recovery is assessed", func() error {
		if result := cluster.Execute("shard", "recover"); strings.Count(result.Stdout, "are lost") != 11 || result.ExitCode != 1 {
			return fmt.Errorf("result is %+v, expected exit code 1 and 11 shards", result)
		}
		return nil
	})
	expectEqual(t, "RCODE before the recovery", cluster.Gateways[0].Query("www.example.", dns.TypeA).Rcode, dns.RcodeServerFailure)
	report := cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s")
	cluster.Run("shard", "accept-loss", "--all")
	cluster.WaitUntilHealthy()
	return report
}

func TestRecoveryFromThreeEmptyDisks(t *testing.T) {
	cluster := startExample(t)
	expectEqual(t, "recovery of a healthy cluster", strings.HasPrefix(cluster.Run("shard", "recover"), "nothing to recover"), true)
	key := parseKey(t, cluster.Run("key", "create", "owner", "--json"))
	archive := filepath.Join(t.TempDir(), "backup.zip")
	cluster.Run("backup", archive)
	waitUntilReduced(t, cluster)

	// With 2 members down, this update stays a full copy on the other 3.
	harness.KillAll(cluster.Nodes[:2]...)
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	cluster.Nodes[2].Kill()
	for _, server := range cluster.Nodes[:3] {
		server.EmptyDataDir()
		server.Restart()
	}
	if report := recoverAllShards(t, cluster); !strings.Contains(report, "of zone example.: import it again") {
		t.Errorf("report = %q, expected lost names", report)
	}
	cluster.Gateways[0].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.2")
	expectEqual(t, "zone list", cluster.Run("zone", "list"), "example.\n")
	expectUpdate(t, cluster, key, "www.example. 60 A 192.0.2.3", dns.RcodeSuccess)

	cluster.Run("restore", "--replace", archive)
	expectEqual(t, "export", listRecords(t, cluster.Run("zone", "export", "example.")), listRecords(t, harness.ExampleZone))
}

func TestRecoveryUsesAnOlderDisk(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{generateHostZone()}})
	serial := cluster.Gateways[0].ReadSerial("example.")
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	serial = cluster.Gateways[0].WaitUntilSerialAbove("example.", serial)
	waitUntilReduced(t, cluster)
	cluster.Nodes[0].Stop()
	olderDisk := cluster.Nodes[0].CopyDataDir()
	cluster.Nodes[0].Restart()
	cluster.WaitUntilHealthy()
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.3")
	serial = cluster.Gateways[0].WaitUntilSerialAbove("example.", serial)
	waitUntilReduced(t, cluster)

	harness.KillAll(cluster.Nodes[:3]...)
	cluster.Nodes[0].RestoreDataDir(olderDisk)
	cluster.Nodes[1].EmptyDataDir()
	cluster.Nodes[2].EmptyDataDir()
	for _, server := range cluster.Nodes[:3] {
		server.Restart()
	}
	report, lostCount := recoverAllShards(t, cluster), 0
	for _, match := range regexp.MustCompile(`lost (\d+) name`).FindAllStringSubmatch(report, -1) {
		count, _ := strconv.Atoi(match[1])
		lostCount += count
	}
	if lostCount != 2 {
		t.Errorf("report = %q, expected exactly the updated name and the apex, which holds the serial, to be lost", report)
	}
	cluster.Nodes[3].WaitUntilSerialAbove("example.", serial)
	expectEqual(t, "number of apex NS records", len(cluster.Nodes[3].Query("example.", dns.TypeNS).Answer) > 0, true)
	startLookups(t, cluster.Nodes[3])()
	expectEqual(t, "RCODE of the lost name", cluster.Nodes[3].Query("www.example.", dns.TypeA).Rcode, dns.RcodeNameError)
}
