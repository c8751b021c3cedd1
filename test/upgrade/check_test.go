package upgrade

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestUpgradeRefusesAGatewayThatHasJustStopped(t *testing.T) {
	t.Parallel()
	cluster := startReleaseOf(t, kv.Format3, "")
	for _, process := range cluster.Processes() {
		restartWith(process, harness.Binary(t))
	}
	harness.WaitUntil(t, "every process has reported its build", func() error {
		if result := cluster.Execute("cluster", "upgrade", "--check"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	cluster.Gateways[0].Kill()
	require.Contains(t, cluster.Execute("cluster", "upgrade").Stderr, "gateway 1 (does not report)")
}
