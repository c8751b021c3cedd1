//go:build knownbugs

package controller

import "testing"

func TestKnownBugN286StuckRebuildBlocksAReplacement(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		f.mutex.Lock()
		f.hasStuckServer = true
		for id := range f.memberships {
			f.memberships[id].Learner = stuckLearner
		}
		f.mutex.Unlock()
		if shards := f.replaceServer2(); len(shards) > 0 {
			f.Errorf("shards of the replaced server = %v, expected none", shards)
		}
	})
}
