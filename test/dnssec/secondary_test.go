package dnssec_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/test/harness"
)

const primaryConfig = `  kasp-db: %s
remote:
  - id: cluster
    address: %s
acl:
  - id: local
    address: 127.0.0.1
    action: [transfer, update]
policy:
  - id: test
    nsec3: %t
    nsec3-iterations: 0
zone:
  - domain: %s
    file: %s
    dnssec-signing: on
    dnssec-policy: test
    acl: local
    notify: cluster
`

// The cluster follows a signing Knot, is promoted, and takes the keys over, all under one validating resolver.
func TestMigrationOfASignedZone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	for label, isHashed := range map[string]bool{"nsec3": true, "nsec": false} {
		t.Run(label, func(t *testing.T) {
			t.Parallel()
			origin, keyDirectory := label+".example.", t.TempDir()
			zonePath := harness.WriteFile(t, "primary.zone", zonetest.Generate(origin, 0, shortTTL).Text)
			knot := startKnot(t, fmt.Sprintf(primaryConfig, keyDirectory, formatAddress(gateway), isHashed, origin, zonePath), origin)
			cluster.Run("zone", "import", "--origin", origin, "--from-primary", knot, "--follow")
			var anchor *dns.DS
			for _, record := range queryOverTCP(t, knot, origin, dns.TypeDNSKEY, false).Answer {
				if key := record.(*dns.DNSKEY); key.Flags&dns.SEP != 0 {
					anchor = key.ToDS(dns.SHA256)
				}
			}
			resolver := startUnbound(t, cluster.Gateways, []string{origin}, anchor)

			atPrimary := startTraffic(t, func(update *dns.Msg) (*dns.Msg, error) { return harness.Exchange("tcp", knot, update, nil) },
				resolver, origin, false)
			for range 8 {
				atPrimary.waitForUpdates(t)
			}
			atPrimary.stop()
			serial := queryOverTCP(t, knot, origin, dns.TypeSOA, false).Answer[0].(*dns.SOA).Serial
			gateway.WaitUntilSerialAbove(origin, serial-1)
			expected := runProgram(t, "dig", "@127.0.0.1", "-p", strings.TrimPrefix(knot, "127.0.0.1:"), "+noidnout", origin, "AXFR")
			require.Equal(t, formatRecords(parseZone(t, expected)), formatRecords(parseZone(t, transferZone(t, cluster, gateway.DNS, origin))))

			cluster.Run("zone", "promote", "--serial", fmt.Sprint(serial), origin)
			keys := listFiles(t, keyDirectory, "keys", "*.pem")
			require.Equal(t, anchor.KeyTag, signZone(t, cluster, "--key", keys[0], "--key", keys[1], origin).KeyTag)
			atCluster := startTraffic(t, gateway.TryUpdate, resolver, origin, false)
			atCluster.waitForUpdates(t)
			atCluster.stop()
			verifyZone(t, origin, transferZone(t, cluster, gateway.DNS, origin))
			require.Zero(t, gateway.ReadMetric("stripedns_dns_unproven_total"))
			t.Logf("%d deltas and %d validated answers as a secondary", serial, atPrimary.checkedCount.Load())
		})
	}
}

// Knot DNS keeps the NSEC records below a new zone cut, outside its chain, if the same update deletes one child.
func TestSecondaryFollowsTheDelegationOfASplitPoint(t *testing.T) {
	t.Parallel()
	const origin = "example."
	cluster := harness.Start(t, harness.Options{})
	gateway, text := cluster.Gateways[0], rolloverZone+"d.example. 60 A 192.0.2.1\n"
	for index := range 40 {
		text += fmt.Sprintf("host%d.co.example. 60 A 192.0.2.1\n", index)
	}
	zonePath := harness.WriteFile(t, "primary.zone", text)
	knot := startKnot(t, fmt.Sprintf(primaryConfig, t.TempDir(), formatAddress(gateway), false, origin, zonePath), origin)
	cluster.Run("zone", "import", "--origin", origin, "--from-primary", knot, "--follow")
	for _, change := range [][2]string{{"co.example. 60 NS ns.invalid.", "host0.co"}, {"z.example. 60 A 192.0.2.1", "d"}, {"y.example. 60 A 192.0.2.1", "co"}} {
		update := new(dns.Msg).SetUpdate(origin)
		update.Insert(harness.ParseRecords(t, change[0]))
		update.RemoveName(harness.ParseRecords(t, change[1]+".example. 0 A 0.0.0.0"))
		response, err := harness.Exchange("tcp", knot, update, nil)
		require.NoError(t, err)
		require.Equal(t, dns.RcodeSuccess, response.Rcode)
		gateway.WaitUntilSerialAbove(origin, queryOverTCP(t, knot, origin, dns.TypeSOA, false).Answer[0].(*dns.SOA).Serial-1)
		for _, name := range []string{"cq.example.", "e.example.", "host20x.co.example."} {
			require.Equal(t, listNSECRecords(queryOverTCP(t, knot, name, dns.TypeA, true)), listNSECRecords(queryOverTCP(t, gateway.DNS, name, dns.TypeA, true)),
				"%s after %q", name, change)
		}
	}
}

func listNSECRecords(response *dns.Msg) (lines []string) {
	for _, record := range response.Ns {
		if nsec, isNSEC := record.(*dns.NSEC); isNSEC {
			lines = append(lines, fmt.Sprint(nsec.Hdr.Name, " ", nsec.NextDomain, nsec.TypeBitMap))
		}
	}
	slices.Sort(lines)
	return lines
}
