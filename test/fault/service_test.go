package fault_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// dropPeerDatagrams drops the datagrams that the cluster sends to receiver, and leaves its TCP connections.
func (s *scenario) dropPeerDatagrams(receiver *harness.Process) {
	s.logFault("drop the peers' datagrams to", receiver)
	harness.RunProgram(s.t, fmt.Sprintf(`add rule ip fault input udp dport %d counter name dropped drop
add rule ip fault input meta l4proto udp meta l4proto . th dport . th sport @flows%d counter name dropped drop
`, netip.MustParseAddrPort(receiver.Peer).Port(), slices.Index(s.Processes(), receiver)), "nft", "-f", "-")
}

// findSequencer returns a server other than excluded that runs the sequencer.
func (s *scenario) findSequencer(excluded *harness.Process) (found *harness.Process) {
	harness.WaitUntil(s.t, "a server runs the sequencer", func() error {
		for _, found = range s.Nodes {
			if found == excluded || !slices.Contains(s.listLive(), found) {
				continue
			}
			// A server that is starting has no metrics yet.
			if delay, err := found.TryReadMetric("stripedns_sequencer_delay_seconds"); err == nil && delay > 0 {
				return nil
			}
		}
		return fmt.Errorf("none of %d servers does", len(s.Nodes))
	})
	return found
}

// The killed gateways leave transactions in the shards that the faulty servers lead.
func TestSerialsContinueBesidePartlyConnectedServers(t *testing.T) {
	runInNamespace(t, scenarioOptions{}, func(s *scenario) {
		s.followSerials(nil, func(serials *history.Serials) {
			var faulty *harness.Process
			for _, gateway := range s.Gateways {
				faulty = s.findSequencer(faulty)
				s.dropPeerDatagrams(faulty)
				s.waitForUpdates()
				s.kill(gateway)
				s.waitForSerials(serials)
			}
			s.healNetwork()
		})
	})
}

// All services start on the same server. It then reaches only the metadata group.
func TestDrainContinuesBesideAPartlyConnectedController(t *testing.T) {
	runInNamespace(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		faulty := s.findSequencer(nil)
		var otherGroup []*harness.Process
		for index := 0; otherGroup == nil || slices.Contains(otherGroup, faulty); index++ {
			otherGroup = s.Locate(fmt.Sprintf("name%d.%s", index, loadZone))
		}
		// The receiver of the moves is not the faulty server, which is in another failure domain.
		drained := otherGroup[(slices.Index(s.Nodes, faulty)+1)%domainCount]
		s.dropPackets([]*harness.Process{faulty}, otherGroup, 100)
		s.Run("node", "drain", fmt.Sprint(drained.ID))
		s.healNetwork()
		s.Run("node", "drain", "--cancel", fmt.Sprint(drained.ID))
	})
}

func TestStatusNamesAServiceThatStallsEverywhere(t *testing.T) {
	t.Parallel()
	primary, cluster := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN test.\n@ 60 SOA ns. admin 1 1 1 86400 60\n@ NS ns.\n"}}), harness.Start(t, harness.Options{})
	keyFile := harness.WriteFile(t, "primary.key", fmt.Sprintf("key admin. { algorithm hmac-sha256; secret %q; };", primary.File.TSIG.Secret))
	cluster.Run("zone", "import", "--origin", "test.", "--from-primary", primary.Gateways[0].DNS, "--key-file", keyFile, "--follow")
	primary.Stop()
	harness.WaitUntil(t, "status reports the follower", func() error {
		if status := cluster.Execute("status").Stdout; !strings.Contains(status, "the follower makes no progress") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
}
