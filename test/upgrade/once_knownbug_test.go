//go:build knownbugs

package upgrade

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/test/harness"
)

// The first release leaves no receipt, and the signing time of the message is later than the upgrade.
func TestKnownBugN87CopyFromAClockThatIsAheadIsAppliedAfterTheUpgrade(t *testing.T) {
	cluster := startRelease(t, "")
	key, update := cluster.File.TSIG, harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.2")
	update.SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsig.MaxFudgeSeconds, time.Now().Unix()+tsig.MaxFudgeSeconds-1)
	message, _, err := dns.TsigGenerate(update, key.Secret, "", false)
	require.NoError(t, err)
	cluster.Nodes[0].ExpectRCode(message, dns.RcodeSuccess)
	cluster.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.3")
	restartAll(t, cluster)
	upgradeCluster(t, cluster)
	_, err = cluster.Gateways[0].TrySend("tcp", message)
	require.NoError(t, err)
	require.NoError(t, cluster.Gateways[0].CheckAnswer("www.example.", dns.TypeA, "192.0.2.3"), "N87: the copy was applied again")
}
