package fault_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/harness"
)

// Drains of single servers and of the whole cell keep generations joining and leaving, while the controller and the members fail.
func TestCellMembersChangeDuringFaults(t *testing.T) {
	runScenario(t, scenarioOptions{cellCount: 1, cellSize: 10}, func(s *scenario) {
		var drainCount atomic.Int32
		cell := s.Cells[0]
		stopDrains := s.startBackground(2, func(_ context.Context, workerIndex int) {
			command := []string{"node", "drain", fmt.Sprint(cell[(workerIndex+2*int(drainCount.Load()))%len(cell)].ID)}
			if workerIndex == 0 && drainCount.Load()%3 == 2 {
				command = []string{"cell", "drain", "cell1"}
			}
			// Commands may fail while there is no quorum.
			if s.Execute(append(command, "--timeout", "5s")...).ExitCode == 0 {
				drainCount.Add(1)
			}
			for s.Execute(append(command, "--cancel")...).ExitCode != 0 && s.t.Context().Err() == nil {
				time.Sleep(time.Second)
			}
		})
		for range s.scaleRounds(1) {
			s.injectRandomFaults(24, nil)
			expectedCount := drainCount.Load() + 3
			harness.WaitUntil(s.t, "drains have completed after the faults", func() error {
				if actual := drainCount.Load(); actual < expectedCount {
					return fmt.Errorf("drain count is %d, expected %d", actual, expectedCount)
				}
				return nil
			})
		}
		stopDrains()
		s.t.Logf("%d completed drains", drainCount.Load())
	})
}
