package fault_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// runForEachSize runs injectFaults with one group of servers, and with many groups.
func runForEachSize(t *testing.T, injectFaults func(*scenario)) {
	t.Parallel()
	for _, nodeCount := range []int{5, 15} {
		t.Run(fmt.Sprintf("%d_servers", nodeCount), func(t *testing.T) { runScenario(t, scenarioOptions{nodeCount: nodeCount}, injectFaults) })
	}
}

func runForEachOutage(t *testing.T, injectFaults func(*scenario, outage)) {
	t.Parallel()
	for name, takeDown := range outages {
		t.Run(name, func(t *testing.T) { runScenario(t, scenarioOptions{}, func(s *scenario) { injectFaults(s, takeDown) }) })
	}
}

// waitUntilReduced suspends the load until no server holds a full copy.
func (s *scenario) waitUntilReduced() {
	s.stopLoad()
	s.WaitUntilHealthy()
	for _, node := range s.Nodes {
		s.waitForMetric(node, "stripedns_shard_full_copies", func(value float64) bool { return value == 0 })
	}
	s.resumeLoad()
}

func TestEveryPairOfDomainsDown(t *testing.T) {
	const parityMetric = "stripedns_parity_decodes_total"
	runForEachOutage(t, func(s *scenario, takeDown outage) {
		var liveOperations []history.Operation
		for first := range domainCount {
			for second := range first {
				s.waitUntilReduced()
				takeDown(s, s.Domains(first, second)...)
				start, live := s.recorder.GetElapsed(), s.listLive()
				parityCount := s.sumMetric(live, parityMetric)
				s.waitForUpdates()
				end := s.recorder.GetElapsed()
				s.readAll()
				if s.sumMetric(live, parityMetric) <= parityCount {
					s.t.Errorf("%s did not rise without domains %d and %d", parityMetric, first, second)
				}
				liveOperations = append(liveOperations, slices.DeleteFunc(s.listOperationsSince(start), func(operation history.Operation) bool {
					return operation.Call > end || !slices.Contains(listAddresses(live), operation.Address)
				})...)
				s.restoreAll()
			}
		}
		s.t.Logf("through live front ends, from the start of each outage: %s", history.Summarize(liveOperations))
	})
}

func TestThreeDomainsDown(t *testing.T) {
	runForEachOutage(t, func(s *scenario, takeDown outage) {
		for round := range s.scaleRounds(3) {
			nodes := s.chooseDomains(3)
			takeDown(s, nodes...)
			s.expectNoService(s.listLive())
			s.restore(nodes[round%len(nodes)])
			s.waitForUpdates()
			s.readAll()
			s.restoreAll()
			s.WaitUntilHealthy()
		}
	})
}

// expectNoService waits for a SERVFAIL from each front end, and requires that none of them answers or
// acknowledges anything meanwhile. Only a cell may still answer lookups, which the history checks.
func (s *scenario) expectNoService(frontEnds []*harness.Process) {
	s.t.Helper()
	start, addresses := s.recorder.GetElapsed(), listAddresses(frontEnds)
	cellAddresses := listAddresses(s.ListCellServers())
	harness.WaitUntil(s.t, "each front end has answered SERVFAIL", func() error {
		remaining := slices.Clone(addresses)
		for _, operation := range s.listOperationsSince(start) {
			needsCore := !operation.IsRead() || !slices.Contains(cellAddresses, operation.Address)
			if needsCore && slices.Contains(addresses, operation.Address) && (operation.Outcome == history.Succeeded || operation.Outcome == history.Rejected) {
				s.t.Fatalf("response without a quorum: %+v", operation)
			}
			if operation.IsServerFailure() {
				remaining = slices.DeleteFunc(remaining, func(address string) bool { return address == operation.Address })
			}
		}
		if len(remaining) > 0 {
			return fmt.Errorf("no SERVFAIL from %v", remaining)
		}
		return nil
	})
}

func TestKillEveryProcessDuringUpdateBurst(t *testing.T) {
	runScenario(t, scenarioOptions{updateRate: 1500}, func(s *scenario) {
		for range s.scaleRounds(6) {
			s.sleepUpTo(500 * time.Millisecond)
			s.kill(s.Processes()...)
			// Any three servers must have every acknowledged update.
			s.restore(s.chooseDomains(3)...)
			s.waitForUpdates()
			s.restoreAll()
			s.waitForUpdates()
		}
	})
}

func TestSecondDevRunOnOneDirectory(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		if result := harness.Execute(s.t, "", "dev", "--dir", s.Directory); result.ExitCode != 1 {
			s.t.Errorf("concurrent dev run: %+v, expected exit code 1", result)
		}
		for range s.scaleRounds(2) {
			nodes := s.chooseDomains(2)
			s.kill(s.Processes()...)
			s.Stop()
			s.logFault(string(emptiedDisk), nodes...)
			for _, node := range nodes {
				node.EmptyDataDir()
			}
			s.StartDev()
			s.waitForUpdates()
			s.WaitUntilHealthy()
		}
	})
}

func TestRandomKillsAndPauses(t *testing.T) {
	runForEachSize(t, func(s *scenario) { s.injectRandomFaults(s.scaleRounds(50), nil) })
}

// A paused front end finds updates in its sockets whose deadline has passed. None of them may apply.
func TestLateUpdatesAreDropped(t *testing.T) {
	// The pause is shorter than the recorder's timeout, so the TCP connections are still open afterwards.
	const updateDeadline, earlyDuration, margin = 5 * time.Second, 500 * time.Millisecond, 500 * time.Millisecond
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{updateRate: 600}, func(s *scenario) {
		lateValues := map[history.Value]bool{}
		for range s.scaleRounds(1) {
			frontEnds := append(s.chooseDomains(2), s.Gateways...)
			s.pause(frontEnds...)
			start := s.recorder.GetElapsed()
			time.Sleep(earlyDuration + updateDeadline + margin)
			s.restoreAll()
			s.waitForUpdates()
			for _, operation := range s.listOperationsSince(start) {
				if operation.Call < start+earlyDuration && operation.Kind == history.Set &&
					slices.Contains(listAddresses(frontEnds), operation.Address) {
					lateValues[operation.Value] = true
				}
			}
		}
		s.finalChecks = append(s.finalChecks, func() error {
			s.t.Logf("%s: %d late updates", s.t.Name(), len(lateValues))
			if len(lateValues) == 0 {
				return errors.New("no update reached a paused front end")
			}
			for _, operation := range s.recorder.ListOperations() {
				if operation.Outcome == history.Succeeded && lateValues[operation.Value] {
					return fmt.Errorf("a late update was applied: %+v", operation)
				}
			}
			return nil
		})
	})
}
