package upgrade

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The release leaves one split point empty, and this build empties the other after the upgrade.
func TestSplitPointsOfReleaseBecomeExact(t *testing.T) {
	t.Parallel()
	const childCount = 600
	lines := refusedRecords
	for index := range childCount {
		lines += fmt.Sprintf("registered%d.before A 192.0.2.1\nregistered%[1]d.after A 192.0.2.1\n", index)
	}
	cluster := startRelease(t, lines)
	gateway := cluster.Gateways[0]
	deleteChildren := func(label string, first, end int) {
		update := new(dns.Msg).SetUpdate("example.")
		for index := first; index < end; index++ {
			update.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: fmt.Sprintf("registered%d.%s.example.", index, label)}}})
		}
		response, err := harness.Exchange("tcp", gateway.DNS, update, &cluster.File.TSIG)
		require.NoError(t, err)
		require.Equal(t, dns.RcodeSuccess, response.Rcode)
	}
	getRCode := func(label string) int { return gateway.Query(label+".example.", dns.TypeA).Rcode }
	for first := 0; first < childCount; first += 100 {
		deleteChildren("before", first, first+100)
	}
	require.Equal(t, dns.RcodeSuccess, getRCode("before"), "the release keeps an empty split point")

	cluster.Stop()
	restartAll(t, cluster)
	upgradeCluster(t, cluster)
	harness.WaitUntil(t, "the empty split point is gone", func() error {
		if rcode := getRCode("before"); rcode != dns.RcodeNameError {
			return fmt.Errorf("RCODE %s", dns.RcodeToString[rcode])
		}
		return nil
	})
	require.Len(t, gateway.Query("sshfp.example.", dns.TypeSSHFP).Answer, 1)
	deleteChildren("after", 1, childCount)
	require.Equal(t, dns.RcodeSuccess, getRCode("after"))
	deleteChildren("after", 0, 1)
	require.Equal(t, dns.RcodeNameError, getRCode("after"))
}
