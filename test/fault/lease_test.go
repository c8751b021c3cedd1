package fault_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// cutOff drops all packets between side and the other processes.
func (s *scenario) cutOff(side []*harness.Process) {
	others := slices.DeleteFunc(s.Processes(), func(process *harness.Process) bool { return slices.Contains(side, process) })
	s.dropPackets(side, others, 100)
	s.dropPackets(others, side, 100)
}

func (s *scenario) waitForReadyStatus(servers []*harness.Process, expected int) {
	s.t.Helper()
	for _, server := range servers {
		harness.WaitUntil(s.t, fmt.Sprintf("/readyz of %s has status %d", server.HTTP, expected), func() error {
			response, err := http.Get("http://" + server.HTTP + "/readyz")
			if err != nil {
				return err
			}
			if _ = response.Body.Close(); response.StatusCode != expected {
				return fmt.Errorf("status %d", response.StatusCode)
			}
			return nil
		})
	}
}

// waitForRevocation waits for updates, and logs how long they have paused.
func (s *scenario) waitForRevocation() {
	s.t.Helper()
	start := s.recorder.GetElapsed()
	s.waitForUpdates()
	resumedAt := s.recorder.GetElapsed()
	for _, operation := range s.listOperationsSince(start) {
		if !operation.IsRead() && operation.Outcome == history.Succeeded {
			resumedAt = min(resumedAt, operation.Return)
		}
	}
	s.t.Logf("updates resumed after %v", (resumedAt - start).Round(time.Millisecond))
}

// The history shows that the site gives no old answer. In the second round its processes do not notice the time that passes.
func TestCutOffSiteIsRevokedAndReturns(t *testing.T) {
	runInNamespace(t, scenarioOptions{cellCount: 2}, func(s *scenario) {
		site := s.Cells[0]
		s.cutOff(site)
		s.waitForRevocation()
		s.waitForReadyStatus(site, http.StatusServiceUnavailable)
		s.waitForReadyStatus(s.Cells[1], http.StatusOK)
		s.healNetwork()
		s.WaitUntilHealthy()
		s.waitForReadyStatus(site, http.StatusOK)

		site = s.Cells[1]
		s.pause(site...)
		s.waitForRevocation()
		s.cutOff(site)
		s.restore(site...)
		s.expectNoService(site)
		s.healNetwork()
	})
}
