package transfer_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

// largeZone fills the socket buffers of a transfer.
const largeZone = harness.ExampleZone + "$GENERATE 1-30000 host$ TXT a-text-that-makes-the-zone-larger-$\n"

func TestBINDFollowsOverTLS(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{largeZone}})
	gateway, port := cluster.Gateways[0], harness.ReservePorts(t, 1)
	gateway.EditConfig(func(settings *config.Config) {
		settings.DNSOverTLS = []netip.AddrPort{netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", port))}
	})
	gateway.Restart()
	secondary := newPeer(t, "named", cluster.File.TSIG)
	secondary.writeFile(t, "ca.pem", cluster.File.CACertificate)
	secondary.start(t, cluster, bindBase+fmt.Sprintf(`tls cluster { ca-file "$DIRECTORY/ca.pem"; };
zone example. { type secondary; file "example.zone"; primaries { 127.0.0.1 port %d key $KEY tls cluster; }; allow-notify { 127.0.0.1; }; };`, port))
	cluster.Run("zone", "notify", "example.", secondary.address)
	waitUntilEqual(t, cluster, secondary)
	for index := range 3 {
		serial := gateway.ReadSerial("example.")
		gateway.SetRecords("example.", fmt.Sprint("www.example. 60 A 203.0.113.", index))
		gateway.WaitUntilSerialAbove("example.", serial)
		waitUntilEqual(t, cluster, secondary)
	}
	require.EqualValues(t, 1, gateway.ReadMetric("stripedns_dns_full_transfers_total"), "the later transfers are incremental")

	dig := func(arguments ...string) string {
		return harness.RunProgram(t, "", "dig", append([]string{"@127.0.0.1", "-p", fmt.Sprint(port), "+tls"}, arguments...)...)
	}
	require.Contains(t, dig("example.", "AXFR"), "Transfer failed", "TLS does not replace the key")
	require.Contains(t, dig("www.example.", "A"), "203.0.113.2")
}

func TestClusterFollowsOverTLSFromItsSourceAddress(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Arguments: []string{"--set", `transfer_sources=["127.0.0.7"]`}})
	primary, port := newPeer(t, "named", primaryKey), harness.ReservePorts(t, 1)
	primary.writeFile(t, "example.zone", largeZone)
	certificate := filepath.Join(primary.directory, "certificate.pem")
	harness.RunProgram(t, "", "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=primary",
		"-addext", "subjectAltName=DNS:primary.test", "-keyout", filepath.Join(primary.directory, "key.pem"), "-out", certificate)
	configuration := strings.Replace(bindPrimary, "  listen-on-v6", fmt.Sprintf("  listen-on port %d tls own { 127.0.0.1; };\n  listen-on-v6", port), 1) +
		`tls own { cert-file "$DIRECTORY/certificate.pem"; key-file "$DIRECTORY/key.pem"; };`
	primary.start(t, cluster, configuration)
	harness.WaitUntil(t, "the primary has the zone", func() error {
		_, err := transferZone(primary.address, "example.", &primary.key)
		return err
	})
	follow := []string{
		"zone", "import", "--origin", "example.", "--from-primary", fmt.Sprint("127.0.0.1:", port), "--follow",
		"--key-file", primary.writeFile(t, "transfer.key", primaryKey.FormatKeyFile()),
	}
	require.Contains(t, cluster.Execute(append(follow, "--tls-name", "primary.test")...).Stderr, "unknown authority")
	require.Contains(t, cluster.Execute(append(follow, "--tls-name", "other.test", "--tls-ca", certificate)...).Stderr, "not other.test")
	cluster.Run(append(follow, "--tls-name", "primary.test", "--tls-ca", certificate)...)
	primary.setRecords(t, "www.example. 60 A 203.0.113.1")
	waitUntilEqual(t, cluster, primary)

	// The primary now admits only the configured source, and the secondary only a NOTIFY from it.
	primary.Stop()
	primary.start(t, cluster, strings.Replace(configuration, "allow-transfer { key $KEY; }", "allow-transfer { 127.0.0.7; }", 1))
	secondary := newPeer(t, "knotd", cluster.File.TSIG).start(t, cluster, strings.Replace(knotSecondary, "address: 127.0.0.1\n", "address: 127.0.0.7\n", 1))
	waitUntilEqual(t, cluster, secondary)
	cluster.Run("zone", "notify", "example.", secondary.address)
	primary.setRecords(t, "www.example. 60 A 203.0.113.2")
	harness.WaitUntil(t, "the change has passed through the cluster", func() error {
		copied, err := transferZone(secondary.address, "example.", &secondary.key)
		if err == nil && !strings.Contains(strings.Join(copied.lines, "\n"), "203.0.113.2") {
			err = fmt.Errorf("the secondary has serial %d", copied.serial)
		}
		return err
	})
}
