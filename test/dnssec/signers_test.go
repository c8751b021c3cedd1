package dnssec_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func waitUntilSigners(t *testing.T, cluster *harness.Cluster, expected ...kv.ServerID) {
	t.Helper()
	harness.WaitUntil(t, "the catalog lists the signers", func() error {
		status, err := cluster.TryReadStatus()
		if actual := slices.Sorted(slices.Values(status.Signers)); err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("the signers are %v, expected %v", actual, expected)
		}
		return err
	})
}

// startWithThreeSigners leaves the signer role to the servers 1 to 3.
func startWithThreeSigners(t *testing.T) *harness.Cluster {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	for _, server := range cluster.Nodes[3:] {
		server.Stop()
		server.EditConfig(func(settings *config.Config) { settings.SigningSecret = "" })
		server.Restart()
	}
	cluster.WaitUntilHealthy()
	waitUntilSigners(t, cluster, 1, 2, 3)
	return cluster
}

func TestNewKeyNeedsThreeCopies(t *testing.T) {
	t.Parallel()
	cluster := startWithThreeSigners(t)
	cluster.Nodes[2].Stop()
	require.Contains(t, cluster.Execute("zone", "sign", "example.").Stderr, "2 of 3 signers stored")
	cluster.Nodes[2].Restart()
	cluster.WaitUntilHealthy()
	anchor, archive := signZone(t, cluster, "example."), writeBackup(t, cluster)
	cluster.Nodes[2].Stop()
	for _, arguments := range [][]string{{"zone", "keys", "roll", "example.", "ksk"}, {"restore", "--replace", "--without-credentials", archive}} {
		require.Contains(t, cluster.Execute(arguments...).Stderr, "2 of 3 signers stored", arguments)
	}
	requireUpdatable(t, cluster, anchor, "new")
}

func TestSignerIsRemovedOnlyAfterThreeOthersHoldTheKeys(t *testing.T) {
	t.Parallel()
	cluster := startWithThreeSigners(t)
	anchor := signZone(t, cluster, "example.")
	cluster.ImportZone(formatSmallZone("deleted."))
	signZone(t, cluster, "deleted.")
	cluster.Run("zone", "delete", "--force", "deleted.")
	replacement := cluster.StartNewServer("node", "replace", "1")
	waitUntilSigners(t, cluster, 1, 2, 3, 6)
	// The replacement is a registered signer that can store no key.
	settings := replacement.LoadConfig()
	directory := settings.KeyDirectory()
	replacement.Pause()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	replacement.Resume()
	require.Contains(t, cluster.Execute("node", "remove", "1").Stderr, "2 of 3 signers stored")

	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	cluster.Run("node", "remove", "1")
	require.Len(t, listFiles(t, filepath.Join(directory, "[0-9a-f]*")), 6, "the KSK, the ZSK and the next ZSK of both zones")
	requireUpdatable(t, cluster, anchor, "new")
}

// Two commands share the cluster's file, and the third has its own copy.
func TestOverlappingRotationsKeepTheSigningSecret(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	signZone(t, cluster, "example.")
	path, copyPath := filepath.Join(cluster.Directory, "signing-secret"), filepath.Join(t.TempDir(), "signing-secret")
	opensKeys := func(path string) bool {
		return cluster.Execute("zone", "keys", "export", "--signing-secret", path, "example.", t.TempDir()).ExitCode == 0
	}
	for range 5 {
		require.NoError(t, os.WriteFile(copyPath, []byte(readFile(t, path)), 0o600))
		var commands sync.WaitGroup
		for _, secretPath := range []string{path, path, copyPath} {
			commands.Go(func() { cluster.Execute("cluster", "rotate-signing-secret", "--signing-secret", secretPath) })
		}
		commands.Wait()
		if !opensKeys(path) {
			require.NoError(t, os.Rename(copyPath, path))
		}
		// This needs every signer to have the first secret of the file.
		cluster.Run("cluster", "rotate-signing-secret")
	}

	outdated := readFile(t, path)
	require.NoError(t, os.WriteFile(copyPath, []byte(outdated), 0o600))
	cluster.Run("cluster", "rotate-signing-secret")
	requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret", "--signing-secret", copyPath), "newer signing secret")
	require.Equal(t, outdated, readFile(t, copyPath))
	requireRefusal(t, cluster.Execute("backup", "--signing-secret", copyPath, filepath.Join(t.TempDir(), "backup")), "does not restore the DNSSEC keys")
}
