package provision

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

func formatServers(domains ...string) (text string) {
	for i, domain := range domains {
		text += fmt.Sprintf("[[server]]\nfailure_domain = %q\naddress = \"192.0.2.%d\"\n", domain, i+1)
	}
	return text
}

var fiveServers = formatServers("a", "b", "c", "d", "e")

func provisionText(ctx context.Context, t *testing.T, text, directory string) (*config.Cluster, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	inventory, err := LoadInventory(path)
	if err != nil {
		return nil, err
	}
	return Provision(ctx, inventory, directory, config.ClusterFileName)
}

func expectEmpty(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("ReadDir = %v, %v, expected no entry", entries, err)
	}
}

func TestProvision(t *testing.T) {
	directory := t.TempDir()
	cluster, err := provisionText(t.Context(), t, "planned_servers = 50\n"+fiveServers+`
[[server]]
failure_domain = "b"
address = "2001:db8::6"
dns = ["[::]:53", "0.0.0.0:53"]
peer = "[::]:9000"
[[gateway]]
address = "192.0.2.100"
failure_domain = "C"
[config.log]
format = "json"
`, directory)
	require.NoError(t, err)
	if node := cluster.Nodes[5]; node.DNS != "[2001:db8::6]:53" || node.Peer != "[2001:db8::6]:9000" || node.HTTP != "[2001:db8::6]:8053" {
		t.Errorf("server 6 = %+v, expected its address in place of the wildcards", node)
	}
	for role, node := range cluster.AllNodes() {
		loaded, _, err := LoadProcess(filepath.Join(directory, FormatDirectoryName(role, node.ID), ConfigFileName))
		if err != nil || loaded.Role != role || loaded.Log.Format != config.LogJSON {
			t.Fatalf("LoadProcess(%s %d) = %+v, %v, expected JSON logs", role, node.ID, loaded, err)
		}
		require.Equal(t, map[config.Role]string{config.RoleGateway: "c"}[role], loaded.FailureDomain)
		state, err := catalog.ReadStateFile(loaded.GenesisPath())
		if err != nil || state.ShardCount != placement.ChooseShardCount(50) || state.FindServer(6).Domain != 1 || state.FindAPIToken(cluster.APIToken) == nil {
			t.Fatalf("genesis of %s %d = %+v, %v, expected the planned shards, server 6 in domain 1 and the token", role, node.ID, state, err)
		}
	}
	paths, _ := fs.Glob(os.DirFS(directory), "*")
	for _, path := range append(paths, "node1/credentials.json", "node1/state/genesis") {
		if info, err := os.Stat(filepath.Join(directory, path)); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("Stat(%s) = %v, %v, expected access for the owner only", path, info, err)
		}
	}
}

func TestGroupsPerServerSetsGroupCount(t *testing.T) {
	servers := formatServers(slices.Repeat([]string{"a", "b", "c", "d", "e"}, 10)...)
	for setting, expected := range map[string]int{"": 10, "groups_per_server = 2\n": 20, "groups_per_server = 10\n": 100} {
		directory := t.TempDir()
		if _, err := provisionText(t.Context(), t, setting+servers, directory); err != nil {
			t.Fatal(err)
		}
		state, err := catalog.ReadStateFile(filepath.Join(directory, "node1/state/genesis"))
		require.NoError(t, err)
		distinct := map[[kv.GroupSize]kv.ServerID]bool{}
		for _, group := range state.Groups {
			distinct[group.Servers] = true
		}
		if len(distinct) != expected {
			t.Errorf("%q gives %d distinct groups, expected %d", setting, len(distinct), expected)
		}
	}
}

func TestBadInventoryWritesNothing(t *testing.T) {
	for text, expected := range map[string]string{
		formatServers("a", "b", "c", "d", "a"):                                        "name 4 failure domains",
		formatServers("a", "b", "c", "A", "a "):                                       "name 3 failure domains",
		formatServers("a", "b", "c", "d", "e", "f"):                                   "name 6 failure domains",
		formatServers("a", "b", "c", "d", ""):                                         "server 5: failure_domain is required",
		fiveServers + formatServers("a"):                                              "server 6: address 192.0.2.1:8053 belongs to server 1",
		fiveServers + "[[gateway]]\nhttp = \"0.0.0.0:80\"":                            "gateway 1: address is required",
		fiveServers + "[[gateway]]\naddress = \"192.0.2.99\"\nfailure_domain = \"z\"": `gateway 1: failure domain is "z"`,
		fiveServers + "zone = 1":                                                      `line 16: unknown key "server.zone"`,
		fiveServers + "[config]\nid = 3":                                              "takes no id",
		fiveServers + "[config]\ndata_dir = \"../shared\"":                            "outside the directory of the process",
		fiveServers + "[config.tls]\nallow_plaintext = true":                          "needs a loopback http address",
		"groups_per_server = 11\n" + fiveServers:                                      "groups_per_server is 11",
		"narrow_zones = true\n" + fiveServers:                                         "narrow_zones",
		"planned_servers = 4\n" + fiveServers:                                         "planned_servers is 4",
		strings.Replace(fiveServers, "192.0.2.2", "ns2.net", 1):                       "line 6: server.address",
	} {
		directory := t.TempDir()
		if _, err := provisionText(t.Context(), t, text, directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
		expectEmpty(t, directory)
	}
}

func TestInterruptedProvisionLeavesNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	directory := t.TempDir()
	if _, err := provisionText(ctx, t, fiveServers, directory); err == nil {
		t.Error("Provision succeeded with a canceled context")
	}
	expectEmpty(t, directory)
}

func TestCredentialsMustMatch(t *testing.T) {
	directory := t.TempDir()
	if _, err := provisionText(t.Context(), t, fiveServers, directory); err != nil {
		t.Fatal(err)
	}
	other := t.TempDir()
	if _, err := provisionText(t.Context(), t, fiveServers, other); err != nil {
		t.Fatal(err)
	}
	if _, err := RotateCertificates(other+"/cluster.json", []string{directory + "/node1/credentials.json"}, false); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("RotateCertificate error = %v, expected another cluster", err)
	}
	_, err := RotateCertificates(other+"/cluster.json", []string{other + "/node3/credentials.json"}, false)
	require.NoError(t, err)
	require.NoError(t, os.Rename(other+"/node3/credentials.json", directory+"/node3/credentials.json"))
	_, _, err = LoadProcess(directory + "/node3/config.toml")
	require.ErrorContains(t, err, "node3/state belongs to cluster")
	require.NoError(t, os.Rename(directory+"/node1/credentials.json", directory+"/node2/credentials.json"))
	if _, _, err := LoadProcess(directory + "/node2/config.toml"); err == nil || !strings.Contains(err.Error(), "belong to server 1, expected server 2") {
		t.Errorf("LoadProcess error = %v, expected the credentials of server 1", err)
	}
}

func TestSigningSecretMustBeReadable(t *testing.T) {
	directory := t.TempDir()
	_, err := provisionText(t.Context(), t, fiveServers, directory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(directory+"/node1/"+SigningSecretFileName))
	require.NoError(t, os.WriteFile(directory+"/node2/"+SigningSecretFileName, []byte("abc"), 0o600))
	require.NoError(t, os.MkdirAll(directory+"/node3/state/keys", 0o700))
	require.NoError(t, os.WriteFile(directory+"/node3/state/keys/rotated-secret", []byte("abc"), 0o600))
	for _, name := range []string{"node1", "node2", "node3"} {
		_, _, err = LoadProcess(filepath.Join(directory, name, ConfigFileName))
		require.ErrorContains(t, err, "signing_secret: ", name)
	}
}

func TestDocumentedInventory(t *testing.T) {
	page, err := os.ReadFile("../../../docs/operations.md")
	require.NoError(t, err)
	_, text, _ := strings.Cut(string(page), "```toml")
	text, _, _ = strings.Cut(text, "```")
	if _, err := provisionText(t.Context(), t, text, t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestDefaultShardCountLetsFiveServersGrowToSixHundred(t *testing.T) {
	directory := t.TempDir()
	_, err := provisionText(t.Context(), t, fiveServers, directory)
	require.NoError(t, err)
	state, err := catalog.ReadStateFile(filepath.Join(directory, "node1/state/genesis"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, state.ShardCount*kv.GroupSize, 600)
}
