package quorumread

import "time"

const (
	// The window shrinks while the mean round trip of quorums exceeds both longestRoundTrip and the
	// path's own round trip plus maxQueueingDelay. No supported distance reaches the first.
	longestRoundTrip    = 300 * time.Millisecond
	maxQueueingDelay    = 100 * time.Millisecond
	minCongestionWindow = 16
	// After drainQuorumCount quorums at the minimum window, the remaining delay is the path's own.
	drainQuorumCount = 4 * minCongestionWindow
	// maxStepDelay keeps the round trip at which the window shrinks well below the timeout.
	maxStepDelay = DefaultTimeout / 2
	// The window halves for each latePeriod in which the fastest responses take longer than lateRoundTrip. That takes
	// at least minLateResponseCount of them, so that a stall of this process has no effect.
	lateRoundTrip        = maxStepDelay + maxQueueingDelay
	latePeriod           = 100 * time.Millisecond
	minLateResponseCount = 4
)

// congestionWindow limits the reads in flight. When the network or the whole fleet is overloaded,
// its queues otherwise grow until every response is too late, and no lookup succeeds.
//
// Only completed quorums and a delay that all servers share move it, so a group without a quorum does not slow the others.
type congestionWindow struct {
	// halfReadCount is the size in units of half a read.
	halfReadCount int
	pathRoundTrip time.Duration
	// minimumCount counts the congested quorums in a row at the minimum size.
	minimumCount int
	steps        stepMeter
	// lateTime is the elapsed part of the current latePeriod, up to respondedAt.
	lateTime    time.Duration
	respondedAt MonotonicTime
}

// stepMeter measures the part of the round trip that has appeared at once. A queue keeps delivering responses while it grows,
// whereas a longer path delivers none for as long as the rise. So does a stall, but the round trips after it are short again.
type stepMeter struct {
	delay, lastRoundTrip time.Duration
	lastQuorumAt         MonotonicTime
}

// recordQuorum ignores a gap while a queue stands, because the stalls of an overloaded machine would otherwise add up.
func (m *stepMeter) recordQuorum(now MonotonicTime, roundTrip time.Duration) {
	if gap := now.Sub(m.lastQuorumAt); gap >= maxQueueingDelay && m.lastRoundTrip <= m.delay+maxQueueingDelay {
		m.delay += gap
	}
	m.delay, m.lastRoundTrip, m.lastQuorumAt = min(m.delay, roundTrip, maxStepDelay), roundTrip, now
}

func makeCongestionWindow() congestionWindow { return congestionWindow{halfReadCount: 2 * MaxLookups} }

func (w *congestionWindow) isFull(activeCount int) bool { return 2*activeCount >= w.halfReadCount }

// recordQuorum halves the window within one congested round trip, and adds half within any other.
func (w *congestionWindow) recordQuorum(now MonotonicTime, roundTrip, meanRoundTrip time.Duration, activeCount int) {
	w.steps.recordQuorum(now, roundTrip)
	w.pathRoundTrip = min(w.pathRoundTrip, meanRoundTrip)
	if meanRoundTrip <= max(longestRoundTrip, max(w.pathRoundTrip, w.steps.delay)+maxQueueingDelay) {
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

// recordResponse takes a response that no response to a later request has overtaken, even if its read has ended. Once the
// queues exceed the timeout no quorum completes, and the reads that replace the failed ones would keep them so.
func (w *congestionWindow) recordResponse(now MonotonicTime, roundTrip time.Duration, activeCount int) {
	w.lateTime, w.respondedAt = w.lateTime+min(now.Sub(w.respondedAt), latePeriod/minLateResponseCount), now
	if roundTrip <= max(lateRoundTrip, w.pathRoundTrip+maxQueueingDelay) {
		w.lateTime = 0
	} else if w.lateTime >= latePeriod {
		w.halfReadCount, w.lateTime = max(min(w.halfReadCount, 2*activeCount)/2, 2*minCongestionWindow), 0
	}
}
