package dnssec_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// A directory at the path of one phase's file makes signer 3 fail, after signers 1 and 2 have completed that phase.
func TestSignersStoreKeysAfterAnInterruptedRotation(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{"staged-secret", "rotated-secret"} {
		t.Run(fileName, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
			waitUntilSigners(t, cluster, 1, 2, 3, 4, 5)
			oldPath := harness.WriteFile(t, "old-secret", readFile(t, filepath.Join(cluster.Directory, "signing-secret")))
			settings := cluster.Nodes[2].LoadConfig()
			blockedPath := filepath.Join(settings.KeyDirectory(), fileName)
			require.NoError(t, os.Mkdir(blockedPath, 0o700))
			requireRefusal(t, cluster.Execute("cluster", "rotate-signing-secret"), "repeat the command")
			require.NoError(t, os.Remove(blockedPath))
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
