package control_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestNarrowZonesUseAllShardsAfterTheFleetHasGrown(t *testing.T) {
	const records = "@ 60 SOA ns.other. admin 1 1 1 86400 60\n@ NS ns.other.\nwww A 192.0.2.1\n"
	primary := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN followed.\n" + records}})
	primary.Run("zone", "access", "followed.", "--unsigned-transfer-from", "127.0.0.0/8")
	cluster := harness.Start(t, harness.Options{
		Zones: []string{makeCounterZone(fillerCount), "$ORIGIN signed.\n" + records}, HasNarrowZones: true,
	})
	cluster.Run("zone", "sign", "signed.")
	cluster.Run("zone", "import", "--origin", "followed.", "--from-primary", primary.Gateways[0].DNS, "--follow")
	gateway, apexes := cluster.Gateways[0], []string{origin, "signed.", "followed."}
	expectedKeys := harness.ListData(gateway.Query("signed.", dns.TypeDNSKEY).Answer)
	for _, apex := range apexes {
		require.True(t, cluster.IsNarrowZone(apex), apex)
	}

	load := startCounterLoad(t, cluster.Gateways)
	cluster.AddGroup()
	cluster.WaitUntilTwoGroupsAreBalanced()
	cluster.WaitUntilWide(apexes...)
	failedLookupCount, _ := load.finish(cluster)
	require.Zero(t, failedLookupCount)
	checkFillers(gateway)
	gateway.ExpectAnswer("www.signed.", dns.TypeA, "192.0.2.1")
	gateway.ExpectAnswer("signed.", dns.TypeDNSKEY, expectedKeys...)
	gateway.ExpectAnswer("www.followed.", dns.TypeA, "192.0.2.1")
	require.Equal(t, primary.Gateways[0].ReadSerial("followed."), gateway.ReadSerial("followed."))
}
