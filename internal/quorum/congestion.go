package quorum

import "time"

const (
	// congestedRoundTrip is the mean round trip of quorums above which the window shrinks.
	congestedRoundTrip  = 100 * time.Millisecond
	minCongestionWindow = 16
)

// congestionWindow limits the reads in flight. When the network or the whole fleet is overloaded,
// its queues otherwise grow until every response is too late, and no lookup succeeds.
//
// Only completed quorums move it, so a group without a quorum does not slow the others.
type congestionWindow struct {
	// halfReadCount is the size in units of half a read.
	halfReadCount int
}

func makeCongestionWindow() congestionWindow { return congestionWindow{2 * MaxLookups} }

func (w *congestionWindow) isFull(activeCount int) bool { return 2*activeCount >= w.halfReadCount }

// recordQuorum halves the window within one congested round trip, and adds half within any other.
func (w *congestionWindow) recordQuorum(meanRoundTrip time.Duration, activeCount int) {
	if meanRoundTrip > congestedRoundTrip {
		w.halfReadCount = max(min(w.halfReadCount, 2*activeCount)-1, 2*minCongestionWindow)
	} else {
		w.halfReadCount = min(w.halfReadCount+1, 2*MaxLookups)
	}
}
