package fault_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// sendQueries sends up to rate queries a second to each of frontEnds until stop is called, and ignores the responses.
func (s *scenario) sendQueries(frontEnds []*harness.Process, rate int, chooseName func() string) (stop func()) {
	addresses := listAddresses(frontEnds)
	return s.startBackground(len(addresses), func(ctx context.Context, workerIndex int) {
		if err := history.SendQueries(ctx, addresses[workerIndex], rate, chooseName); err != nil {
			s.t.Error(err)
			<-ctx.Done()
		}
	})
}

// waitForIncrease waits until the counter called name has risen by increase in each of processes.
func (s *scenario) waitForIncrease(processes []*harness.Process, name string, increase float64) {
	s.t.Helper()
	starts := make([]float64, len(processes))
	for index, process := range processes {
		s.waitForMetric(process, name, func(value float64) bool { starts[index] = value; return true })
	}
	for index, process := range processes {
		s.waitForMetric(process, name, func(value float64) bool { return value >= starts[index]+increase })
	}
}

// runner is runScenario or runWithPacketLoss.
type runner func(*testing.T, scenarioOptions, func(*scenario))

// runWithPacketLoss drops 3% of the packets between all processes while injectFaults runs.
func runWithPacketLoss(t *testing.T, options scenarioOptions, injectFaults func(*scenario)) {
	skipUnlessLongRun(t)
	runInNamespace(t, options, func(s *scenario) { s.dropPackets(s.Processes(), s.Processes(), 3); injectFaults(s) })
}

func TestRelayedReadsDuringFaults(t *testing.T)         { runRelayedReads(t, runScenario) }
func TestRelayedReadsDuringPacketLoss(t *testing.T)     { runRelayedReads(t, runWithPacketLoss) }
func TestFloodedFrontEndsDuringFaults(t *testing.T)     { runFloodedFrontEnds(t, runScenario) }
func TestFloodedFrontEndsDuringPacketLoss(t *testing.T) { runFloodedFrontEnds(t, runWithPacketLoss) }

// The recorded load uses only the front ends whose other queries make them relay. Those queries ask for the hot
// registers, so the recorded lookups also share reads.
func runRelayedReads(t *testing.T, run runner) {
	const relayMetric = "stripedns_relayed_reads_total"
	var frontEnds []*harness.Process
	options := scenarioOptions{nodeCount: 20}
	options.prepare = func(s *scenario, options *history.Options) {
		frontEnds = []*harness.Process{s.Gateways[0], s.Gateways[1], s.Nodes[2]}
		options.Addresses, options.Networks = listAddresses(frontEnds), []history.Network{history.UDP}
	}
	run(t, options, func(s *scenario) {
		defer s.sendQueries(frontEnds, history.BusyRate, s.recorder.ChooseHotName)()
		s.waitForIncrease(frontEnds, relayMetric, 1000)
		for range s.scaleRounds(1) {
			s.injectRandomFaults(18, s.copyMachines())
			s.WaitUntilHealthy()
			// The relays of both gateways.
			s.killOrPause(s.Domains(0, 1)...)
			s.waitForUpdates()
			s.restoreAll()
			s.waitForIncrease(frontEnds, relayMetric, 1000)
		}
		s.t.Logf("%s: since their last start, the front ends relayed %v of %v reads", s.t.Name(),
			s.sumMetric(frontEnds, relayMetric), s.sumMetric(frontEnds, "stripedns_quorum_lookups_total"))
	})
}

// Three names get most lookups at four front ends, so their groups are hot. With 12 servers in a failure domain, each
// group has 3 combiners there.
func runCombinedReads(t *testing.T, run runner) {
	const combinedMetric, hotCount, hotRate = "stripedns_combined_reads_total", 3, 1500
	skipUnlessLongRun(t)
	var frontEnds []*harness.Process
	options := scenarioOptions{nodeCount: 60, isExclusive: true}
	options.prepare = func(s *scenario, options *history.Options) {
		frontEnds = slices.Concat(s.Gateways, s.Domains(0)[:1], s.Domains(2)[:1])
		options.WildcardZone, options.ActiveHotCount, options.UpdateRate = "", hotCount, 60
		options.Addresses, options.Networks = listAddresses(frontEnds), []history.Network{history.UDP}
	}
	run(t, options, func(s *scenario) {
		defer s.sendQueries(frontEnds, hotRate, func() string { return fmt.Sprintf("hot%d.%s", rand.IntN(hotCount), loadZone) })()
		var combinedCount float64
		for range s.scaleRounds(1) {
			s.waitForIncrease(s.Gateways, combinedMetric, 1000)
			s.injectRandomFaults(12, s.copyMachines())
			s.WaitUntilHealthy()
			// The combiners and relays of both gateways.
			start := s.sumMetric(s.Gateways, combinedMetric)
			s.killOrPause(s.Domains(0, 1)...)
			s.waitForUpdates()
			s.waitForIncrease(s.Gateways, combinedMetric, 1000)
			combinedCount += s.sumMetric(s.Gateways, combinedMetric) - start
			s.restoreAll()
			s.WaitUntilHealthy()
		}
		s.t.Logf("%s: the gateways combined %v reads without their own domains; since their last start, the front ends combined %v "+
			"and relayed %v of %v", s.t.Name(), combinedCount, s.sumMetric(frontEnds, combinedMetric),
			s.sumMetric(frontEnds, "stripedns_relayed_reads_total"), s.sumMetric(frontEnds, "stripedns_quorum_lookups_total"))
	})
}

func TestCombinedReadsDuringFaults(t *testing.T) { runCombinedReads(t, runScenario) }

func TestCombinedReadsDuringPacketLoss(t *testing.T) {
	runCombinedReads(t, func(t *testing.T, options scenarioOptions, injectFaults func(*scenario)) {
		runInNamespace(t, options, func(s *scenario) { s.dropDatagramsToServers(3); injectFaults(s) })
	})
}

const (
	dropMetric = "stripedns_dns_flood_queries_total"
	// fixedCapacity is a fifth of the flood.
	fixedCapacity = "limits.lookups_per_second=1000"
)

// A flooded front end may drop a query, but its set of names must never decide an answer.
func runFloodedFrontEnds(t *testing.T, run runner) {
	runFlood(t, run, []string{fixedCapacity}, func(s *scenario, frontEnds []*harness.Process) {
		s.waitForIncrease(frontEnds, dropMetric, 5000)
	})
}

// runFlood calls waitForFlood before and after each round of faults.
func runFlood(t *testing.T, run runner, settings []string, waitForFlood func(s *scenario, frontEnds []*harness.Process)) {
	options := scenarioOptions{prepare: growSubtrees, settings: append(settings, "limits.exempt_loopback=false")}
	run(t, options, func(s *scenario) {
		frontEnds := []*harness.Process{s.Gateways[0], s.Nodes[0], s.Nodes[1]}
		s.logFault("flood", frontEnds...)
		defer s.sendQueries(frontEnds, history.BusyRate, s.recorder.ChooseAbsentName)()
		for range s.scaleRounds(1) {
			waitForFlood(s, frontEnds)
			s.injectRandomFaults(12, nil)
			s.WaitUntilHealthy()
		}
		waitForFlood(s, frontEnds)
	})
}

// A flood below the capacity is looked up.
func TestFloodWithDefaultLimitsDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	runFlood(t, runScenario, nil, func(s *scenario, frontEnds []*harness.Process) {
		s.waitForIncrease(frontEnds, "stripedns_dns_zone_nxdomain_total", 5000)
	})
}

// The filter of a restarted or paused process must come to pass the names that were added and split meanwhile. The
// interface is that of the scenario's own network namespace.
func TestKernelFilterDuringFaults(t *testing.T) {
	runFlood(t, runWithPacketLoss, []string{fixedCapacity, `kernel_filter_interfaces=["lo"]`}, func(s *scenario, frontEnds []*harness.Process) {
		for _, frontEnd := range frontEnds {
			harness.WaitUntil(s.t, "the kernel drops queries for "+frontEnd.DNS, func() error {
				dropCount, dropErr := frontEnd.TryReadMetric(dropMetric)
				receivedCount, err := frontEnd.TryReadMetric("stripedns_dns_zone_queries_total")
				if dropCount <= receivedCount {
					return errors.Join(dropErr, err, fmt.Errorf("%v dropped queries, expected more than the %v received", dropCount, receivedCount))
				}
				return err
			})
		}
		s.expectExistingNamesAnswered(frontEnds)
	})
}

// expectExistingNamesAnswered suspends the load, and requires each name with a stripe to be answered several times in a
// row by each of frontEnds. The quota of suspect queries alone passes too few queries of a flood for that.
func (s *scenario) expectExistingNamesAnswered(frontEnds []*harness.Process) {
	const repeatCount, maxNameCount = 4, 100
	s.stopLoad()
	defer s.resumeLoad()
	start := s.recorder.GetElapsed()
	s.recorder.ReadEachOnce(listAddresses(s.Gateways[1:]))
	lookups := slices.DeleteFunc(s.listOperationsSince(start), func(lookup history.Operation) bool { return lookup.Version == "" })
	if len(lookups) == 0 {
		s.t.Fatal("no name exists")
	}
	// The newest names come first.
	for index, lookup := range lookups[:min(len(lookups), maxNameCount)] {
		lookup.Address, lookup.Network = frontEnds[index%len(frontEnds)].DNS, history.UDP
		harness.WaitUntil(s.t, lookup.Question+" is answered during the flood", func() error {
			for range repeatCount {
				if s.recorder.Query(&lookup, dns.TypeA) == nil {
					return fmt.Errorf("no answer: %+v", lookup)
				}
			}
			return nil
		})
	}
}
