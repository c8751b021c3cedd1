package cli

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestBackupAndRestore(t *testing.T) {
	source := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone, renameExample(`a/\.\.b.example.`)}})
	source.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	key := parseKey(t, source.Run("key", "create", "owner", "--json", "--zone", "example.", "--type", "A", "--type", "TYPE65280"))
	source.Run("token", "create", "reader", "--read-only")
	path := filepath.Join(t.TempDir(), "backup.zip")
	source.Run("backup", path)
	expectFailure(t, source.Execute("backup", path), 1, "already exists: use --replace")
	source.Run("backup", "--replace", "--unencrypted", path)
	archive, err := os.ReadFile(path)
	require.NoError(t, err)

	target := harness.Start(t, harness.Options{NodeCount: 6})
	damaged := []byte(string(archive))
	damaged[strings.Index(string(archive), "zones/2.zone")+40] ^= 1
	expectFailure(t, target.Execute("restore", harness.WriteFile(t, "damaged.zip", string(damaged))), 1, "zones/2.zone")
	expectFailure(t, target.Execute("restore", harness.WriteFile(t, "short.zip", string(archive[:len(archive)/2]))), 1, "not a valid zip file")
	expectEqual(t, "zones after failed restores", target.Run("zone", "list"), "")

	target.Run("restore", path)
	for _, command := range []string{"zone", "key", "token"} {
		expectEqual(t, command+" list", target.Run(command, "list"), source.Run(command, "list"))
	}
	for name := range strings.FieldsSeq(source.Run("zone", "list")) {
		expectEqual(t, name, listRecords(t, target.Run("zone", "export", name)), listRecords(t, source.Run("zone", "export", name)))
	}
	expectUpdate(t, target, key, "www.example. 60 A 192.0.2.3", dns.RcodeSuccess)

	expectFailure(t, target.Execute("restore", path), 1, "use --replace")
	target.Nodes[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.3")
	target.Run("token", "revoke", "reader")
	tokens := target.Run("token", "list")
	expectFailure(t, target.Execute("restore", "--replace", path), 1, "API token reader may have been revoked")
	target.Run("restore", "--replace", "--without-credentials", path)
	target.Nodes[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	expectEqual(t, "token list without credentials", target.Run("token", "list"), tokens)
	target.Run("restore", "--replace", "--with-credentials", path)
	expectEqual(t, "token list with credentials", target.Run("token", "list"), source.Run("token", "list"))
	expectUpdate(t, target, target.File.TSIG, "www.example. 60 A 192.0.2.4", dns.RcodeSuccess)
}

func TestBackupWhileShardsAreUnavailable(t *testing.T) {
	const nameCount = 300
	text := harness.ExampleZone + fmt.Sprintf("$GENERATE 1-%d name$ A 192.0.2.7\n", nameCount)
	source := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{text}})
	harness.KillAll(source.Locate("example.")[:3]...)
	path := filepath.Join(t.TempDir(), "backup.zip")
	expectFailure(t, source.Execute("backup", "--unencrypted", path), 1, "saved the rest of 1 zone")
	require.NoFileExists(t, path)

	target := harness.Start(t, harness.Options{})
	expectFailure(t, target.Execute("restore", path+".incomplete"), 1, "use --accept-incomplete")
	target.Run("restore", "--accept-incomplete", path+".incomplete")
	restoredCount := strings.Count(target.Run("zone", "export", "example."), "192.0.2.7")
	require.True(t, 0 < restoredCount && restoredCount < nameCount, "%d of %d names are restored", restoredCount, nameCount)
}

func TestBackupIsEncrypted(t *testing.T) {
	source, target := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}}), harness.Start(t, harness.Options{})
	directory, secretPath := t.TempDir(), filepath.Join(source.Directory, "signing-secret")
	older, newer, public := filepath.Join(directory, "older"), filepath.Join(directory, "newer"), filepath.Join(directory, "public")
	require.Contains(t, source.Run("backup", older), "encrypted with "+secretPath)
	archive, err := os.ReadFile(older)
	require.NoError(t, err)
	require.NotContains(t, string(archive), "manifest.json")
	oldSecret, err := os.ReadFile(secretPath)
	require.NoError(t, err)
	source.Run("cluster", "rotate-signing-secret")
	source.Run("backup", newer)
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	source.Run("backup", "--recipient", identity.Recipient().String(), public)
	expectFailure(t, source.Execute("backup", "--recipient", "age1", public+"2"), 1, "--recipient")

	restore := func(arguments ...string) harness.Result {
		return target.Execute(append([]string{"restore", "--replace"}, arguments...)...)
	}
	expectFailure(t, restore(older), 1, "use --signing-secret")
	expectFailure(t, restore("--signing-secret", harness.WriteFile(t, "old", string(oldSecret)), newer), 1, "another secret")
	expectFailure(t, restore("--signing-secret", secretPath, public), 1, "or --identity")
	expectFailure(t, restore("--signing-secret", secretPath, harness.WriteFile(t, "short", string(archive[:len(archive)-1]))), 1, "truncated")
	expectEqual(t, "zones after failed restores", target.Run("zone", "list"), "")
	for _, arguments := range [][]string{
		{"--signing-secret", secretPath, older},
		{"--signing-secret", secretPath, newer},
		{"--identity", harness.WriteFile(t, "identity", identity.String()), public},
	} {
		require.Contains(t, restore(arguments...).Stdout, "restored 1 zone")
		target.Gateways[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
		target.Run("zone", "delete", "example.")
	}
	require.NoError(t, os.Remove(secretPath))
	expectFailure(t, source.Execute("backup", older+"2"), 1, "--recipient or --unencrypted")
}

func TestBackupWithoutTheMetadataGroupHasTheWithheldKeys(t *testing.T) {
	source := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{generateHostZone()}})
	key := parseKey(t, source.Run("key", "create", "withheld", "--json", "--gateways=false"))
	status, err := source.TryReadStatus()
	require.NoError(t, err)
	for _, server := range source.Nodes {
		harness.WaitUntil(t, "the server has copied the secret", func() error {
			_, err := harness.Exchange("tcp", server.DNS, new(dns.Msg).SetQuestion("example.", dns.TypeSOA), &key)
			return err
		})
	}
	for _, id := range status.MetadataGroup {
		source.Node(id).Kill()
	}
	path := filepath.Join(t.TempDir(), "backup.zip")
	expectFailure(t, source.Execute("backup", "--unencrypted", path), 1, "saved the rest")
	archive, err := zip.OpenReader(path + ".incomplete")
	require.NoError(t, err)
	defer archive.Close()
	manifest, err := fs.ReadFile(archive, "manifest.json")
	require.NoError(t, err)
	require.Contains(t, string(manifest), key.Secret)
}

func TestBackupKeepsTheOnlyArchiveOfADeletedZone(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	identityPath, zonePath := harness.WriteFile(t, "identity", identity.String()), harness.WriteFile(t, "example.zone", harness.ExampleZone)
	for index, flags := range [][]string{nil, {"--unencrypted"}, {"--recipient", identity.Recipient().String()}} {
		path := filepath.Join(t.TempDir(), "backup.age")
		replaceArchive := func() (keptPaths []string) {
			cluster.Run(append([]string{"backup", "--replace", path}, flags...)...)
			keptPaths, err := filepath.Glob(path + ".*")
			require.NoError(t, err)
			return keptPaths
		}
		require.Empty(t, replaceArchive())
		cluster.Run("zone", "import", zonePath)
		cluster.Nodes[0].SetRecords("example.", fmt.Sprint("www.example. 60 A 192.0.2.", index))
		require.Empty(t, replaceArchive(), "%v after a new zone", flags)
		require.Empty(t, replaceArchive(), "%v without a change", flags)
		cluster.Run("zone", "delete", "--force", "example.")
		keptPaths := replaceArchive()
		require.Len(t, keptPaths, 1, flags)
		require.Equal(t, keptPaths, replaceArchive())
		cluster.Run("restore", "--zone", "example.", "--identity", identityPath, keptPaths[0])
		cluster.Nodes[0].ExpectAnswer("www.example.", dns.TypeA, fmt.Sprint("192.0.2.", index))
		cluster.Run("zone", "delete", "--force", "example.")
	}

	path := filepath.Join(t.TempDir(), "backup.age")
	cluster.Run("zone", "import", zonePath)
	cluster.Run("zone", "sign", "example.")
	cluster.Run("backup", path)
	cluster.Run("zone", "delete", "--force", "example.")
	cluster.Run("zone", "import", zonePath)
	require.Contains(t, cluster.Execute("backup", "--replace", path).Stderr, "was deleted since", "a placeholder does not stand for a signed zone")

	foreignPath := harness.WriteFile(t, "backup.age", "age-encryption.org/v1\n")
	require.Contains(t, cluster.Execute("backup", "--replace", foreignPath).Stderr, "kept the earlier archive as "+foreignPath+".")
}
