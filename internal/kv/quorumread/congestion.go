package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// The window closes once the mean round trip of quorums exceeds both longestRoundTrip and the path's own round trip plus maxQueueingDelay.
	// It then aims at the latter, but at least at half of longestRoundTrip, so that two rounds end before a client repeats its query.
	longestRoundTrip    = 300 * time.Millisecond
	maxQueueingDelay    = 100 * time.Millisecond
	minCongestionWindow = 16
	// A group gets no read of this front end above maxGroupFill. Queries are admitted by their name, and their proofs lie in other groups.
	maxGroupFill = 2
)

// congestionWindow limits the unfinished reads of this front end to those that its measured rate completes within a target delay.
// When the network or the members are overloaded, their queues otherwise grow until every response is too late, and no lookup succeeds.
// See journal/admission-of-lookups.md. The zero value is open.
type congestionWindow struct {
	// Size is 0 while the window is open.
	ratelimit.Window
	meanRoundTrip, pathRoundTrip time.Duration
	// completedCount is the total of the reads that have had their quorum, and sampledAt the start of the last round in meanRoundTrip.
	completedCount int
	sampledAt      MonotonicTime
	// limitedAt is the last time at which the window was closed, or at least half full.
	limitedAt MonotonicTime
	// minimumCount counts the late quorums in a row at the minimum size.
	minimumCount int
}

// windowPosition describes a window at the start of a round.
type windowPosition struct {
	activeCount, completedCount int
	// stallAllowance is added to the limits of the round's delay.
	stallAllowance time.Duration
}

// SetStallAllowance says how much later than usual a round may end because this machine gets its CPU time in intervals. Such a delay
// closes no window and fails no group, and half of it precedes the first timeout of a read.
func (q *Reader) SetStallAllowance(allowance time.Duration) { q.stallAllowance = allowance }

// getFill opens a window that has limited nothing for as long as a read may take.
func (w *congestionWindow) getFill(now MonotonicTime, activeCount int) float64 {
	if w.Size != 0 && now.Sub(w.limitedAt) > DefaultTimeout {
		w.Size = 0
	}
	if w.Size == 0 {
		return 0
	}
	if w.IsUsed(float64(activeCount)) {
		w.limitedAt = now
	}
	return float64(activeCount) / w.Size
}

func (w *congestionWindow) getTarget() time.Duration {
	return max(w.pathRoundTrip+maxQueueingDelay, longestRoundTrip/2)
}

// recordDelay takes a round that has had its quorum, or that is still waiting in a queue.
//
// By Little's law, the reads that have completed during the round, scaled to the target, are the size at which it would have met the target.
// That holds however many reads were lost, and the late rounds of one queue all give the same size, so the window does not undershoot.
func (w *congestionWindow) recordDelay(now, startedAt MonotonicTime, start windowPosition) {
	duration, target := now.Sub(startedAt), w.getTarget()+start.stallAllowance
	if startedAt != w.sampledAt {
		w.sampledAt = startedAt
		w.meanRoundTrip += (duration - w.meanRoundTrip) / sampleWeightDivisor
	}
	delay := min(duration, w.meanRoundTrip)
	size := max(float64(w.completedCount-start.completedCount)*float64(target)/float64(max(duration, 1)), minCongestionWindow)
	switch {
	case w.Size == 0 && delay > max(longestRoundTrip+start.stallAllowance, target):
		w.Window, w.limitedAt = ratelimit.Window{Size: size, MinSize: minCongestionWindow, MaxSize: MaxLookups}, now
	case w.Size == 0:
	case delay > target:
		w.Resize(min(size-w.Size, 0) / sampleWeightDivisor)
	case w.meanRoundTrip < target:
		w.Resize(1 - float64(w.meanRoundTrip)/float64(target))
	}
}

// recordOverdue is recordDelay for a round that is still waiting, and so says nothing before it exceeds the target.
func (w *congestionWindow) recordOverdue(now, startedAt MonotonicTime, start windowPosition) {
	if now.Sub(startedAt) > w.getTarget()+start.stallAllowance {
		w.recordDelay(now, startedAt, start)
	}
}

// recordQuorum is recordDelay for a round that has completed readCount reads.
//
// With few reads in flight at its start, no queue of this Reader's making has delayed the round, so it measures the path: a distant
// Reader is not congested when its traffic starts, or when its path grows. So does a delay that remains at the minimum size.
func (w *congestionWindow) recordQuorum(now, startedAt MonotonicTime, start windowPosition, readCount int) {
	duration := now.Sub(startedAt)
	if w.completedCount += readCount; w.Size == 0 && start.activeCount < minCongestionWindow && duration <= recoveryHedgeDelay {
		w.pathRoundTrip, w.meanRoundTrip = duration, duration
	}
	w.recordDelay(now, startedAt, start)
	w.pathRoundTrip = min(w.pathRoundTrip, w.meanRoundTrip)
	if w.minimumCount++; w.Size == 0 || w.Size > minCongestionWindow+1 || start.activeCount > maxGroupFill*minCongestionWindow {
		w.minimumCount = 0
	} else if w.minimumCount >= maxGroupFill*minCongestionWindow {
		w.pathRoundTrip = min(w.meanRoundTrip, recoveryHedgeDelay)
	}
}

// groupWindow is the window of one group, so that a slow machine does not cost the other groups their lookups.
// A fleet can have too many groups for their windows to protect this process's own link, so the core also has one for all.
type groupWindow struct {
	congestionWindow
	detour detour
	choice memberChoice
	// activeCount counts the sent, unfinished reads.
	activeCount int
}

func (q *Reader) getGroupWindow(firstMember *peer) *groupWindow {
	if firstMember.window == nil {
		firstMember.window = &groupWindow{}
		q.groupWindows = append(q.groupWindows, firstMember.window)
	}
	return firstMember.window
}

// mayWait reports whether no resolver waits for the reads. They then queue at the common window, and are never shed.
func (q *Reader) mayWait() bool { return q.config.Timeout > DefaultTimeout }

func (q *Reader) getCommonFill() float64 {
	if q.mayWait() {
		return q.window.getFill(q.now, q.getActiveCount())
	}
	return q.window.getFill(q.now, q.ownLookupCount)
}

func (q *Reader) getGroupFill(group *groupWindow) float64 {
	return group.getFill(q.now, group.activeCount)
}

// GetWindowFill returns the used part of the congestion window of all keys, or 0 while that is open.
func (q *Reader) GetWindowFill(now MonotonicTime) (fill float64) {
	if q.now = now; q.cell == nil {
		return q.getCommonFill()
	}
	for index, group := range q.cell.groupWindows {
		if groupFill := q.getGroupFill(group); index == 0 || groupFill < fill {
			fill = groupFill
		}
	}
	return fill
}

// GetKeyWindowFill is GetWindowFill for the windows that apply to key. The caller should begin few queries above 1, but may start the
// further lookups of those that it has begun. The Reader delays neither them nor relayed reads, whose failure would waste the
// work that was done for them. A group keeps its share of the common window, so the reads of a late one displace no others.
func (q *Reader) GetKeyWindowFill(now MonotonicTime, key kv.Key) float64 {
	if q.now = now; now.Sub(q.limitedAt) > DefaultTimeout {
		return 0
	}
	q = q.selectByKey(key)
	route := q.findRoute(key)
	if route == nil {
		return 0
	}
	// The queued reads have no group yet.
	fill, readCount := q.getCommonFill(), route.window.activeCount+len(q.queue)/len(q.groupWindows)
	if fill != 0 {
		fill = min(fill, float64(readCount*len(q.groupWindows))/q.window.Size)
	}
	return max(fill, route.window.getFill(now, readCount))
}

// measureWindows is called when r has its quorum, or its relay's result. A relay in a cell may have waited for the core.
func (q *Reader) measureWindows(r *read) {
	if q.now.Sub(r.roundStartedAt) > 2*q.config.Timeout {
		// The round would have timed out, had this process not been suspended.
		return
	}
	if q.mayWait() {
		q.window.recordQuorum(q.now, r.roundStartedAt, r.commonPosition, 1)
		return
	}
	if !q.isInCell() || !r.wasPending {
		r.route.window.recordQuorum(q.now, r.roundStartedAt, r.groupPosition, 1)
	}
	if !q.isInCell() && r.role == roleFrontEnd {
		q.window.recordQuorum(q.now, r.roundStartedAt, r.commonPosition, len(r.waiters))
	}
	q.noteLimit(r.route)
}

func (q *Reader) noteLimit(route *route) {
	if route.window.Size != 0 || q.window.Size != 0 {
		q.limitedAt = q.now
	}
}

// measureOverdue is called at each timeout of r. Once no quorum completes, only such reads show an overload. A read counts if responses
// arrive, but only to earlier requests. It then waits in a queue, and its servers have not merely failed.
func (q *Reader) measureOverdue(r *read) {
	if q.now.Sub(r.roundStartedAt) <= longestRoundTrip {
		return
	}
	isQueued := func(heardAt, answeredSentAt MonotonicTime) bool {
		return q.now.Sub(heardAt) < maxQueueingDelay && answeredSentAt < r.roundStartedAt
	}
	if !q.isInCell() && r.role == roleFrontEnd && isQueued(q.queueing.heardAt, q.queueing.answeredSentAt) {
		q.window.recordOverdue(q.now, r.roundStartedAt, r.commonPosition)
	}
	isGroupQueued := !q.isGroupSilentFor(r.route, maxQueueingDelay)
	if r.phase == phaseForwarded {
		relay := r.attempts[0].getPeer()
		isGroupQueued = isQueued(relay.heardAt, relay.answeredSentAt)
	}
	if isGroupQueued && !q.mayWait() {
		r.route.window.recordOverdue(q.now, r.roundStartedAt, r.groupPosition)
	}
	q.noteLimit(r.route)
}
