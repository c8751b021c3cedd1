package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

// callZonesAPI returns the status code of a request to the gateway.
func callZonesAPI(t *testing.T, cluster *harness.Cluster, token, method, path, body string) int {
	t.Helper()
	url := "http://" + cluster.Gateways[0].HTTP + "/api/v1/servers/localhost/zones" + path
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-API-Key", token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestGatewayCertificateCannotAdminister(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone, renameExample("plain.")}})
	cluster.Run("zone", "sign", "example.")
	file := *cluster.File
	var err error
	file.Credentials, err = os.ReadFile(cluster.Gateways[0].LoadConfig().Credentials)
	require.NoError(t, err)
	encoded, err := json.Marshal(file)
	require.NoError(t, err)
	path := harness.WriteFile(t, "cluster.json", string(encoded))
	for _, command := range []string{
		"token create other", "key revoke admin.", "zone access example. --unsigned-transfer-from 127.0.0.0/8", "zone unsign example.",
		"zone delete --force example.", "zone delete plain.", "zone protect --off example.",
		"zone keys policy --zsk-lifetime 900h example.",
	} {
		result := harness.Execute(t, "", append(strings.Fields(command), "--cluster", path)...)
		require.NotZero(t, result.ExitCode, command)
		require.Contains(t, result.Stderr, "a gateway's certificate does not allow", command)
	}

	// The servers enforce the rule for a client that does not check it.
	session, err := admin.Connect(t.Context(), path)
	require.NoError(t, err)
	defer session.Close()
	credential, _ := access.NewAPIToken("other", access.Scope{})
	require.Error(t, catalog.NewCatalog(session, session.Catalog.GetCache(), catalog.Options{}).CreateCredential(t.Context(), credential))
	require.NotContains(t, cluster.Run("token", "list"), "other")

	for index := range 40 {
		body := fmt.Sprintf(`{"name": "zone%d.test.", "kind": "Native", "nameservers": ["ns.example."]}`, index)
		require.Equal(t, http.StatusCreated, callZonesAPI(t, cluster, file.APIToken, http.MethodPost, "", body))
	}
	require.Equal(t, http.StatusNoContent, callZonesAPI(t, cluster, file.APIToken, http.MethodDelete, "/plain.", ""))
}

func TestScopedCredentialsCannotTakeOverTheZone(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + "@ NS A.nic\na.nic A 192.0.2.55\n"}})
	cluster.Run("zone", "sign", "example.")
	key := parseKey(t, cluster.Run(strings.Fields("key create registrar --json --zone example. --type NS --type DS --type A --type AAAA")...))
	for _, record := range []string{"a.nic.example. 60 A 192.0.2.9", "NIC.example. 60 NS ns.test.", "*.example. 60 A 192.0.2.9"} {
		expectUpdate(t, cluster, key, record, dns.RcodeRefused)
	}
	expectUpdate(t, cluster, key, "new.example. 60 NS ns.new.example.", dns.RcodeSuccess)
	expectUpdate(t, cluster, key, "ns.new.example. 60 A 192.0.2.9", dns.RcodeSuccess)

	createToken := func(arguments string) string {
		var secret admin.Secret
		require.NoError(t, json.Unmarshal([]byte(cluster.Run(strings.Fields("token create --json "+arguments)...)), &secret))
		return secret.Token
	}
	owner, registrar := createToken("owner --zone example."), createToken("registrar --zone example. --type NS --type DS")
	require.Equal(t, http.StatusOK, callZonesAPI(t, cluster, registrar, http.MethodGet, "/example./export", ""))
	cluster.Run("zone", "access", "example.", "--transfer-from", "192.0.2.0/24")
	require.Equal(t, http.StatusForbidden, callZonesAPI(t, cluster, registrar, http.MethodGet, "/example./export", ""))
	require.Equal(t, http.StatusForbidden, callZonesAPI(t, cluster, registrar, http.MethodGet, "/example.", ""))
	require.Equal(t, http.StatusOK, callZonesAPI(t, cluster, registrar, http.MethodGet, "/example.?rrset_name=new.example.", ""))

	require.Equal(t, http.StatusConflict, callZonesAPI(t, cluster, owner, http.MethodDelete, "/example.", ""))
	expectFailure(t, cluster.Execute("zone", "delete", "example."), 1, "protected from deletion")
	cluster.Run("zone", "protect", "--off", "example.")
	require.Equal(t, http.StatusNoContent, callZonesAPI(t, cluster, owner, http.MethodDelete, "/example.", ""))
}

// containsSecret reports whether a file below directory holds the secret of key.
func containsSecret(t *testing.T, directory string, key config.TSIG) (isFound bool) {
	secret, err := key.DecodeSecret()
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory or a replaced file has none.
		isFound = isFound || bytes.Contains(content, secret)
		return err
	}))
	return isFound
}

func TestGatewaysLackUnrestrictedKeys(t *testing.T) {
	cluster, _ := startDeployment(t)
	gateway, emptied := cluster.Gateways[0], cluster.Nodes[4]
	emptied.Kill()
	require.NoError(t, os.RemoveAll(new(emptied.LoadConfig()).TSIGDirectory()))
	createKey := func(arguments string) config.TSIG {
		return parseKey(t, cluster.Run(strings.Fields("key "+arguments+" --json")...))
	}
	isAccepted := func(process *harness.Process, key config.TSIG) bool {
		response, _ := harness.Exchange("tcp", process.DNS, harness.NewReplacement(t, "example.", "new.example. 60 A 192.0.2.9"), &key)
		require.NotNil(t, response)
		require.Contains(t, []int{dns.RcodeSuccess, dns.RcodeNotAuth}, response.Rcode)
		return response.Rcode == dns.RcodeSuccess
	}
	createKey("create rotated --gateways")
	withheld := []config.TSIG{
		cluster.File.TSIG, createKey("create unrestricted"), createKey("create limited --zone example. --gateways=false"),
		createKey("rotate rotated --gateways=false"),
	}
	shared := []config.TSIG{createKey("create chosen --gateways"), createKey("create registrar --zone example.")}
	emptied.Restart()
	cluster.WaitUntilHealthy()
	for _, key := range shared {
		require.True(t, isAccepted(gateway, key), key.Name)
	}
	gateway.Stop()
	directory := filepath.Dir(gateway.ConfigPath())
	require.True(t, containsSecret(t, directory, shared[1]))
	gateway.Restart()
	gateway.WaitUntilAnswer("new.example.", dns.TypeA, "192.0.2.9")

	file := *cluster.File
	var err error
	file.Credentials, err = os.ReadFile(gateway.LoadConfig().Credentials)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, file.Save(path))
	session, err := admin.Connect(t.Context(), path)
	require.NoError(t, err)
	defer session.Close()
	for _, key := range withheld {
		require.False(t, isAccepted(gateway, key) || containsSecret(t, directory, key), key.Name)
		stored, err := session.FindCredential(t.Context(), access.TSIGKey, key.Name)
		require.NoError(t, err)
		_, err = session.TSIGSecrets.FetchSecret(t.Context(), stored)
		require.ErrorContains(t, err, "forbidden for gateway")
		key.Secret = base64.StdEncoding.EncodeToString(stored.Secret)
		require.False(t, isAccepted(emptied, key), "the hash of %s is accepted as its secret", key.Name)
	}
	for _, server := range cluster.Nodes {
		for _, key := range withheld {
			require.True(t, isAccepted(server, key), key.Name)
		}
	}

	archive := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", archive)
	cluster.Run("restore", "--replace", archive)
	cluster.Run("key", "revoke", "unrestricted")
	require.Contains(t, cluster.Run("restore", "--replace", "--with-credentials", archive), "1 credential")
	require.True(t, isAccepted(emptied, withheld[1]))
	require.False(t, isAccepted(gateway, withheld[1]))
}
