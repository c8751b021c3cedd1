package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

// A second administrator's copy of the cluster file lacks the serial number of the rotated certificate.
func TestGatewayRemovalWithAnOutdatedClusterFile(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway, outdated := cluster.Gateways[0], testutil.RequireValue(os.ReadFile(cluster.Path()))
	restoreFile := func() { require.NoError(t, os.WriteFile(cluster.Path(), outdated, 0o600)) }
	cluster.Run("cert", "rotate", gateway.LoadConfig().Credentials)
	gateway.Restart()
	gateway.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	restoreFile()
	cluster.Run("node", "remove", "--gateway", "1")
	harness.WaitUntil(t, "the gateway fails its lookups", func() error {
		response, err := harness.Exchange("udp", gateway.DNS, new(dns.Msg).SetQuestion("example.", dns.TypeSOA), nil)
		if err != nil || response.Rcode != dns.RcodeServerFailure {
			return fmt.Errorf("response is %v and error %w", response, err)
		}
		return nil
	})
	for _, expected := range []string{"gateway2", "gateway3"} {
		output := cluster.Run("node", "add", "--gateway", "--dns", "127.0.0.1:5300", "--http", "127.0.0.1:5301", "--dir", t.TempDir())
		require.Contains(t, output, expected)
		restoreFile()
	}
}
