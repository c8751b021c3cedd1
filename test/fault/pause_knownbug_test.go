//go:build knownbugs

package fault_test

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/fault/history"
)

// No fault is injected. The pause was seen once, and this test has not shown it yet.
func TestKnownBugJ31UpdatesPauseWithoutAFault(t *testing.T) {
	const duration, maxPause = 30 * time.Second, 5 * time.Second
	runScenario(t, scenarioOptions{updateRate: 400}, func(s *scenario) {
		time.Sleep(duration)
		var acknowledgedAt, longestPause time.Duration
		for _, operation := range s.recorder.ListOperations() {
			if !operation.IsRead() && operation.Outcome == history.Succeeded {
				longestPause, acknowledgedAt = max(longestPause, operation.Return-acknowledgedAt), max(acknowledgedAt, operation.Return)
			}
		}
		if longestPause = max(longestPause, s.recorder.GetElapsed()-acknowledgedAt); longestPause > maxPause {
			t.Errorf("no update was acknowledged for %v, expected at most %v", longestPause, maxPause)
		}
	})
}
