package upgrade

import (
	"os"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestPreviousReleaseRefusesAnUpgradedDisk(t *testing.T) {
	t.Parallel()
	cluster := startReleaseOf(t, kv.Format3, "")
	node, previousBinary := cluster.Nodes[0], cluster.Nodes[0].Command[0]
	for _, process := range cluster.Processes() {
		restartWith(process, harness.Binary(t))
	}
	cluster.WaitUntilHealthy()
	// Until the upgrade, a server can return to the previous release.
	for _, binary := range []string{previousBinary, harness.Binary(t)} {
		restartWith(node, binary)
		node.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
		cluster.WaitUntilHealthy()
	}
	upgradeCluster(t, cluster)
	// Every acknowledgement now needs the disk of node.
	harness.KillAll(cluster.Nodes[3:]...)
	harness.WaitUntil(t, "an update is acknowledged", func() error {
		_, err := cluster.Gateways[0].TryUpdate(harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.2"))
		if err != nil {
			return err
		}
		return node.CheckAnswer("www.example.", dns.TypeA, "192.0.2.2")
	})

	restartWith(node, previousBinary)
	require.Equal(t, 1, node.WaitForExitCode())
	log, err := os.ReadFile(node.Log)
	require.NoError(t, err)
	require.Contains(t, string(log), "this build supports at most 3")

	restartWith(node, harness.Binary(t))
	node.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.2")
}
