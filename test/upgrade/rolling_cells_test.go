package upgrade

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestRollingUpgradeWithCellsFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Binary: harness.BuildRelease(t, kv.Format4), GatewayCount: 1, CellCount: 2, Zones: []string{formatHostZone(registryRecords)},
	})
	ds := runRelease(t, cluster, "zone", "sign", "example.", "--denial", "nsec3-opt-out")
	first, second := cluster.Cells[0], cluster.Cells[1]
	upgrade := func(processes ...*harness.Process) {
		for _, process := range processes {
			restartWith(process, harness.Binary(t))
			process.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
			cluster.WaitUntilHealthy()
		}
	}
	runUnderLoad(t, first[4], second[4], func() {
		upgrade(cluster.Nodes...)
		upgrade(first[:4]...)
		upgrade(second[:4]...)
	})
	runUnderLoad(t, first[0], second[0], func() {
		upgrade(first[4], second[4], cluster.Gateways[0])
		upgradeCluster(t, cluster)
		upgrade(cluster.Nodes[0], first[1])
	})
	for _, server := range cluster.ListCellServers() {
		for index := range hostCount {
			require.NoError(t, checkHost(server, index))
		}
	}
	validateZone(t, cluster, ds)
}
