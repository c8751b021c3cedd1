//go:build knownbugs

package cells_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The servers share one network namespace, so only the first lists the anycast address. A command that names the omitted address passes too.
func TestKnownBugN624ReplacementLacksTheAnycastAddress(t *testing.T) {
	cluster := startCluster(t, 0, 0)
	nodes := cluster.ReserveNodes(6)
	anycastAddress := fmt.Sprint("127.0.53.53:", harness.ReservePorts(t, 1))
	text := strings.Replace(harness.FormatCell("tokyo", nodes[:5]), "dns = [", fmt.Sprintf("dns = [%q, ", anycastAddress), 1)
	replaced := cluster.AddCellServers(text)[0]
	require.Contains(t, fmt.Sprint(replaced.LoadConfig().DNS), anycastAddress)
	replaced.Kill()

	result := cluster.Execute("node", "replace", fmt.Sprint(replaced.ID), "--address", "127.0.2.6", "--http", nodes[5].HTTP, "--peer", nodes[5].Peer)
	if strings.Contains(result.Stdout+result.Stderr, anycastAddress) {
		return
	}
	require.Zero(t, result.ExitCode, result.Stderr)
	settings, err := os.ReadFile(filepath.Join(cluster.Directory, "node11", "config.toml"))
	require.NoError(t, err)
	require.Contains(t, string(settings), anycastAddress, "N624: the configuration of the replacement")
}
