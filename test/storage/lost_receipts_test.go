package storage_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/test/harness"
)

func eraseDisks(t *testing.T, nodes []*harness.Process) {
	harness.KillAll(nodes...)
	for _, node := range nodes {
		node.EmptyDataDir()
		node.Restart()
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
}

// applyEarlyUpdates returns, by the name that it adds, each of 20 applied messages from a clock that is clockLead ahead.
func applyEarlyUpdates(t *testing.T, cluster *harness.Cluster, clockLead time.Duration) map[string][]byte {
	key, messages := cluster.File.TSIG, map[string][]byte{}
	for index := range 20 {
		name := fmt.Sprintf("copy%d.example.", index)
		update := harness.NewReplacement(t, "example.", name+" 300 A 192.0.2.1")
		update.SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsig.MaxFudgeSeconds, time.Now().Add(clockLead).Unix())
		message, _, err := dns.TsigGenerate(update, key.Secret, "", false)
		require.NoError(t, err)
		cluster.Gateways[0].ExpectRCode(message, dns.RcodeSuccess)
		messages[name] = message
	}
	return messages
}

// The client's clock is so far ahead that no signing time tells its copies from new messages. The servers restart
// before the copies arrive, so the refusal must be on their disks. Only a leader that has lost its disk lacks a receipt, hence the many names.
func TestRecoveredShardsRefuseCopiesFromAClockThatIsAhead(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	messages := applyEarlyUpdates(t, cluster, tsig.MaxClockLead-time.Second)
	cluster.Run("zone", "delete", "example.")
	eraseDisks(t, cluster.Nodes[:3])
	require.Contains(t, cluster.Run("shard", "recover", "--accept-data-loss"), "For 5m0s, the recovered shards refuse DNS updates")
	cluster.WaitUntilHealthy()
	harness.KillAll(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		node.Restart()
	}
	cluster.WaitUntilHealthy()
	cluster.ImportZone(harness.ExampleZone)
	for name, message := range messages {
		cluster.Gateways[0].ExpectRCode(message, dns.RcodeServerFailure)
		require.Equal(t, dns.RcodeNameError, cluster.Gateways[0].Query(name, dns.TypeA).Rcode)
	}
}

// No zone is damaged, so only the recovery knows that the receipts of the deleted zone are lost.
func TestRecoveryRefusesTheUpdatesOfADeletedZone(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	message := cluster.SignUpdate(harness.NewReplacement(t, "example.", "copy.example. 300 A 192.0.2.1"))
	cluster.Run("zone", "delete", "example.")
	eraseDisks(t, cluster.Nodes[:3])
	cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead=0s")
	cluster.WaitUntilHealthy()
	cluster.ImportZone(harness.ExampleZone)
	cluster.Gateways[0].ExpectRCode(message, dns.RcodeServerFailure)
	cluster.Gateways[0].SetRecords("example.", "new.example. 300 A 192.0.2.2")
}

// The backup precedes the updates, so the repair removes their names, and only a copy could add them again.
func TestRepairedZoneRefusesCopiesAndThenAcceptsUpdates(t *testing.T) {
	const clockLead = 20 * time.Second
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway, path := cluster.Gateways[0], filepath.Join(t.TempDir(), "backup.zip")
	cluster.Run("backup", "--unencrypted", path)
	messages := applyEarlyUpdates(t, cluster, clockLead)
	eraseDisks(t, cluster.Nodes[:3])
	require.Contains(t, cluster.Run("shard", "recover", "--accept-data-loss", "--max-clock-lead", clockLead.String()), "For 20s, the recovered shards refuse")
	cluster.Run("restore", "--repair", path)
	checkCopies := func() {
		for name, message := range messages {
			gateway.ExpectRCode(message, dns.RcodeServerFailure)
			require.Equal(t, dns.RcodeNameError, gateway.Query(name, dns.TypeA).Rcode)
		}
	}
	checkCopies()
	harness.WaitUntil(t, "the recovered shards accept updates", func() error {
		for index := range len(messages) {
			if rcode := gateway.Update(harness.NewReplacement(t, "example.", fmt.Sprintf("new%d.example. 300 A 192.0.2.2", index))); rcode != dns.RcodeSuccess {
				return fmt.Errorf("update %d got %s", index, dns.RcodeToString[rcode])
			}
		}
		return nil
	})
	checkCopies()
}
