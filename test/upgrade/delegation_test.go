package upgrade_test

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// The previous release refuses to remove the zone cut at a split point of a signed zone. The command and the gateway
// of this build must therefore split no delegation while its servers run.
func TestPreviousReleaseRemovesDelegationsWithManyHosts(t *testing.T) {
	t.Parallel()
	const hostCount = 60
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format2), GatewayCount: 1})
	gateway := cluster.Gateways[0]
	gateway.Kill()
	gateway.Command[0] = harness.Binary(t)
	gateway.Restart()
	cluster.ImportZone(fmt.Sprintf("$ORIGIN example.\n$TTL 60\n@ SOA ns.invalid. admin 1 60 60 60 60\n@ NS ns.invalid.\n"+
		"imported NS ns.invalid.\n$GENERATE 1-%d host$.imported A 192.0.2.1\n", hostCount))
	cluster.Run("zone", "sign", "example.")
	records := []string{"added.example. 60 NS ns.invalid."}
	for index := range hostCount {
		records = append(records, fmt.Sprintf("host%d.added.example. 60 A 192.0.2.1", index))
	}
	gateway.WaitUntilAnswer("example.", dns.TypeNS, "ns.invalid.")
	gateway.SetRecords("example.", records...)
	// This update would wait for the split.
	gateway.SetRecords("example.", "host0.added.example. 60 A 192.0.2.2")

	for _, name := range []string{"imported.example.", "added.example."} {
		removal := new(dns.Msg).SetUpdate("example.")
		removal.RemoveRRset(harness.ParseRecords(t, name+" 60 NS ns.invalid."))
		assert.Equal(t, dns.RcodeSuccess, cluster.Nodes[0].Update(removal), name)
	}
}
