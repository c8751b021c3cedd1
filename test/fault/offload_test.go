package fault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/harness"
)

// The history shows that the answers of other servers are current.
func TestStarvedServerOfACellOffloadsItsLookups(t *testing.T) {
	runScenario(t, scenarioOptions{cellCount: 1}, func(s *scenario) {
		const expectedCount = 200
		starved, others := s.Cells[0][0], s.Cells[0][1:]
		stopQueries := s.sendQueries(s.Cells[0][:1], 500, func() string { return "absent." + loadZone })
		defer stopQueries()
		harness.WaitUntil(t, "other servers answer the lookups of the starved one", func() error {
			starved.Pause()
			time.Sleep(time.Second)
			starved.Resume()
			time.Sleep(300 * time.Millisecond)
			if count := s.sumMetric(others, "stripedns_cell_executed_lookups_total"); count < expectedCount {
				return fmt.Errorf("%v lookups, expected %d", count, expectedCount)
			}
			return nil
		})
		s.waitForUpdates()
	})
}
