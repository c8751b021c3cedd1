package control_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The genesis file and the seeds of the last founding server name only servers that are gone.
func TestReinstalledServerRejoinsAfterItsPeersWereReplaced(t *testing.T) {
	t.Run("member", func(t *testing.T) { reinstallLastFounder(t, false) })
	// Only the controller's polls reach a server without shards.
	t.Run("drained", func(t *testing.T) { reinstallLastFounder(t, true) })
}

func reinstallLastFounder(t *testing.T, isDrained bool) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}, Arguments: []string{"--set", `storage.dead_server_timeout="30s"`}})
	reinstalled := cluster.Nodes[4]
	for _, replaced := range cluster.Nodes[:4] {
		cluster.StartNewServer("node", "replace", fmt.Sprint(replaced.ID))
		cluster.Run("node", "remove", fmt.Sprint(replaced.ID))
		if replaced.IsRunning() {
			replaced.Kill()
		}
	}
	if isDrained {
		cluster.StartNewServer("node", "add", "--failure-domain", reinstalled.FailureDomain)
		cluster.Run("node", "drain", fmt.Sprint(reinstalled.ID))
	}
	cluster.WaitUntilHealthy()
	reinstalled.Kill()
	reinstalled.EmptyDataDir()
	settings := reinstalled.LoadConfig()
	require.NoError(t, os.Remove(settings.CatalogPath()))
	reinstalled.Restart()
	reinstalled.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	cluster.WaitUntilHealthy()
}
