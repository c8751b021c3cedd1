package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func parseKey(t *testing.T, text string) (key config.TSIG) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &key))
	return key
}

// expectUpdate checks that every process returns one of the expected RCODEs for an update signed with key.
func expectUpdate(t *testing.T, cluster *harness.Cluster, key config.TSIG, record string, expected ...int) {
	t.Helper()
	for _, process := range cluster.Processes() {
		// A response that rejects the key is unsigned, which the client reports as an error.
		response, err := harness.Exchange("tcp", process.DNS, harness.NewReplacement(t, "example.", record), &key)
		if response == nil || !slices.Contains(expected, response.Rcode) {
			t.Fatalf("update %q with key %s at %s = %v, %v, expected an RCODE in %v", record, key.Name, process.DNS, response, err, expected)
		}
	}
}

func TestKeyLifeCycle(t *testing.T) {
	const allowed = `_acme-challenge.example. 60 TXT "proof"`
	cluster := startExample(t)
	key := parseKey(t, cluster.Run("key", "create", "ACME", "--json", "--subtree", "_acme-challenge.example", "--type", "txt"))
	expectUpdate(t, cluster, key, allowed, dns.RcodeSuccess)
	expectUpdate(t, cluster, key, `www.example. 60 TXT "proof"`, dns.RcodeRefused)
	expectFailure(t, cluster.Execute("key", "create", "acme."), 1, "already exists")
	expectFailure(t, cluster.Execute("key", "create", "other", "--type", "TEXT"), 1, "TEXT")
	expectFailure(t, cluster.Execute("key", "create", "other", "--zone", ""), 1, "name")
	if list := cluster.Run("key", "list"); !regexp.MustCompile(`acme\. +all +_acme-challenge\.example\. +TXT +false`).MatchString(list) {
		t.Errorf("key list = %q, expected a row for acme.", list)
	}

	rotated := parseKey(t, cluster.Run("key", "rotate", "acme", "--json"))
	// A front end that still has the old secret verifies the signature, and then refuses the write.
	expectUpdate(t, cluster, key, allowed, dns.RcodeNotAuth, dns.RcodeRefused)
	expectUpdate(t, cluster, rotated, allowed, dns.RcodeSuccess)
	expectUpdate(t, cluster, rotated, "_acme-challenge.example. 60 A 192.0.2.9", dns.RcodeRefused)
	cluster.Run("key", "revoke", "acme")
	expectUpdate(t, cluster, rotated, allowed, dns.RcodeNotAuth, dns.RcodeRefused)
	expectFailure(t, cluster.Execute("key", "rotate", "acme"), 1, "not found")

	key.Algorithm = "hmac-sha512"
	cluster.Run("key", "import", harness.WriteFile(t, "acme.key", key.FormatKeyFile()))
	expectUpdate(t, cluster, key, allowed, dns.RcodeSuccess)
}

func TestRotationUpdatesTheClusterFile(t *testing.T) {
	cluster := startExample(t)
	key, token := parseKey(t, cluster.Run("key", "rotate", "admin", "--json")), strings.TrimSpace(cluster.Run("token", "rotate", "admin"))
	file, err := config.LoadCluster(cluster.Path())
	require.NoError(t, err)
	expectEqual(t, "key in cluster.json", file.TSIG, key)
	expectEqual(t, "token in cluster.json", file.APIToken, token)
	expectUpdate(t, cluster, file.TSIG, "www.example. 60 A 192.0.2.2", dns.RcodeSuccess)
}

func TestCertificateRotation(t *testing.T) {
	cluster := startExample(t)
	rotate, revoke := []string{"cert", "rotate", "--admin"}, []string{"cert", "revoke"}
	for _, process := range cluster.Processes() {
		rotate = append(rotate, process.LoadConfig().Credentials)
	}
	original := testutil.RequireValue(os.ReadFile(rotate[3]))
	expectFailure(t, cluster.Execute(append(rotate, "missing.json")...), 1, "missing.json")
	require.Equal(t, original, testutil.RequireValue(os.ReadFile(rotate[3])), "a failed rotation has changed a file")
	rotations := regexp.MustCompile(`old serial (\w+), new serial (\w+)`).FindAllStringSubmatch(cluster.Run(rotate...), -1)
	if len(rotations) != 7 {
		t.Fatalf("rotation count = %d, expected 7", len(rotations))
	}
	for _, rotation := range rotations {
		revoke = append(revoke, rotation[1])
	}
	expectFailure(t, cluster.Execute("cert", "revoke", rotations[6][1], rotations[6][2]), 1, "first run `stripedns cert rotate --admin`")
	expectFailure(t, cluster.Execute("cert", "revoke", rotations[6][1], "typo"), 1, "hexadecimal")
	refused := cluster.Execute("cert", "revoke", rotations[6][1], rotations[2][2], strings.ToUpper(rotations[5][2]))
	expectFailure(t, refused, 1, fmt.Sprintf("server 3 uses %s, gateway 1 uses %s", rotations[2][2], rotations[5][2]))
	oldPath := filepath.Join(t.TempDir(), config.ClusterFileName)
	require.NoError(t, cluster.File.Save(oldPath))
	harness.Run(t, "zone", "list", "--cluster", oldPath) // The failed commands have not revoked their first certificate.
	cluster.Run(revoke...)

	cluster.WaitUntilHealthy()
	cluster.Gateways[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	cluster.Nodes[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	waitUntilRejected(t, cluster.File)
}

// waitUntilRejected waits until no server accepts the credentials in file.
func waitUntilRejected(t *testing.T, file *config.Cluster) {
	t.Helper()
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	require.NoError(t, file.Save(path))
	harness.WaitUntil(t, "every server rejects the certificate", func() error {
		if result := harness.Execute(t, "", "zone", "list", "--cluster", path); !strings.Contains(result.Stderr, "connect to the cluster") {
			return fmt.Errorf("result is %+v", result)
		}
		return nil
	})
}

func TestDelegationKeyCannotChangeTheApex(t *testing.T) {
	cluster := startExample(t)
	key := parseKey(t, cluster.Run("key", "create", "registrar", "--json", "--zone", "example", "--type", "NS", "--type", "A"))
	expectUpdate(t, cluster, key, "other.example. 60 NS ns.example.net.", dns.RcodeSuccess)
	expectUpdate(t, cluster, key, "example. 60 NS ns.example.net.", dns.RcodeRefused)
	key = parseKey(t, cluster.Run("key", "create", "operator", "--json", "--type", "NS", "--apex"))
	expectUpdate(t, cluster, key, "example. 60 NS ns.example.net.", dns.RcodeSuccess)
	expectFailure(t, cluster.Execute("key", "create", "typo", "--zone", "unknown"), 1, "zone unknown. not found")
}

func TestMonitoringTokenReadsNoZone(t *testing.T) {
	cluster := startExample(t)
	token := strings.TrimSpace(cluster.Run("token", "create", "prometheus", "--monitoring"))
	const zonePath = "/api/v1/servers/localhost/zones/example."
	for path, isAllowed := range map[string]bool{"/metrics": true, "/api/v1/cluster/status": true, zonePath: false, zonePath + "/export": false} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Gateways[0].HTTP+path, nil)
		require.NoError(t, err)
		request.Header.Set("X-API-Key", token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, isAllowed, response.StatusCode == http.StatusOK, "GET %s: %s", path, response.Status)
	}
}

// findDataGroup returns 3 servers whose loss stops a data shard and leaves the metadata group a quorum.
func findDataGroup(t *testing.T, cluster *harness.Cluster) []*harness.Process {
	session, err := admin.Connect(t.Context(), cluster.Path())
	require.NoError(t, err)
	defer session.Close()
	groups := session.Catalog.GetState().Groups
	for _, group := range groups {
		var servers []*harness.Process
		for slot, id := range group.Servers {
			if id != groups[kv.CatalogShard].Servers[slot] {
				servers = append(servers, cluster.Node(id))
			}
		}
		if len(servers) >= kv.Quorum {
			return servers[:kv.Quorum]
		}
	}
	t.Fatal("every group shares 3 servers with the metadata group")
	return nil
}

func TestCredentialCommandsWithoutADataQuorum(t *testing.T) {
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone}})
	stopped := findDataGroup(t, cluster)
	harness.KillAll(stopped...)
	created := parseKey(t, cluster.Run("key", "create", "registrar", "--json"))
	rotation := cluster.Execute("token", "rotate", "admin", "--timeout", "5s")
	expectFailure(t, rotation, 3, "not yet in force")
	file, err := config.LoadCluster(cluster.Path())
	require.NoError(t, err)
	require.NotEqual(t, cluster.File.APIToken, file.APIToken)
	require.Equal(t, file.APIToken, strings.TrimSpace(rotation.Stdout))
	// The second attempt finds no key, and must not report that as the end of the revocation.
	for range 2 {
		expectFailure(t, cluster.Execute("key", "revoke", "admin", "--timeout", "3s"), 3, "not yet in force")
	}

	for _, server := range stopped {
		server.Restart()
	}
	cluster.WaitUntilHealthy()
	expectFailure(t, cluster.Execute("key", "revoke", "admin"), 1, "not found")
	expectUpdate(t, cluster, file.TSIG, "www.example. 60 A 192.0.2.2", dns.RcodeNotAuth, dns.RcodeRefused)
	expectUpdate(t, cluster, created, "www.example. 60 A 192.0.2.2", dns.RcodeSuccess)
}
