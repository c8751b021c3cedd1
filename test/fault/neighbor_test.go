package fault_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

const neighborReadsMetric = "stripedns_cell_neighbor_reads_total"

// The history shows that the reads in a neighbor are current, before and after the group is revoked.
func TestCellGroupWithoutAQuorumIsReadInANeighbor(t *testing.T) {
	runScenario(t, scenarioOptions{cellCount: 2, trustsCells: true}, func(s *scenario) {
		survivors := harness.SelectDomains(s.Cells[0], 0, 1)
		s.pause(slices.Concat(harness.SelectDomains(s.Cells[0], 2, 3, 4), harness.SelectDomains(s.Cells[1], 3, 4))...)
		s.waitForIncrease(survivors, neighborReadsMetric, 10)
		s.waitForUpdates()
		s.waitForIncrease(survivors, neighborReadsMetric, 10)
	})
}

func TestCellGroupWithoutAQuorumIsNotReadInAnUntrustedCell(t *testing.T) {
	runScenario(t, scenarioOptions{cellCount: 2}, func(s *scenario) {
		survivors := harness.SelectDomains(s.Cells[0], 0, 1)
		s.pause(harness.SelectDomains(s.Cells[0], 2, 3, 4)...)
		s.waitForIncrease(survivors, "stripedns_cell_core_reads_total", 10)
		require.Zero(t, s.sumMetric(survivors, neighborReadsMetric))
	})
}

// The history shows that the answers are current. The new zone makes the neighbor's replies require a catalog that only the neighbor can give.
func TestCellGroupWithoutTheCoreIsReadInANeighbor(t *testing.T) {
	runInNamespace(t, scenarioOptions{cellCount: 2, trustsCells: true}, func(s *scenario) {
		site := s.Cells[0]
		s.dropPackets(site, s.Nodes, 100)
		s.dropPackets(s.Nodes, site, 100)
		s.waitForRevocation()
		s.waitForReadyStatus(site, http.StatusServiceUnavailable)
		s.waitForLookupsAt(site)
		s.ImportZone("later.test. 60 SOA ns. host. 1 60 60 60 60\nlater.test. 60 NS ns.\n")
		s.waitForLookupsAt(site)
		s.healNetwork()
	})
}

func (s *scenario) waitForLookupsAt(servers []*harness.Process) {
	s.t.Helper()
	start := s.recorder.GetElapsed()
	harness.WaitUntil(s.t, "each server has answered a lookup", func() error {
		remaining := listAddresses(servers)
		for _, operation := range s.listOperationsSince(start) {
			if operation.Kind == history.Lookup && operation.Outcome == history.Succeeded {
				remaining = slices.DeleteFunc(remaining, func(address string) bool { return address == operation.Address })
			}
		}
		if len(remaining) > 0 {
			return fmt.Errorf("no answer from %v", remaining)
		}
		return nil
	})
}
