package fault_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

func formatPeerPorts(servers []*harness.Process) string {
	var ports []string
	for _, server := range servers {
		ports = append(ports, fmt.Sprint(netip.MustParseAddrPort(server.Peer).Port()))
	}
	return "{ " + strings.Join(ports, ", ") + " }"
}

// The gateways reach every server, but the datagrams of their relays reach only two failure domains.
func TestGatewaysWithCutOffRelays(t *testing.T) {
	skipUnlessLongRun(t)
	options := scenarioOptions{nodeCount: 20}
	options.prepare = func(s *scenario, options *history.Options) {
		options.Addresses, options.Networks = listAddresses(s.Gateways), []history.Network{history.UDP}
	}
	runInNamespace(t, options, func(s *scenario) {
		defer s.sendQueries(s.Gateways, history.BusyRate, s.recorder.ChooseHotName)()
		s.waitForIncrease(s.Gateways, "stripedns_relayed_reads_total", 1000)
		minority, start := s.Domains(0, 1), s.recorder.GetElapsed()
		s.logFault("drop the datagrams to the other domains from", minority...)
		harness.RunProgram(t, fmt.Sprintf("add rule ip fault input udp sport %s udp dport %s counter name dropped drop\n",
			formatPeerPorts(minority), formatPeerPorts(s.Domains(2, 3, 4))), "nft", "-f", "-")
		harness.WaitUntil(t, "the relays report that they are cut off", func() error {
			if count := s.sumMetric(minority, "stripedns_cut_off_notices_total"); count < 1000 {
				return fmt.Errorf("notice count is %v, expected 1000", count)
			}
			return nil
		})
		s.waitForUpdates()
		end := s.recorder.GetElapsed()
		s.finalChecks = append(s.finalChecks, func() error {
			for _, operation := range s.listOperationsSince(start) {
				if operation.Kind == history.Lookup && operation.Call < end && operation.Outcome != history.Succeeded {
					return fmt.Errorf("a lookup failed during the partition: %+v", operation)
				}
			}
			return nil
		})
	})
}
