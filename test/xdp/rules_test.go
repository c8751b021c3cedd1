package xdp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestRulesAndTopApplyToXDP(t *testing.T) {
	harness.RunInNamespace(t, true, func() {
		f := newFixture(t)
		f.waitUntilXDPAnswers("192.0.2.53", "198.51.100.1")
		f.cluster.Run("rule", "add", "--network", "198.51.100.0/24", "--type", "MX")
		f.cluster.Run("rule", "add", "--suffix", "ns1.example", "--action", "truncate", "--yes")
		harness.WaitUntil(t, "top shows the client, and the server has the rules", func() error {
			if output := f.cluster.Run("top"); !strings.Contains(output, "198.51.100.0/24") || f.server.ReadMetric("stripedns_dns_rules") != 2 {
				return fmt.Errorf("top prints %s", output)
			}
			return nil
		})
		require.Contains(t, f.runClient("dig @192.0.2.53 -b 198.51.100.1 +tries=1 +timeout=1 www.example MX; true", "sh"), "timed out")
		require.Contains(t, f.runClient("", "dig", "@192.0.2.53", "+ignore", "+timeout=10", "ns1.example"), " tc ")
		require.GreaterOrEqual(t, f.server.ReadMetric("stripedns_dns_rule_matches_total"), 2.0)
		f.waitUntilXDPAnswers("192.0.2.53", "198.51.100.1")
	})
}
