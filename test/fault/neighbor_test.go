package fault_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
