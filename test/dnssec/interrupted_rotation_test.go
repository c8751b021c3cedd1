package dnssec_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func getKeyFilePath(server *harness.Process, fileName string) string {
	settings := server.LoadConfig()
	return filepath.Join(settings.KeyDirectory(), fileName)
}

// The replacement of a lost signer seals with the new secret at once, so the others must be able to open its keys.
func TestFailedSignerDoesNotKeepTheSecretFromOthers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	waitUntilSigners(t, cluster, 1, 2, 3, 4, 5)
	require.NoError(t, os.Mkdir(getKeyFilePath(cluster.Nodes[1], "staged-secret"), 0o700))
	requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret"), "repeat the command")
	for _, server := range cluster.Nodes[2:] {
		require.FileExists(t, getKeyFilePath(server, "staged-secret"))
		require.NoFileExists(t, getKeyFilePath(server, "rotated-secret"))
	}
}

// A directory at the path of one phase's file makes signers 3 to 5 fail, after signers 1 and 2 have completed that phase.
func TestSignersStoreKeysAfterAnInterruptedRotation(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{"staged-secret", "rotated-secret"} {
		t.Run(fileName, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
			waitUntilSigners(t, cluster, 1, 2, 3, 4, 5)
			oldPath := harness.WriteFile(t, "old-secret", readFile(t, filepath.Join(cluster.Directory, "signing-secret")))
			for _, server := range cluster.Nodes[2:] {
				require.NoError(t, os.Mkdir(getKeyFilePath(server, fileName), 0o700))
			}
			requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret"), "repeat the command")
			for _, server := range cluster.Nodes[2:] {
				require.NoError(t, os.Remove(getKeyFilePath(server, fileName)))
			}
			harness.KillAll(cluster.Nodes...)
			for _, server := range cluster.Nodes {
				server.Restart()
			}
			cluster.WaitUntilHealthy()

			// A random signer generates each of the three keys of a zone.
			for index := range 8 {
				apex := fmt.Sprintf("zone%d.", index)
				cluster.ImportZone(formatSmallZone(apex))
				signZone(t, cluster, apex)
			}
			anchor := signZone(t, cluster, "example.")
			cluster.Run("cluster", "rotate-signing-secret")
			requireRefusal(t, cluster.Execute("zone", "keys", "export", "--signing-secret", oldPath, "example.", t.TempDir()), "another signing")
			cluster.Run("zone", "keys", "export", "example.", t.TempDir())
			requireUpdatable(t, cluster, anchor, "new")
		})
	}
}
