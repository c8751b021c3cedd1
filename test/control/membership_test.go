package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

const fillerCount = 2000

func waitForShardCount(t *testing.T, cluster *harness.Cluster, server kv.ServerID, minimum, maximum int) {
	t.Helper()
	start := time.Now()
	harness.WaitUntil(t, "the slots have moved", func() error {
		status := getStatus(t, cluster)
		var described clusterstatus.ServerStatus
		for _, candidate := range status.Servers {
			if candidate.ID == server {
				described = candidate
			}
		}
		if !status.Healthy || described.ShardCount < minimum || described.ShardCount > maximum {
			return fmt.Errorf("server %d is %+v; %d moves due; unhealthy: %+v", server, described, status.PendingMoveCount, status.UnhealthyShards)
		}
		return nil
	})
	t.Logf("server %d has %d to %d shards after %v", server, minimum, maximum, time.Since(start))
}

func checkFillers(process *harness.Process) {
	for index := range fillerCount {
		process.ExpectAnswer(fmt.Sprintf("filler%d.%s", index, origin), dns.TypeTXT, fmt.Sprintf(`"%d"`, index))
	}
}

func TestAddDrainAndRemoveUnderLoad(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{makeCounterZone(fillerCount)}})
	load := startCounterLoad(t, cluster.Processes()[1:])
	added := cluster.StartNewServer("node", "add", "--failure-domain", "fd0")
	waitForShardCount(t, cluster, added.ID, 5, 5)
	load.checkExport(cluster)
	cluster.Run("node", "remove", "1")
	waitForShardCount(t, cluster, added.ID, 11, 11)
	if failedLookupCount, unknownCount := load.finish(cluster); failedLookupCount+unknownCount > 0 {
		t.Errorf("%d lookups and %d updates failed, expected none", failedLookupCount, unknownCount)
	}
	harness.KillAll(cluster.Nodes[:3]...)
	checkFillers(added)
}

// TestReplaceEveryServer leaves a paused gateway with a map in which only one server still exists.
func TestReplaceEveryServer(t *testing.T) {
	cluster := harness.Start(t, harness.Options{GatewayCount: 2, Zones: []string{makeCounterZone(fillerCount)}})
	outdated := cluster.Gateways[1]
	outdated.Pause()
	load := startCounterLoad(t, cluster.Gateways[:1])
	for index, replaced := range cluster.Nodes[:5] {
		if index%2 == 1 {
			replaced.Kill()
		}
		replacement := cluster.StartNewServer("node", "replace", fmt.Sprint(replaced.ID))
		waitForShardCount(t, cluster, replacement.ID, 11, 11)
		if index < 4 {
			cluster.Run("node", "remove", fmt.Sprint(replaced.ID))
			if replaced.IsRunning() {
				replaced.Kill()
			}
		}
	}
	if failedLookupCount, _ := load.finish(cluster); failedLookupCount > 0 {
		t.Errorf("%d lookups failed, expected none", failedLookupCount)
	}
	outdated.Resume()
	outdated.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	checkFillers(outdated)
}

func TestSlotsLeaveADeadServerAndReturn(t *testing.T) {
	cluster := harness.Start(t, harness.Options{
		NodeCount: 10, Zones: []string{makeCounterZone(fillerCount)}, Arguments: []string{"--set", `storage.dead_server_timeout="2s"`},
	})
	load := startCounterLoad(t, cluster.Gateways)
	dead := cluster.Node(connect(t, cluster).Catalog.GetState().Groups[kv.CatalogShard].Servers[0])
	dead.Kill()
	waitForShardCount(t, cluster, dead.ID, 0, 0)
	load.checkExport(cluster)
	dead.Restart()
	waitForShardCount(t, cluster, dead.ID, 10, 10)
	if failedLookupCount, _ := load.finish(cluster); failedLookupCount > 0 {
		t.Errorf("%d lookups failed, expected none", failedLookupCount)
	}
	harness.KillAll(cluster.Domains(1, 2)...)
	checkFillers(cluster.Gateways[0])
}

// Regrouping moves several members of one shard in turn, through placements with uneven shares.
func TestRegroupUnderLoad(t *testing.T) {
	cluster := harness.Start(t, harness.Options{
		NodeCount: 10, Zones: []string{makeCounterZone(fillerCount)}, Arguments: []string{"--groups-per-server", "2"},
	})
	load, session := startCounterLoad(t, cluster.Gateways), connect(t, cluster)
	cluster.Run("cluster", "regroup", "--groups-per-server", "1")
	harness.WaitUntil(t, "2 distinct groups are recorded", func() error {
		state, err := session.Catalog.Refresh(t.Context())
		if err == nil && placement.CountDistinct(state.Groups) != 2 {
			err = fmt.Errorf("there are %d", placement.CountDistinct(state.Groups))
		}
		return err
	})
	waitForShardCount(t, cluster, 1, 10, 11)
	if failedLookupCount, _ := load.finish(cluster); failedLookupCount > 0 {
		t.Errorf("%d lookups failed, expected none", failedLookupCount)
	}
	checkFillers(cluster.Gateways[0])
}
