package fault_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

func (s *scenario) waitForEvacuation(victim *harness.Process) {
	s.t.Helper()
	start := time.Now()
	harness.WaitUntil(s.t, "the failed server holds no shard", func() error {
		status, err := s.TryReadStatus()
		if err == nil && len(s.Cells) > 0 && status.Servers[slices.Index(s.Nodes, victim)].ShardCount == 0 {
			s.restore(s.ListCellServers()...) // The cells lack two failure domains during the moves.
		}
		if err == nil && (!status.Healthy || status.Servers[slices.Index(s.Nodes, victim)].ShardCount > 0) {
			return fmt.Errorf("%d unhealthy shards", len(status.UnhealthyShards))
		}
		return err
	})
	s.t.Logf("healthy %v after the failure", time.Since(start))
}

// Half of each domain fails, one server after another. Without moves, one of the two groups would lose its quorum.
func TestSpreadingAttackLeavesEveryNameAvailable(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		for _, domain := range s.random.Perm(domainCount) {
			victim := s.Domains(domain)[s.random.IntN(2)]
			s.killOrPause(victim)
			s.waitForEvacuation(victim)
			s.waitForUpdates()
		}
		s.readAll()
		s.restoreAll()
		s.WaitUntilHealthy()
	})
}

func TestAnnouncedRestartMovesNothing(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		s.waitForUpdates()
		s.logFault("stop", s.Nodes[0])
		s.Nodes[0].Stop()
		time.Sleep(7 * time.Second)
		status, err := s.TryReadStatus()
		require.NoError(s.t, err)
		require.GreaterOrEqual(s.t, status.Servers[0].ShardCount, 10)
		s.Nodes[0].Restart()
		s.WaitUntilHealthy()
	})
}

// Neither random loss nor the loss of a whole domain's datagrams moves anything. A server that receives no datagram
// is replaced, although its connections work.
func TestServerWithoutDatagramsIsEvacuated(t *testing.T) {
	runInNamespace(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		s.dropDatagramsToServers(30)
		dropDatagrams := func(servers ...*harness.Process) {
			s.logFault("drop the datagrams to", servers...)
			harness.RunProgram(s.t, fmt.Sprintf("add rule ip fault input udp dport %s counter name dropped drop\n", formatPeerPorts(servers)),
				"nft", "-f", "-")
		}
		dropDatagrams(s.extendToCells(s.Domains(1))...)
		time.Sleep(8 * time.Second)
		require.Zero(s.t, s.sumMetric(s.Nodes, "stripedns_evacuations_total"))
		s.healNetwork()
		dropDatagrams(s.Nodes[0])
		s.waitForEvacuation(s.Nodes[0])
		s.waitForUpdates()
	})
}

// Every member of the metadata group is replaced while a gateway is paused, so it knows no running member of that group.
func TestOutdatedGatewayFindsTheMovedMetadataGroup(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		gateway := s.Gateways[0]
		s.pause(gateway)
		status, err := s.TryReadStatus()
		require.NoError(s.t, err)
		for _, id := range status.MetadataGroup {
			victim := s.Nodes[id-1]
			s.killOrPause(victim)
			s.waitForEvacuation(victim)
		}
		s.restore(gateway)
		start := time.Now()
		ctx, cancel := context.WithTimeout(s.t.Context(), rereadTimeout)
		defer cancel()
		require.NoError(s.t, s.recorder.ReadAll(ctx, listAddresses(s.Gateways[:1])))
		s.t.Logf("the gateway read every name %v after it resumed", time.Since(start))
		s.waitForUpdates()
		s.restoreAll()
		s.WaitUntilHealthy()
	})
}

// Every member of the metadata group is replaced while the gateways are paused, so they know no running member of that group.
// Each gateway's first lookups must succeed.
func TestOutdatedGatewaysFailNoFirstLookup(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 10, isExclusive: true}, func(s *scenario) {
		// One gateway has reads in progress, and the other is idle.
		s.pause(s.Gateways[0])
		s.stopLoad()
		s.pause(s.Gateways[1])
		s.resumeLoad()
		status, err := s.TryReadStatus()
		require.NoError(s.t, err)
		for _, id := range status.MetadataGroup {
			victim := s.Nodes[id-1]
			s.pause(victim)
			s.waitForEvacuation(victim)
		}
		for index, gateway := range s.Gateways {
			s.restore(gateway)
			start := time.Now()
			require.Empty(s.t, s.recorder.ReadEachOnce([]string{gateway.DNS}), "failed lookups at gateway %d", index)
			s.t.Logf("gateway %d read every name %v after it resumed", index, time.Since(start))
		}
		s.waitForUpdates()
		s.restoreAll()
		s.WaitUntilHealthy()
	})
}

func TestAttackThatShiftsBetweenDomainsMovesNothing(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		// The servers offer only once they have run for some seconds.
		time.Sleep(5 * time.Second)
		for round, seconds := range []time.Duration{2, 2, 10, 3, 2} {
			targets := s.Domains(2*round%domainCount, (2*round+1)%domainCount)
			s.pause(targets...)
			time.Sleep(seconds * time.Second)
			s.restoreAll()
		}
		s.WaitUntilHealthy()
		require.Zero(s.t, s.sumMetric(s.Nodes, "stripedns_evacuations_total"))
	})
}

// limitPeerBandwidth sends all packets between the processes through one queue, which holds 0.7 s of its bit rate.
func (s *scenario) limitPeerBandwidth(bitsPerSecond int) (removeLimit func()) {
	s.logFault(fmt.Sprintf("limit to %d bits a second", bitsPerSecond), s.Processes()...)
	harness.RunProgram(s.t, fmt.Sprintf(`qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate %dbit
qdisc add dev lo parent 1:1 bfifo limit %d
`, bitsPerSecond, bitsPerSecond/8*7/10), "tc", "-batch", "-")
	harness.RunProgram(s.t, fmt.Sprintf(`add rule ip fault output th dport %s meta priority set 1:1
add rule ip fault output th sport %[1]s meta priority set 1:1
`, formatPeerPorts(s.listServers())), "nft", "-f", "-")
	return func() {
		statistics := harness.RunProgram(s.t, "", "tc", "-statistics", "qdisc", "show", "dev", "lo")
		require.Regexp(s.t, `dropped [1-9]`, statistics, "the queue was never full")
		harness.RunProgram(s.t, "", "tc", "qdisc", "delete", "dev", "lo", "root")
	}
}

// A saturated network moves nothing. Once it recovers, serials continue and a failed server is evacuated.
func TestSaturatedNetworkMovesNothing(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "tc")
	runInNamespace(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		s.followSerials(nil, func(serials *history.Serials) {
			// The servers offer only once they have run for some seconds.
			time.Sleep(5 * time.Second)
			start := s.sumMetric(s.Nodes, "stripedns_evacuations_total")
			removeLimit := s.limitPeerBandwidth(1_000_000)
			time.Sleep(15 * time.Second)
			removeLimit()
			s.waitForUpdates()
			s.waitForSerials(serials)
			assert.Equal(s.t, start, s.sumMetric(s.Nodes, "stripedns_evacuations_total"), "evacuations")
			victim := s.Nodes[s.random.IntN(len(s.Nodes))]
			s.dropPackets(s.Processes(), []*harness.Process{victim}, 100)
			s.waitForEvacuation(victim)
			s.healNetwork()
		})
	})
}
