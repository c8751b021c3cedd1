package upgrade

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

// The first release leaves no receipt, so only the age of the signature can exclude a copy.
func TestCopyOfAnUpdateIsNotAppliedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := startRelease(t, "")
	message := cluster.SignUpdate(harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.2"))
	cluster.Nodes[0].ExpectRCode(message, dns.RcodeSuccess)
	cluster.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.3")
	restartAll(t, cluster)
	upgradeCluster(t, cluster)
	for _, process := range cluster.Processes() {
		process.ExpectRCode(message, dns.RcodeServerFailure)
		process.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.3")
	}
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.4")
}
