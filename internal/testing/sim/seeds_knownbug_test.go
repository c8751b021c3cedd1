//go:build knownbugs

package sim

import "testing"

// A change of the protocol gives a seed another run, so a pass of these tests does not prove a fix.

func TestKnownBugN318RepairsOfThreeMembersStopACellGroup(t *testing.T) {
	requireSeedsPass(t, 21543)
}

func TestKnownBugN319FarCellFailsALargeRelayedValue(t *testing.T) {
	requireSeedsPass(t, 4392, 30468, 80082, 91035, 102372, 114339, 120306, 155205, 206547)
}

func requireSeedsPass(t *testing.T, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		if err := Run(seed, nil).Err; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
