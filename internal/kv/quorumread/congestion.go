package quorumread

import "time"

const (
	// The window shrinks while the mean round trip of quorums exceeds both longestRoundTrip and the
	// path's own round trip plus maxQueueingDelay.
	longestRoundTrip    = 300 * time.Millisecond
	maxQueueingDelay    = 100 * time.Millisecond
	minCongestionWindow = 16
	// After drainQuorumCount quorums at the minimum window, the remaining delay is the path's own.
	drainQuorumCount = 4 * minCongestionWindow
)

// congestionWindow limits the reads in flight. When the network or the whole fleet is overloaded,
// its queues otherwise grow until every response is too late, and no lookup succeeds.
//
// Only completed quorums move it, so a group without a quorum does not slow the others.
type congestionWindow struct {
	// halfReadCount is the size in units of half a read.
	halfReadCount int
	pathRoundTrip time.Duration
	// minimumCount counts the congested quorums in a row at the minimum size.
	minimumCount int
}

func makeCongestionWindow() congestionWindow { return congestionWindow{halfReadCount: 2 * MaxLookups} }

func (w *congestionWindow) isFull(activeCount int) bool { return 2*activeCount >= w.halfReadCount }

// recordRound takes the duration of a round at whose start precedingCount others were in flight. With few of those, no queue of this
// Reader's making has delayed it, so it measures the path: a distant Reader is not congested when its traffic starts, or when its path grows.
func (w *congestionWindow) recordRound(duration time.Duration, precedingCount int) {
	if precedingCount < minCongestionWindow && duration <= recoveryHedgeDelay || duration < w.pathRoundTrip {
		w.pathRoundTrip = duration
	}
}

// recordQuorum halves the window within one congested round trip, and adds half within any other.
func (w *congestionWindow) recordQuorum(meanRoundTrip time.Duration, activeCount int) {
	if meanRoundTrip <= max(longestRoundTrip, w.pathRoundTrip+maxQueueingDelay) {
		w.halfReadCount, w.minimumCount = min(w.halfReadCount+1, 2*MaxLookups), 0
		return
	}
	w.halfReadCount = max(min(w.halfReadCount, 2*activeCount)-1, 2*minCongestionWindow)
	if w.halfReadCount > 2*minCongestionWindow {
		return
	}
	if w.minimumCount++; w.minimumCount >= drainQuorumCount {
		w.pathRoundTrip = meanRoundTrip
	}
}
