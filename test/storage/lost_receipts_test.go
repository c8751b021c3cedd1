package storage_test

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

// No zone is damaged, so only the recovery knows that the receipts of the deleted zone are lost.
func TestRecoveryRefusesTheUpdatesOfADeletedZone(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	message := cluster.SignUpdate(harness.NewReplacement(t, "example.", "copy.example. 300 A 192.0.2.1"))
	cluster.Run("zone", "delete", "example.")
	harness.KillAll(cluster.Nodes[:3]...)
	for _, node := range cluster.Nodes[:3] {
		node.EmptyDataDir()
		node.Restart()
		waitForMetric(t, node, "stripedns_disk_stale_total", isPositive)
	}
	cluster.Run("shard", "recover", "--accept-data-loss")
	cluster.WaitUntilHealthy()
	cluster.ImportZone(harness.ExampleZone)
	cluster.Gateways[0].ExpectRCode(message, dns.RcodeServerFailure)
	cluster.Gateways[0].SetRecords("example.", "new.example. 300 A 192.0.2.2")
}
