package quorumread

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxQueuedBatchCount is the number of unanswered batches to one home group, beyond those that its distance keeps in transit.
	maxQueuedBatchCount = 3
	// batchIntervalPerCell gives a home group no more batches from few cells than it gets from the 18 of the full size.
	batchIntervalPerCell = deferralInterval / 18
)

// batchWindow spaces the reads of deferred keys in one home group, which therefore share datagrams. A slow core keeps keys pending for longer, so
// a fixed rate of batches would keep it slow. Its answers clock the batches instead (journal/slow-core.md).
type batchWindow struct {
	// sentAt lists the times of the unanswered batches, oldest first.
	sentAt []MonotonicTime
	// blockedUntil spares the other keys the decision.
	lastAt, blockedUntil MonotonicTime
}

// getBatchInterval is deferralInterval, or less if few cells share a near core, and the deferred keys are far from their budget.
func (q *Reader) getBatchInterval() time.Duration {
	cellCount := q.forwarder.policy.CellCount
	if cellCount == 0 || q.hedge.getDistance() != 0 || q.deferrals.budget.GetDebt(time.Duration(q.now)) > deferralInterval {
		return deferralInterval
	}
	return min(max(time.Duration(cellCount)*batchIntervalPerCell, minHedgeDelay), deferralInterval)
}

// takeBatch returns 0 if a read may go to home now, or else the time at which to ask again. The reads of one instant are one batch.
func (q *Reader) takeBatch(home *route) (dueAt MonotonicTime) {
	w := &home.peers[0].batches
	if w.lastAt == q.now {
		return 0
	}
	if q.now < w.blockedUntil {
		return w.blockedUntil
	}
	answeredSentAt, distance, roundTrip := home.measureQuorum()
	distance = max(distance, q.hedge.getDistance())
	interval := max(q.getBatchInterval(), min(roundTrip-distance, recoveryHedgeDelay)/maxQueuedBatchCount)
	if w.blockedUntil = w.lastAt.Add(interval); w.lastAt != 0 && q.now < w.blockedUntil {
		return w.blockedUntil
	}
	w.sentAt = slices.DeleteFunc(w.sentAt, func(sentAt MonotonicTime) bool {
		return sentAt <= answeredSentAt || q.now.Sub(sentAt) > distance+recoveryHedgeDelay
	})
	// The distance is unknown before the first answer.
	if answeredSentAt != 0 && len(w.sentAt) > maxQueuedBatchCount+int(distance/deferralInterval) || q.getGroupFill(home.window) >= 1 {
		w.blockedUntil = q.now.Add(deferralInterval / 2)
		return w.blockedUntil
	}
	w.sentAt, w.lastAt = append(w.sentAt, q.now), q.now
	return 0
}

// measureQuorum returns the send time up to which a quorum of the members has answered, and the shortest and the recent round trip of that quorum.
func (r *route) measureQuorum() (answeredSentAt MonotonicTime, shortest, recent time.Duration) {
	peers := r.peers
	slices.SortFunc(peers[:], func(a, b *peer) int { return int(b.answeredSentAt - a.answeredSentAt) })
	for _, p := range peers[:kv.Quorum] {
		shortest, recent = max(shortest, p.shortestRoundTrip), max(recent, p.roundTrip)
	}
	return peers[kv.Quorum-1].answeredSentAt, shortest, recent
}

// isQueuedInCore reports whether r is the read of a deferred key, and the member in slot may still answer its last request.
func (q *Reader) isQueuedInCore(r *read, slot kv.Slot) bool {
	return q.cell != nil && len(r.waiters) == 0 && r.pending.Contains(slot) &&
		q.now.Sub(r.sentAt[slot]) < maxCellSilence+2*r.route.peers[slot].roundTrip
}

// isCutOffFrom reports whether every member of the home group of key has been ignoring this server.
func (q *Reader) isCutOffFrom(key kv.Key) bool {
	home := q.findRoute(key)
	return home == nil || !slices.ContainsFunc(home.peers[:], func(p *peer) bool {
		return p.unansweredSince == 0 || q.now.Sub(p.unansweredSince) < recoveryHedgeDelay/2
	})
}
