package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// The window closes once the mean round trip of quorums exceeds both longestRoundTrip and the path's own round trip plus maxQueueingDelay.
	longestRoundTrip    = 300 * time.Millisecond
	maxQueueingDelay    = 100 * time.Millisecond
	minCongestionWindow = 16
	// The window then aims at congestedRoundTrip, because clients repeat slower lookups, which would sustain the overload. Its target returns to
	// longestRoundTrip within 4 s, so that machines that are slow at any load are not taken for overloaded ones.
	congestedRoundTrip    = 200 * time.Millisecond
	targetRecoveryDivisor = 40
	// A group of a cell gets no read above maxGroupFill. Queries are admitted by their name, and their proofs lie in other groups.
	maxGroupFill = 2
	// After drainQuorumCount quorums at the minimum window, the remaining delay is the path's own.
	drainQuorumCount = 4 * minCongestionWindow
)

// congestionWindow limits the unfinished lookups of this front end. When the network or the whole fleet is overloaded,
// its queues otherwise grow until every response is too late, and no lookup succeeds.
//
// Only completed quorums move it, so a group without a quorum does not slow the others.
type congestionWindow struct {
	size          float64
	pathRoundTrip time.Duration
	// congestedAt is the last time at which the mean round trip closed the window, or 0.
	congestedAt MonotonicTime
	// minimumCount counts the late quorums in a row at the minimum size.
	minimumCount int
}

func makeCongestionWindow() congestionWindow { return congestionWindow{size: MaxLookups} }

func (w *congestionWindow) isFull(activeCount int) bool { return float64(activeCount) >= w.size }

func (w *congestionWindow) getFill(lookupCount int) float64 {
	if w.size == MaxLookups {
		return 0
	}
	return float64(lookupCount) / w.size
}

// groupWindow is the window of one group of a cell. Each has its own, because a cell's few groups share no server, and a
// slow machine must not cost the others their lookups.
type groupWindow struct {
	congestionWindow
	roundTrips hedgeEstimator
	detour     detour
	// activeCount counts the sent, unfinished reads.
	activeCount int
}

// GetWindowFill returns the used part of the congestion window of all keys, or 0 while that is fully open.
func (q *Reader) GetWindowFill() float64 {
	if q.cell != nil {
		return q.cell.getLowestGroupFill()
	}
	return q.window.getFill(q.ownLookupCount)
}

func (q *Reader) getLowestGroupFill() (lowest float64) {
	for index, window := range q.groupWindows {
		if fill := window.getFill(window.activeCount); index == 0 || fill < lowest {
			lowest = fill
		}
	}
	return lowest
}

// GetKeyWindowFill is GetWindowFill for the window that applies to key. The caller should begin few queries above 1, but may start the
// further lookups of those that it has begun. The Reader delays neither them nor relayed reads, whose failure would waste the
// work that was done for them. A Reader with a Timeout above DefaultTimeout has no such caller, and queues its reads instead.
func (q *Reader) GetKeyWindowFill(key kv.Key) float64 {
	if q.cell == nil {
		return q.window.getFill(q.ownLookupCount)
	}
	if route := q.cell.findRoute(key); route != nil {
		return route.window.getFill(route.window.activeCount)
	}
	return 0
}

// measureWindow is called when r has its quorum, or its relay's result. meanRoundTrip is that of such reads.
func (q *Reader) measureWindow(r *read, meanRoundTrip time.Duration) {
	duration := q.now.Sub(r.roundStartedAt)
	switch group := r.route.window; {
	case q.config.Timeout > DefaultTimeout:
		q.window.recordRound(duration, r.precedingCount)
		q.window.recordQuorum(q.now, duration, meanRoundTrip, q.getActiveCount())
	case group != nil && r.wasPending:
		// The relay may have waited for the core.
	case group != nil:
		group.roundTrips.addSample(r.roundStartedAt, duration)
		group.recordRound(duration, r.precedingCount)
		group.recordQuorum(q.now, duration, group.roundTrips.mean, group.activeCount)
	default:
		if q.window.recordRound(duration, r.precedingCount); r.role == roleFrontEnd {
			q.window.recordQuorum(q.now, duration, meanRoundTrip, q.ownLookupCount)
		}
	}
}

// recordRound takes the duration of a round at whose start precedingCount others were in flight. With few of those, no queue of this
// Reader's making has delayed it, so it measures the path: a distant Reader is not congested when its traffic starts, or when its path grows.
func (w *congestionWindow) recordRound(duration time.Duration, precedingCount int) {
	if precedingCount < minCongestionWindow && duration <= recoveryHedgeDelay || duration < w.pathRoundTrip {
		w.pathRoundTrip = duration
	}
}

// recordQuorum moves the window in proportion to the distance of duration from the target, so that it settles without oscillation.
// By Little's law, one round trip of late quorums leaves the size at which they would have met the target.
func (w *congestionWindow) recordQuorum(now MonotonicTime, duration, meanRoundTrip time.Duration, activeCount int) {
	lowestTarget := w.pathRoundTrip + maxQueueingDelay
	isCongested := min(duration, meanRoundTrip) > max(longestRoundTrip, lowestTarget)
	if isCongested {
		w.size, w.congestedAt = min(w.size, float64(activeCount)), now
	}
	target := longestRoundTrip
	if w.congestedAt != 0 {
		target = min(congestedRoundTrip+now.Sub(w.congestedAt)/targetRecoveryDivisor, longestRoundTrip)
	}
	target = max(target, lowestTarget)
	if duration <= target {
		growth := (1 - float64(duration)/float64(target)) / 2
		if duration < target/10 {
			// The congestion has ended, and the next burst should find the window open.
			growth = minCongestionWindow
		}
		w.size, w.minimumCount = min(w.size+growth, MaxLookups), 0
		return
	}
	if 2*float64(activeCount) >= w.size {
		w.size -= 1 - float64(target)/float64(duration)
	}
	if w.size > minCongestionWindow {
		return
	}
	w.size = minCongestionWindow
	if w.minimumCount++; w.minimumCount >= drainQuorumCount {
		w.pathRoundTrip = meanRoundTrip
	}
}
