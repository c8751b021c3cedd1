package dnssec_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/test/harness"
)

func listFiles(t *testing.T, pattern ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// requireUpdatable makes a signed change, and checks it against the trust anchor.
func requireUpdatable(t *testing.T, cluster *harness.Cluster, anchor *dns.DS, label string) {
	t.Helper()
	gateway, origin := cluster.Gateways[0], anchor.Hdr.Name
	gateway.SetRecords(origin, label+"."+origin+" 2 A 192.0.2.77")
	require.Regexp(t, `; fully validated\n.*192\.0\.2\.77`, runDelv(t, gateway, anchor, label+"."+origin))
	require.Contains(t, runDelv(t, gateway, anchor, "absent."+label+"."+origin), "; negative response, fully validated")
	verifyZone(t, origin, cluster.Run("zone", "export", origin))
}

func signZone(t *testing.T, cluster *harness.Cluster, arguments ...string) *dns.DS {
	t.Helper()
	result := cluster.Execute(append([]string{"zone", "sign", "--propagation-delay", "0s"}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stderr, "starting again")
	return harness.ParseRecords(t, result.Stdout)[0].(*dns.DS)
}

const knotSigningConfig = `policy:
  - id: combined
    algorithm: rsasha256
    single-type-signing: on
zone:
  - domain: %s
    file: %s
    dnssec-signing: on
    dnssec-policy: combined
    acl: transfer
`

func TestKeys(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	run := func(name string, test func(t *testing.T, generated zonetest.Generated)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, zonetest.Generate(name+".example.", 0, shortTTL))
		})
	}

	run("bind", func(t *testing.T, generated zonetest.Generated) {
		z := signWithBIND(t, generated, "-3", "ab", "-A")
		cluster.Run("zone", "import", z.path)
		require.Contains(t, cluster.Execute("zone", "sign", z.Origin).Stderr, "import them with --key")
		otherKey := listFiles(t, signWithBIND(t, generated).keyDirectory, "*.private")[0]
		require.Contains(t, cluster.Execute("zone", "sign", "--key", otherKey, z.Origin).Stderr, "is not in the zone's DNSKEY records")
		keys := listFiles(t, z.keyDirectory, "*.private")
		require.Equal(t, z.anchor.KeyTag, signZone(t, cluster, "--key", keys[0], "--key", keys[1], z.Origin).KeyTag)
		requireUpdatable(t, cluster, z.anchor, "new")
		require.EqualValues(t, "nsec3-opt-out", showKeys(t, cluster, z.Origin).Denial)
		requireNoPrivateKey(t, cluster, readFile(t, keys[0]))
	})

	run("zsk-only", func(t *testing.T, generated zonetest.Generated) {
		z := signWithBIND(t, generated)
		cluster.Run("zone", "import", z.path)
		for _, path := range listFiles(t, z.keyDirectory, "*.private") {
			if !strings.Contains(path, fmt.Sprintf("+%05d.", z.anchor.KeyTag)) {
				signZone(t, cluster, "--key", path, z.Origin)
			}
		}
		requireUpdatable(t, cluster, z.anchor, "new")
		require.True(t, showKeys(t, cluster, z.Origin).Keys[0].IsOffline)
	})

	run("knot", func(t *testing.T, generated zonetest.Generated) {
		keyDirectory := t.TempDir()
		settings := fmt.Sprintf("  kasp-db: %s\nacl:\n  - id: transfer\n    address: 127.0.0.1\n    action: transfer\n", keyDirectory)
		knot := startKnot(t, settings+fmt.Sprintf(knotSigningConfig, generated.Origin, harness.WriteFile(t, "knot.zone", generated.Text)),
			generated.Origin)
		cluster.Run("zone", "import", "--origin", generated.Origin, "--from-primary", knot)
		anchor := queryOverTCP(t, knot, generated.Origin, dns.TypeDNSKEY, false).Answer[0].(*dns.DNSKEY).ToDS(dns.SHA256)
		require.Equal(t, anchor.KeyTag, signZone(t, cluster, "--key", listFiles(t, keyDirectory, "keys", "*.pem")[0], generated.Origin).KeyTag)
		harness.WaitUntil(t, "a ZSK takes over from the combined key", func() error {
			if tags := listKeyTags(showKeys(t, cluster, generated.Origin), "ZSK", "active", "retired"); len(tags) > 1 || tags[0] == anchor.KeyTag {
				return fmt.Errorf("the ZSKs are %d", tags)
			}
			return nil
		})
		requireUpdatable(t, cluster, anchor, "new")
	})

	run("offline", func(t *testing.T, generated zonetest.Generated) {
		origin, keyDirectory := generated.Origin, t.TempDir()
		cluster.ImportZone(generated.Text)
		online := signZone(t, cluster, origin)
		stem := filepath.Join(keyDirectory, strings.TrimSpace(runProgram(t, "dnssec-keygen", "-K", keyDirectory, "-a", "ECDSAP256SHA256",
			"-f", "KSK", origin)))
		cluster.Run("zone", "keys", "roll", "--offline-key", stem+".key", origin, "ksk")
		waitUntilNextStep(t, cluster, origin, "must sign the DNSKEY records")
		signatures := harness.Run(t, "zone", "keys", "sign-request",
			harness.WriteFile(t, "request", cluster.Run("zone", "keys", "request", origin)), stem+".private")
		cluster.Run("zone", "keys", "load", origin, harness.WriteFile(t, "signatures", strings.ReplaceAll(signatures, "\n", "\r\n")))
		offline := waitUntilReady(t, gateway, origin)
		cluster.Run("zone", "keys", "confirm", "--ds-ttl", "0s", origin, fmt.Sprint(offline.KeyTag))
		waitUntilKeyRemoved(t, gateway, origin, online.KeyTag)
		// One request covers the next ZSK rollover, and no further one.
		zsk := listKeyTags(showKeys(t, cluster, origin), "ZSK", "active")[0]
		cluster.Run("zone", "keys", "roll", origin, "zsk")
		waitUntilKeyRemoved(t, gateway, origin, zsk)
		cluster.Run("zone", "keys", "roll", origin, "zsk")
		waitUntilNextStep(t, cluster, origin, "must sign the DNSKEY records")
		requireUpdatable(t, cluster, offline, "new")
	})

	run("rebuild", func(t *testing.T, generated zonetest.Generated) {
		origin := generated.Origin
		cluster.ImportZone(generated.Text)
		anchor := signZone(t, cluster, "--algorithm", "ed25519", origin)
		require.Contains(t, cluster.Execute("zone", "sign", origin).Stderr, "already signs")
		for _, denial := range []string{"nsec", "nsec3-opt-out"} {
			cluster.Run("zone", "rebuild", "--denial", denial, origin)
			require.EqualValues(t, denial, showKeys(t, cluster, origin).Denial)
			requireUpdatable(t, cluster, anchor, denial)
		}
		cluster.ImportZone(generated.Text, "--replace")
		requireUpdatable(t, cluster, anchor, "replaced")
		cluster.Run("zone", "unsign", origin)
		require.NotRegexp(t, "RRSIG|NSEC|DNSKEY", cluster.Run("zone", "export", origin))
		gateway.SetRecords(origin, "unsigned."+origin+" 2 A 192.0.2.1")
	})
}

func waitUntilNextStep(t *testing.T, cluster *harness.Cluster, origin, expected string) {
	t.Helper()
	harness.WaitUntil(t, "the next step is shown", func() error {
		if actual := showKeys(t, cluster, origin).NextStep; !strings.Contains(actual, expected) {
			return fmt.Errorf("the next step is %q, expected %q", actual, expected)
		}
		return nil
	})
}

// requireNoPrivateKey searches every file of the cluster, the logs too, for the key in a .private file.
func requireNoPrivateKey(t *testing.T, cluster *harness.Cluster, keyText string) {
	t.Helper()
	encoded := regexp.MustCompile(`PrivateKey: (\S+)`).FindStringSubmatch(keyText)[1]
	secret, err := base64.StdEncoding.DecodeString(encoded)
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(cluster.Directory, func(path string, _ fs.DirEntry, _ error) error {
		// Directories, and files that vanish meanwhile, have no content.
		if content, _ := os.ReadFile(path); bytes.Contains(content, secret) || bytes.Contains(content, []byte(encoded)) {
			return fmt.Errorf("%s holds the private key", path)
		}
		return nil
	}))
}

func TestAllSignersDown(t *testing.T) {
	t.Parallel()
	const origin = "example."
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway := cluster.Gateways[0]
	anchor := signZone(t, cluster, "--denial", "nsec3-opt-out", origin)
	// A dedicated signer joins, and has to copy the keys. Then it becomes the only one.
	port := harness.ReservePorts(t, 3)
	formatPort := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", port+offset) }
	cluster.Run("node", "add", "--signer", "--failure-domain", "fd0", "--dns", formatPort(0), "--http", formatPort(1), "--peer",
		formatPort(2))
	cluster.Run("node", "drain", "6")
	dedicated := cluster.StartProcess(filepath.Join(cluster.Directory, "node6", "config.toml"))
	harness.WaitUntil(t, "the new signer has the three keys", func() error {
		if paths, _ := filepath.Glob(filepath.Join(cluster.Directory, "node6", "state", "keys", "[0-9a-f]*")); len(paths) != 3 {
			return fmt.Errorf("its files are %q", paths)
		}
		return nil
	})
	for _, server := range cluster.Nodes[:5] {
		server.Stop()
		server.EditConfig(func(settings *config.Config) { settings.SigningSecret = "" })
		server.Restart()
		cluster.WaitUntilHealthy()
	}
	requireUpdatable(t, cluster, anchor, "dedicated")
	harness.WaitUntil(t, "no further zone is signed", func() error {
		if message := cluster.Execute("zone", "sign", origin).Stderr; !strings.Contains(message, "has 1 signers, expected at least 3") {
			return errors.New(message)
		}
		return nil
	})
	dedicated.Pause()
	harness.WaitUntil(t, "a delegation changes without signers", func() error {
		response, err := gateway.TryUpdate(harness.NewReplacement(t, origin, "child.example. 60 NS ns.invalid."))
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("%s", response)
		}
		return err
	})
	requireFailure := func(expectedRCode int, expectedReason string) {
		response, err := gateway.TryUpdate(harness.NewReplacement(t, origin, "www.example. 60 A 192.0.2.2").SetEdns0(dns.DefaultMsgSize, false))
		require.NoError(t, err)
		require.Equal(t, expectedRCode, response.Rcode, "%s", response)
		require.Contains(t, response.String(), expectedReason)
		require.Regexp(t, `; fully validated\n.*192\.0\.2\.1`, runDelv(t, gateway, anchor, "www.example."))
	}
	requireFailure(dns.RcodeServerFailure, "signers responded in time")
	dedicated.Kill()
	requireFailure(dns.RcodeRefused, "cannot be signed")
	dedicated.Restart()
	// A drained server does not count toward the cluster's health.
	dedicated.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	requireUpdatable(t, cluster, anchor, "www")
}

func TestBackupKeepsTheChainOfTrust(t *testing.T) {
	t.Parallel()
	source, target := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}}), harness.Start(t, harness.Options{})
	anchor, archive := signZone(t, source, "example."), filepath.Join(t.TempDir(), "backup.zip")
	source.Run("backup", archive)
	source.Run("zone", "delete", "--force", "example.")
	source.Run("restore", "--without-credentials", archive)
	requireUpdatable(t, source, anchor, "same")

	require.Contains(t, target.Execute("restore", "--without-credentials", archive).Stderr, "--signing-secret")
	require.Empty(t, target.Run("zone", "list"))
	target.Run("restore", "--without-credentials", "--signing-secret", filepath.Join(source.Directory, "signing-secret"), archive)
	requireUpdatable(t, target, anchor, "other")
}

func TestOverdueSignaturesAreReported(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	anchor := signZone(t, cluster, "--signature-validity", "10s", "example.")
	setSecret := func(path string) {
		for _, server := range cluster.Nodes {
			server.Stop()
			server.EditConfig(func(settings *config.Config) { settings.SigningSecret = path })
			server.Restart()
			cluster.WaitUntilHealthy()
		}
	}
	waitUntilOverdue := func(expected bool) {
		harness.WaitUntil(t, "the status shows whether signatures are overdue", func() error {
			status := cluster.Execute("status").Stdout
			count, err := cluster.Gateways[0].TryReadMetric("stripedns_dnssec_overdue_zones")
			if err != nil || strings.Contains(status, "overdue signatures") != expected || (count == 1) != expected {
				return fmt.Errorf("the metric is %v, %w, and the status %s", count, err, status)
			}
			return nil
		})
	}
	require.Contains(t, cluster.Run("status"), "Earliest signature expiry: ")
	setSecret("")
	waitUntilOverdue(true)
	setSecret("signing-secret")
	waitUntilOverdue(false)
	cluster.Run("zone", "keys", "policy", "--signature-validity", "1h", "example.")
	harness.WaitUntil(t, "the signatures have the new validity", func() error {
		if expiry := showKeys(t, cluster, "example.").EarliestExpiry; time.Until(expiry) < 30*time.Minute {
			return fmt.Errorf("the earliest expiry is %v", expiry)
		}
		return nil
	})
	requireUpdatable(t, cluster, anchor, "renewed")
}
