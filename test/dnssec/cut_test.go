package dnssec_test

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The signatures of a suspended domain's hosts make it a split point.
func TestSplitPointsOfASignedZoneCanBeDelegated(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	for _, denial := range []string{"nsec", "nsec3", "nsec3-opt-out"} {
		origin := denial + ".example."
		cluster.ImportZone(fmt.Sprintf(`$ORIGIN %s
@ 2 SOA ns.invalid. admin 1 60 60 600 2
@ NS ns.invalid.
hoster NS ns1.hoster
$GENERATE 1-40 ns$.hoster A 192.0.2.$
$GENERATE 1-300 host$.hoster A 192.0.2.1
$GENERATE 1-40 host$.lab A 192.0.2.$
$GENERATE 1-40 host$.emptied A 192.0.2.$
`, origin))
		anchor := signZone(t, cluster, "--denial", denial, origin)
		applyUpdate := func(edit func(*dns.Msg, []dns.RR), record string) {
			update := new(dns.Msg).SetUpdate(origin)
			edit(update, harness.ParseRecords(t, record))
			require.Equal(t, dns.RcodeSuccess, gateway.Update(update), record)
		}
		for index := 1; index <= 40; index++ {
			applyUpdate((*dns.Msg).RemoveName, fmt.Sprintf("host%d.emptied.%s A 192.0.2.1", index, origin))
		}
		for range 2 {
			applyUpdate((*dns.Msg).RemoveRRset, "hoster."+origin+" NS ns.invalid.")
			require.Contains(t, runDelv(t, gateway, anchor, "ns7.hoster."+origin), "; fully validated")
			verifyZone(t, origin, transferZone(t, cluster, gateway.DNS, origin))
			for _, label := range []string{"hoster.", "lab.", "emptied."} {
				applyUpdate((*dns.Msg).Insert, label+origin+" 2 NS ns1.hoster."+origin)
				referral := gateway.Query("host7."+label+origin, dns.TypeA)
				require.Equal(t, []string{"ns1.hoster." + origin}, harness.ListData(referral.Ns), label+origin)
				require.Contains(t, fmt.Sprint(referral.Extra), "192.0.2.1")
			}
			verifyZone(t, origin, transferZone(t, cluster, gateway.DNS, origin))
		}
	}
	require.Zero(t, gateway.ReadMetric("stripedns_dns_unproven_total"))
}
