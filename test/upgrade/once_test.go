package upgrade

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/tsig"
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

func TestCopyFromAClockThatIsAheadIsNotAppliedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := startRelease(t, "")
	key, update := cluster.File.TSIG, harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.2")
	update.SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsig.MaxFudgeSeconds, time.Now().Unix()+tsig.MaxFudgeSeconds-1)
	message, _, err := dns.TsigGenerate(update, key.Secret, "", false)
	require.NoError(t, err)
	cluster.Nodes[0].ExpectRCode(message, dns.RcodeSuccess)
	cluster.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.3")
	restartAll(t, cluster)
	upgradeClusterWith(t, cluster)
	_, err = cluster.Gateways[0].TrySend("tcp", message)
	require.NoError(t, err)
	require.NoError(t, cluster.Gateways[0].CheckAnswer("www.example.", dns.TypeA, "192.0.2.3"), "the copy was applied again")
}
