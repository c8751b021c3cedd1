package dnssec_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/test/harness"
)

const parentOrigin, childOrigin = "example.", "child.example."

// startParentAndChild returns a cluster that signs childOrigin and its parent, with the trust anchor of the parent.
func startParentAndChild(t *testing.T) (*harness.Cluster, *dns.DS) {
	t.Helper()
	parentText := rolloverZone + childOrigin + " 2 NS ns." + childOrigin + "\n"
	cluster := harness.Start(t, harness.Options{Zones: []string{parentText, zonetest.Generate(childOrigin, 0, shortTTL).Text}})
	anchor := signZone(t, cluster, parentOrigin)
	cluster.Gateways[0].SetRecords(parentOrigin, signZone(t, cluster, childOrigin).String())
	return cluster, anchor
}

func waitUntilRecordCount(t *testing.T, cluster *harness.Cluster, recordType uint16, expected int) {
	t.Helper()
	harness.WaitUntil(t, "the key records have changed", func() error {
		if actual := queryOverTCP(t, cluster.Gateways[0].DNS, childOrigin, recordType, false).Answer; len(actual) != expected {
			return fmt.Errorf("the records are %s, expected %d", actual, expected)
		}
		return nil
	})
}

func newKnotProcess(address string) *harness.Process {
	process := new(harness.Process)
	process.DNS = address
	return process
}

// waitForCaches outlasts shortTTL, which Unbound counts in whole seconds.
func waitForCaches() { time.Sleep((shortTTL + 1) * time.Second) }

// One cluster loses the zone and another gains it, without a private key changing hands.
func TestChangeOfOperator(t *testing.T) {
	t.Parallel()
	losing, anchor := startParentAndChild(t)
	gaining := harness.Start(t, harness.Options{Zones: []string{zonetest.Generate(childOrigin, 0, shortTTL).Text}})
	gainingDS := signZone(t, gaining, childOrigin)
	saveKeys := func(cluster *harness.Cluster) string {
		response := queryOverTCP(t, cluster.Gateways[0].DNS, childOrigin, dns.TypeDNSKEY, true)
		return harness.WriteFile(t, "dig.txt", response.String())
	}
	losingKeys, gainingKeys := saveKeys(losing), saveKeys(gaining)
	_, losingTags := listServedKeys(t, losing.Gateways[0].DNS, childOrigin)
	for cluster, path := range map[*harness.Cluster]string{losing: gainingKeys, gaining: losingKeys} {
		cluster.Run("zone", "keys", "publish", childOrigin, path)
		cluster.Run("zone", "keys", "policy", "--cds", "always", childOrigin)
		waitUntilRecordCount(t, cluster, dns.TypeCDS, 2)
	}
	require.ElementsMatch(t, showKeys(t, losing, childOrigin).DS, showKeys(t, gaining, childOrigin).DS)
	losing.Gateways[0].SetRecords(parentOrigin, showKeys(t, gaining, childOrigin).DS...)

	// The resolver mixes the answers of both operators.
	startResolver := func(servers ...*harness.Process) string {
		childStub := formatStubZones(servers, []string{childOrigin})
		childStub = childStub[strings.LastIndex(childStub, "stub-zone:"):]
		return startValidator(t, formatStubZones(losing.Gateways, []string{parentOrigin})+childStub, anchor)
	}
	stopSecondary := startSecondary(t, gaining, childOrigin)
	sendUpdate := func(*dns.Msg) (*dns.Msg, error) {
		// The random updates would give the operators different zone cuts.
		return gaining.Gateways[0].TryUpdate(harness.NewReplacement(t, childOrigin, fmt.Sprintf("clock.%s 2 TXT %d", childOrigin,
			time.Now().UnixNano())))
	}
	mixed := startTraffic(t, sendUpdate, startResolver(losing.Gateways[0], gaining.Gateways[0]), childOrigin, false)
	moved := startTraffic(t, sendUpdate, startResolver(gaining.Gateways[0]), childOrigin, false)
	waitForCaches()
	mixed.waitForUpdates(t)
	mixed.stop()
	losing.Gateways[0].SetRecords(parentOrigin, gainingDS.String())
	for _, tag := range losingTags {
		gaining.Run("zone", "keys", "remove", childOrigin, fmt.Sprint(tag))
	}
	waitUntilRecordCount(t, gaining, dns.TypeDNSKEY, 2)
	waitForCaches()
	moved.waitForUpdates(t)
	moved.stop()
	require.Greater(t, min(mixed.checkedCount.Load(), moved.checkedCount.Load()), int64(10))
	require.Greater(t, stopSecondary(), 1)

	// BIND continues from the exported keys.
	directory := t.TempDir()
	gaining.Run("zone", "keys", "standby", childOrigin)
	require.Len(t, strings.Fields(gaining.Run("zone", "keys", "export", childOrigin, directory)), 3)
	signed := runProgram(t, "dnssec-signzone", "-S", "-K", directory, "-d", directory, "-o", childOrigin, "-f", "-",
		harness.WriteFile(t, "plain.zone", formatSmallZone(childOrigin)))
	knot := startKnot(t, fmt.Sprintf("zone:\n  - domain: %s\n    file: %s\n", childOrigin, harness.WriteFile(t, "zone", signed)), childOrigin)
	require.Contains(t, runDelv(t, newKnotProcess(knot), gainingDS, "ns."+childOrigin), "; fully validated")
}

// createToken returns a function that runs stripedns-pkcs11 on a new SoftHSM token, and returns the path of its output.
func createToken(t *testing.T) func(keyLabel string, arguments ...string) string {
	directory := t.TempDir()
	program, pinPath := filepath.Join(directory, "stripedns-pkcs11"), harness.WriteFile(t, "pin", "1234\n")
	runProgram(t, "go", "build", "-buildvcs=false", "-o", program, filepath.Join(harness.ModuleRoot(t), "cmd", "stripedns-pkcs11"))
	environment := "SOFTHSM2_CONF=" + harness.WriteFile(t, "softhsm2.conf", "directories.tokendir = "+t.TempDir()+"\n")
	runProgram(t, "env", environment, harness.RequireProgram(t, "softhsm2-util"), "--init-token", "--free", "--label", "registry",
		"--pin", "1234", "--so-pin", "5678")
	return func(keyLabel string, arguments ...string) string {
		return harness.WriteFile(t, "output", runProgram(t, "env", slices.Concat([]string{
			environment, program, "--module", "/usr/lib/softhsm/libsofthsm2.so", "--token", "registry", "--key", keyLabel, "--pin-file", pinPath,
		}, arguments)...))
	}
}

func TestPKCS11ModuleSignsWithEveryAlgorithm(t *testing.T) {
	t.Parallel()
	runWithModule := createToken(t)
	readRecord := func(path string) (string, dns.RR) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content), harness.ParseRecords(t, string(content))[0]
	}
	for _, algorithm := range []string{"ECDSAP256SHA256", "ECDSAP384SHA384", "RSASHA256", "RSASHA512"} {
		text, key := readRecord(runWithModule(algorithm, "dnskey", "--generate", "--algorithm", algorithm, childOrigin))
		_, signature := readRecord(runWithModule(algorithm, "sign-request", harness.WriteFile(t, "request", "; RRset\n"+text)))
		require.NoError(t, signature.(*dns.RRSIG).Verify(key.(*dns.DNSKEY), []dns.RR{key}), algorithm)
	}
}

func TestAlgorithmRolloverToAKSKInAPKCS11Module(t *testing.T) {
	t.Parallel()
	runWithModule := createToken(t)
	signRequest := func(request string) string {
		return runWithModule("ksk", "sign-request", harness.WriteFile(t, "request", request))
	}
	cluster, anchor := startParentAndChild(t)
	gateway := cluster.Gateways[0]
	resolver := startUnbound(t, cluster.Gateways, []string{parentOrigin, childOrigin}, anchor)
	// dnssec-verify requires a signature of every published algorithm on every RRset.
	stopSecondary := startSecondary(t, cluster, childOrigin)
	updates := startTraffic(t, gateway.TryUpdate, resolver, childOrigin, false)

	publicPath := runWithModule("ksk", "dnskey", "--generate", "--algorithm", "RSASHA256", childOrigin)
	cluster.Run("zone", "keys", "roll", "--offline-key", publicPath, childOrigin, "rsasha256")
	cluster.Run("zone", "keys", "load", childOrigin, signRequest(cluster.Run("zone", "keys", "request", childOrigin)))
	ds := waitUntilReady(t, gateway, childOrigin)
	gateway.SetRecords(parentOrigin, ds.String())
	cluster.Run("zone", "keys", "confirm", "--ds-ttl", "3s", childOrigin, fmt.Sprint(ds.KeyTag))
	waitUntilNextStep(t, cluster, childOrigin, "publish ZSK")
	require.NotRegexp(t, `(RRSIG\s+\w+|DNSKEY\s+25\d 3) 13 `, cluster.Run("zone", "export", childOrigin))

	// A change that takes effect at once needs its signatures with it.
	arguments := []string{"zone", "keys", "policy", "--cds", "delete", childOrigin}
	refused := cluster.Execute(arguments...)
	requireRefusal(t, refused, "--signatures")
	cluster.Run(append(arguments, "--signatures", signRequest(refused.Stdout))...)
	gateway.WaitUntilAnswer(childOrigin, dns.TypeCDS, "0 0 0 00")
	require.True(t, queryOverTCP(t, resolver, childOrigin, dns.TypeCDS, true).AuthenticatedData)
	updates.waitForUpdates(t)
	updates.stop()
	require.Greater(t, updates.checkedCount.Load(), int64(20))
	require.Greater(t, stopSecondary(), 4)
}

func TestRotationOfTheSigningSecret(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{rolloverZone}})
	anchor, archive := signZone(t, cluster, parentOrigin), filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", archive)
	secretPath := filepath.Join(cluster.Directory, "signing-secret")
	oldSecret := readFile(t, secretPath)
	cluster.Nodes[0].Kill()
	requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret"), "signer 1")
	require.Equal(t, oldSecret, readFile(t, secretPath))
	cluster.Nodes[0].Restart()
	cluster.WaitUntilHealthy()
	for range 2 {
		cluster.Run("cluster", "rotate-signing-secret")
	}
	harness.KillAll(cluster.Nodes...)
	for _, server := range cluster.Nodes {
		server.Restart()
	}
	cluster.WaitUntilHealthy()

	// An export opens the keys in the form in which a backup holds them.
	oldPath := harness.WriteFile(t, "old-secret", oldSecret)
	requireRefusal(t, cluster.Execute("zone", "keys", "export", "--signing-secret", oldPath, parentOrigin, t.TempDir()), "another signing")
	requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret", "--signing-secret", oldPath), "newer signing secret")
	cluster.Run("zone", "keys", "export", parentOrigin, t.TempDir())
	cluster.Run("zone", "unsign", parentOrigin)
	cluster.Run("zone", "delete", parentOrigin)
	cluster.Run("restore", "--without-credentials", archive)
	requireUpdatable(t, cluster, anchor, "restored")
}
