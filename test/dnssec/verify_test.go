package dnssec_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const staticPrimaryConfig = `acl:
  - id: local
    address: 127.0.0.1
    action: transfer
zone:
  - domain: example.
    file: %s
    acl: local
    zonefile-load: difference
    zonefile-sync: -1
`

func TestBogusInputDoesNotReplaceAValidZone(t *testing.T) {
	t.Parallel()
	const origin = "example."
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	ksk, zsk := generateKey(t, origin, "-f", "KSK"), generateKey(t, origin)
	formatVersion := func(serial int) string {
		return strings.Replace(formatSmallZone(origin, ksk.DNSKEY, zsk.DNSKEY), " 1 7200 3600 ", fmt.Sprintf(" %d 1 1 ", serial), 1)
	}
	signVersion := func(serial int) string { return signText(t, origin, formatVersion(serial), ksk, zsk) }
	forge := func(text string) string { return strings.Replace(text, "192.0.2.53", "192.0.2.66", 1) }
	expired := runProgram(t, "dnssec-signzone", "-P", "-s", "20240101000000", "-e", "20240201000000", "-d", t.TempDir(), "-o", origin,
		"-f", "-", harness.WriteFile(t, "plain.zone", formatVersion(3)), ksk.privatePath, zsk.privatePath)
	first := signVersion(1)
	cluster.ImportZone(first)
	for expected, text := range map[string]string{"expired at 2024-02-01": expired, "does not match the records": forge(first)} {
		path := harness.WriteFile(t, "bogus.zone", text)
		requireRefusal(t, cluster.Execute("zone", "import", "--replace", path), expected)
		require.Contains(t, harness.Execute(t, "", "zone", "check", path).Stderr, expected)
	}

	directory, err := os.MkdirTemp("", "knot")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	port, path := harness.ReservePorts(t, 1), harness.WriteFile(t, "primary.zone", first)
	config := fmt.Sprintf(knotConfig, port, directory) + fmt.Sprintf(staticPrimaryConfig, path)
	knot := harness.StartDaemon(t, "knotd", "-c", harness.WriteFile(t, "knot.conf", config))
	publish := func(text string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		knot.Signal(syscall.SIGHUP)
	}
	waitUntilOutput := func(expected string, arguments ...string) {
		harness.WaitUntil(t, "the command prints "+expected, func() error {
			if result := cluster.Execute(slices.Clone(arguments)...); !strings.Contains(result.Stdout, expected) {
				return errors.New(result.Stdout + result.Stderr)
			}
			return nil
		})
	}
	waitUntilOutput("imported", "zone", "import", "--replace", "--origin", origin, "--from-primary", fmt.Sprint("127.0.0.1:", port), "--follow")
	publish(forge(signVersion(2)))
	waitUntilOutput("does not match the records", "zone", "status", origin)
	publish(expired)
	waitUntilOutput("expired at", "zone", "status", origin)
	require.EqualValues(t, 1, gateway.ReadSerial(origin))
	require.Regexp(t, `; fully validated\n.*192\.0\.2\.53`, runDelv(t, gateway, ksk.getDS(), "ns.example."))
	publish(signVersion(4))
	gateway.WaitUntilSerialAbove(origin, 3)
}
