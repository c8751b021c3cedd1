//go:build knownbugs

package control_test

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestKnownBugN61GatewayKnowsNoPresentServer(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway := cluster.Gateways[0]
	gateway.Kill()
	for _, replaced := range cluster.Nodes[:5] {
		cluster.StartNewServer("node", "replace", fmt.Sprint(replaced.ID))
		cluster.Run("node", "remove", fmt.Sprint(replaced.ID))
		if replaced.IsRunning() {
			replaced.Kill()
		}
	}
	cluster.Nodes[5].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	gateway.Restart()
	testutil.WaitUntil(t, "the gateway answers", func() bool { return gateway.CheckAnswer("www.example.", dns.TypeA, "192.0.2.1") == nil })
}
