package upgrade

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// registryRecords has a provider with many hosts, sibling glue, a DS record and a split point.
const registryRecords = `provider NS ns1.provider
$GENERATE 1-250 ns$.provider A 203.0.113.$
customer NS ns77.provider
customer DS 1 13 2 00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff
$GENERATE 1-500 name$.co NS ns9.provider
`

// validateZone checks the signatures of example., and that its answers validate from the record ds.
func validateZone(t *testing.T, cluster *harness.Cluster, ds string) {
	t.Helper()
	runProgram := func(name string, arguments ...string) string {
		output, err := exec.Command(harness.RequireProgram(t, name), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runProgram("dnssec-verify", "-o", "example.", harness.WriteFile(t, "export.zone", cluster.Run("zone", "export", "example.")))
	fields := strings.Fields(ds)
	anchor := harness.WriteFile(t, "anchor", fmt.Sprintf("trust-anchors { example. static-ds %s %q; };", strings.Join(fields[4:7], " "), fields[7]))
	host, port, err := net.SplitHostPort(cluster.Gateways[0].DNS)
	require.NoError(t, err)
	for name, queryType := range map[string]string{"host7.example.": "A", "host8.example.": "MX", "customer.example.": "DS"} {
		require.Contains(t, runProgram("delv", "-a", anchor, "+root=example.", "@"+host, "-p", port, name, queryType), "fully validated")
	}
	for name, glue := range map[string]string{"customer.example.": "203.0.113.77", "name5.co.example.": "203.0.113.9"} {
		require.Contains(t, fmt.Sprint(cluster.Gateways[0].Query(name, dns.TypeA).Extra), glue)
	}
}

func TestSignedAndSecondaryZonesOfFormat2OpenWhole(t *testing.T) {
	t.Parallel()
	primary := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN followed.\n@ 60 SOA ns.example. admin 1 1 1 86400 60\n@ NS ns.example.\n"}})
	cluster := startReleaseOf(t, kv.Format2, registryRecords)
	ds := runRelease(t, cluster, "zone", "sign", "example.", "--denial", "nsec3-opt-out")
	keyFile := harness.WriteFile(t, "primary.key", fmt.Sprintf("key admin. { algorithm hmac-sha256; secret %q; };", primary.File.TSIG.Secret))
	runRelease(t, cluster, "zone", "import", "--origin", "followed.", "--from-primary", primary.Gateways[0].DNS, "--key-file", keyFile, "--follow")
	firstSerial := cluster.Gateways[0].ReadSerial("example.")
	cluster.Gateways[0].SetRecords("example.", "sealed.example. 60 A 192.0.2.7")
	cluster.Gateways[0].WaitUntilSerialAbove("example.", firstSerial)
	expected, archive := listRecords(runRelease(t, cluster, "zone", "export", "example.")), filepath.Join(t.TempDir(), "backup.zip")
	runRelease(t, cluster, "backup", archive)

	verify := func(target *harness.Cluster, label string) {
		require.Equal(t, expected, listRecords(target.Run("zone", "export", "example.")))
		validateZone(t, target, ds)
		target.Gateways[0].SetRecords("example.", label+".example. 60 A 192.0.2.8", "ns250.provider.example. 60 A 192.0.2.8")
		validateZone(t, target, ds)
		primary.Gateways[0].SetRecords("followed.", label+".followed. 60 A 192.0.2.9")
		target.Gateways[0].WaitUntilAnswer(label+".followed.", dns.TypeA, "192.0.2.9")
	}

	// This update probably has no serial yet when the processes are killed.
	cluster.Gateways[0].SetRecords("example.", "sealed.example. 60 A 192.0.2.77")
	harness.KillAll(cluster.Processes()...)
	restartAll(t, cluster)
	validateZone(t, cluster, ds)
	upgradeCluster(t, cluster)
	harness.WaitUntil(t, "the sibling glue of every name is read in the first round", func() error {
		const metric = "stripedns_dns_multi_round_lookups_total"
		before := cluster.Gateways[0].ReadMetric(metric)
		for index := range 100 {
			require.NotEmpty(t, cluster.Gateways[0].Query(fmt.Sprintf("name%d.co.example.", index+1), dns.TypeA).Extra)
		}
		if count := cluster.Gateways[0].ReadMetric(metric) - before; count > 0 {
			return fmt.Errorf("%v of 100 lookups took a second round", count)
		}
		return nil
	})
	verify(cluster, "upgraded")
	harness.WaitUntil(t, "the history spans the upgrade", func() error {
		changes := cluster.Run("zone", "changes", "example.", "--from", fmt.Sprint(firstSerial))
		for _, text := range []string{"192.0.2.7\n", "192.0.2.77\n", "+upgraded.example."} {
			if !strings.Contains(changes, text) {
				return fmt.Errorf("the changes lack %q: %s", text, changes)
			}
		}
		return nil
	})
	cluster.Stop()

	restored := harness.Start(t, harness.Options{})
	restored.Run("restore", "--with-credentials", "--max-clock-lead=0s", "--signing-secret", filepath.Join(cluster.Directory, "signing-secret"), archive)
	verify(restored, "restored")
}

// The release signs a ZONEMD record, whose digest that invalidates.
func TestStaleZoneDigestOfFormat2IsRemoved(t *testing.T) {
	t.Parallel()
	cluster := startReleaseOf(t, kv.Format2, registryRecords+"@ ZONEMD 1 1 1 "+strings.Repeat("ab", 48)+"\n")
	ds := runRelease(t, cluster, "zone", "sign", "example.")
	require.Len(t, cluster.Gateways[0].Query("example.", dns.TypeZONEMD).Answer, 1)
	restartAll(t, cluster)
	upgradeCluster(t, cluster)
	cluster.Gateways[0].WaitUntilAnswer("example.", dns.TypeZONEMD)
	validateZone(t, cluster, ds)
}
