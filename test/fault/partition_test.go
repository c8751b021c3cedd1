package fault_test

import (
	"context"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

const (
	// All processes share one address and use ephemeral ports, so a packet is identified by the
	// group ID of its socket: baseGroupID plus the index of the process.
	baseGroupID = 61_000
)

// runInNamespace runs the calling test again in a new network namespace, and there runs the scenario.
func runInNamespace(t *testing.T, options scenarioOptions, injectFaults func(*scenario)) {
	for _, program := range []string{"nft", "setpriv"} {
		harness.RequireProgram(t, program)
	}
	harness.RunInNamespace(t, !options.isExclusive, func() {
		runScenario(t, options, func(s *scenario) { s.trackFlows(); injectFaults(s); s.healNetwork() })
	})
}

// trackFlows restarts each process with its own group ID, and keeps a set of the flows it sends on.
// Packets are dropped on input, because a drop on output gives the sender an error.
func (s *scenario) trackFlows() {
	var sets, rules strings.Builder
	for i := range s.Processes() {
		fmt.Fprintf(&sets, "set flows%d { type inet_proto . inet_service . inet_service; flags dynamic; size 1000000; }\n", i)
		fmt.Fprintf(&rules, "meta skgid %d add @flows%d { meta l4proto . th sport . th dport }\n", baseGroupID+i, i)
	}
	harness.RunProgram(s.t, fmt.Sprintf(`table ip fault {
%s
counter dropped {}
chain output { type filter hook output priority 0; meta l4proto != { tcp, udp } accept
%s}
chain input { type filter hook input priority 0; }
}
`, &sets, &rules), "nft", "-f", "-")
	for _, process := range s.Processes() {
		s.restartWithGroupID(process)
	}
	s.WaitUntilHealthy()
}

func (s *scenario) restartWithGroupID(process *harness.Process) {
	groupID := fmt.Sprint(baseGroupID + slices.Index(s.Processes(), process))
	prefix := []string{harness.RequireProgram(s.t, "setpriv"), "--regid", groupID, "--clear-groups", "--pdeathsig", "keep"}
	process.Command = slices.Concat(prefix, process.Command)
	process.Restart()
}

// dropPackets drops percent of the packets that senders send to receivers. Clients are not affected.
func (s *scenario) dropPackets(senders, receivers []*harness.Process, percent int) {
	s.logFault(fmt.Sprintf("drop %d%% from %v to", percent, listAddresses(senders)), receivers...)
	var rules strings.Builder
	for _, sender := range senders {
		for _, receiver := range receivers {
			matches := []string{fmt.Sprintf("meta l4proto . th dport . th sport @flows%d", slices.Index(s.Processes(), receiver))}
			if receiver.Peer != "" {
				matches = append(matches, fmt.Sprintf("th dport %d", netip.MustParseAddrPort(receiver.Peer).Port()))
			}
			for _, match := range matches {
				fmt.Fprintf(&rules, "add rule ip fault input meta l4proto . th sport . th dport @flows%d %s numgen random mod 100 <= %d counter name dropped drop\n",
					slices.Index(s.Processes(), sender), match, percent-1)
			}
		}
	}
	harness.RunProgram(s.t, rules.String(), "nft", "-f", "-")
}

// dropDatagramsToServers needs one rule. Those of dropPackets would take most of the CPU time of a large cluster.
func (s *scenario) dropDatagramsToServers(percent int) {
	s.logFault(fmt.Sprintf("drop %d%% of the datagrams to", percent), s.listServers()...)
	var ports []string
	for _, node := range s.listServers() {
		ports = append(ports, fmt.Sprint(netip.MustParseAddrPort(node.Peer).Port()))
	}
	harness.RunProgram(s.t, fmt.Sprintf("add rule ip fault input udp dport { %s } numgen random mod 100 < %d counter name dropped drop\n",
		strings.Join(ports, ", "), percent), "nft", "-f", "-")
}

func (s *scenario) healNetwork() {
	harness.RunProgram(s.t, "", "nft", "flush", "chain", "ip", "fault", "input")
	if counter := harness.RunProgram(s.t, "", "nft", "list", "counter", "ip", "fault", "dropped"); !regexp.MustCompile(`packets [1-9]`).MatchString(counter) {
		s.t.Fatalf("the rules dropped no packet: %s", counter)
	}
}

// splitProcesses returns two failure domains of the core and of each cell with one gateway, and the other processes.
func (s *scenario) splitProcesses() (minority, majority []*harness.Process) {
	minority = append(s.extendToCells(s.chooseDomains(2)), s.Gateways[0])
	return minority, slices.DeleteFunc(s.Processes(), func(process *harness.Process) bool { return slices.Contains(minority, process) })
}

func TestMinorityPartition(t *testing.T) {
	runInNamespace(t, scenarioOptions{}, func(s *scenario) {
		for round := range s.scaleRounds(3) {
			minority, majority := s.splitProcesses()
			// Both directions, then each alone.
			if round%3 != 1 {
				s.dropPackets(minority, majority, 100)
			}
			if round%3 != 2 {
				s.dropPackets(majority, minority, 100)
			}
			if round%3 == 0 {
				s.expectNoService(minority)
			}
			s.waitForUpdates()
			origin := fmt.Sprintf("zone%d.test.", round)
			s.runZoneLifecycle(origin, listAddresses(s.Processes()))
			s.healNetwork()
			s.WaitUntilHealthy()
		}
	})
}

func injectRandomPartitions(s *scenario) {
	for range s.scaleRounds(3) {
		images := s.copyMachines()
		for range 1 + s.random.IntN(4) {
			order := s.random.Perm(domainCount)
			senders := append(harness.SelectDomains(s.listServers(), order[:1+s.random.IntN(2)]...), s.Gateways[0])
			receivers := append(harness.SelectDomains(s.listServers(), order[2:3+s.random.IntN(3)]...), s.Gateways[1])
			percent := []int{100, 100, 30}[s.random.IntN(3)]
			if s.dropPackets(senders, receivers, percent); s.random.IntN(2) == 0 {
				s.dropPackets(receivers, senders, percent)
			}
			s.sleepUpTo(2 * time.Second)
		}
		s.injectRandomFaults(8, images)
		s.healNetwork()
		s.WaitUntilHealthy()
	}
}

func TestRandomPartitionsOf5Servers(t *testing.T) {
	runInNamespace(t, scenarioOptions{}, injectRandomPartitions)
}

func TestRandomPartitionsOf15Servers(t *testing.T) {
	runInNamespace(t, scenarioOptions{nodeCount: 15}, injectRandomPartitions)
}

// Loss separates steps that otherwise coincide: the pins of one transfer, and the members' applies.
func TestTransfersAndLookupsDuringPacketLoss(t *testing.T) {
	const transfersPerRound, lossPercent, serverLossDuration = 20, 15, 10 * time.Second
	runInNamespace(t, scenarioOptions{}, func(s *scenario) {
		var transferCount atomic.Int32
		stopTransfers := s.startBackground(len(s.Gateways), func(_ context.Context, workerIndex int) {
			if s.recorder.RecordSnapshot(func() ([]dns.RR, error) { return s.transferZone(s.Gateways[workerIndex].DNS) }) == nil {
				transferCount.Add(1)
			}
			time.Sleep(200 * time.Millisecond)
		})
		for range s.scaleRounds(1) {
			s.dropPackets(s.Gateways, s.Nodes, lossPercent)
			stopCount := transferCount.Load() + transfersPerRound
			harness.WaitUntil(s.t, "transfers complete", func() error {
				if count := transferCount.Load(); count < stopCount {
					return fmt.Errorf("transfer count is %d, expected %d", count, stopCount)
				}
				return nil
			})
			s.healNetwork()
			// With every server affected, only safety is promised.
			s.dropPackets(s.listServers(), s.listServers(), lossPercent)
			time.Sleep(serverLossDuration)
			s.healNetwork()
			s.waitForUpdates()
		}
		stopTransfers()
	})
}
