//go:build knownbugs

package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// About half of the names of each zone lie in intact shards. A zone fails if its probe key lies in a recovered one, hence the many zones.
func TestKnownBugN733NewZoneRefusesEveryUpdateAfterARecovery(t *testing.T) {
	const zoneCount, nameCount = 24, 30
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone}})
	status, err := cluster.TryReadStatus()
	require.NoError(t, err)
	lost := slices.Clone(cluster.Nodes)
	for _, id := range status.MetadataGroup {
		lost = slices.DeleteFunc(lost, func(node *harness.Process) bool { return node == cluster.Node(id) })
	}
	harness.KillAll(lost...)
	for _, node := range lost {
		node.EmptyDataDir()
		node.Restart()
	}
	var result harness.Result
	harness.WaitUntil(t, "the shards are recovered", func() error {
		if result = cluster.Execute("shard", "recover", "--accept-data-loss"); !strings.Contains(result.Stdout, "refuse DNS updates") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	require.LessOrEqual(t, strings.Count(result.Stdout, ": recovered "), status.ShardCount*2/3, "expected intact shards: %s", result.Stdout)
	for zoneIndex := range zoneCount {
		zone, acknowledgedCount := fmt.Sprintf("new%d.", zoneIndex), 0
		cluster.ImportZone(strings.ReplaceAll(harness.ExampleZone, "example.", zone))
		for index := 0; index < nameCount && acknowledgedCount == 0; index++ {
			if cluster.Gateways[0].Update(harness.NewReplacement(t, zone, fmt.Sprintf("n%d.%s 300 A 192.0.2.1", index, zone))) == dns.RcodeSuccess {
				acknowledgedCount++
			}
		}
		require.NotZero(t, acknowledgedCount, "N733: zone %s refuses the updates of its intact shards", zone)
	}
}
