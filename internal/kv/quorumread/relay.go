package quorumread

import (
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// minSilenceLimit is the time without any response after which a member counts as unreachable, at one site. A lookup
// may wait for it at two cut-off relays, or at two cut-off combiners and their relays, within the promised latency.
const minSilenceLimit = 40 * time.Millisecond

// StartRelay is the receiver's side of OperationRelay and OperationCombine. It queues a read of request.Key for the
// next Flush, and later passes its result to Output.Respond. It returns false, and nothing follows, if this server
// has MaxLookups unfinished lookups, or is asked to relay for a group of which it is not a member.
func (q *Reader) StartRelay(now MonotonicTime, requester uint64, request *Request) bool {
	q.now = now
	if half := q.selectByKey(request.Key); half.isInCell() == (request.Generation != 0) {
		return half.addRequester(requester, request)
	}
	return false
}

func (q *Reader) addRequester(requester uint64, request *Request) bool {
	now := q.now
	q.queueing.recordRequest(now)
	w := waiter{token: requester, role: roleRelay, needsHint: request.NeedsHint, requestID: request.ID, clockOffset: request.SentAt.Sub(now)}
	w.snapshot = request.Generation.GetSnapshot()
	if request.Operation == OperationCombine {
		w.role = roleCombiner
	}
	if route := q.findRoute(request.Key); route == nil || route.local == 0 && w.role == roleRelay {
		return false
	}
	return q.addWaiter(request.Key, w)
}

// scheduleNotice is called when a read with requesters is first sent.
func (q *Reader) scheduleNotice(r *read) {
	if q.getUnreachableSlots(r.route).Count() > kv.GroupSize-kv.Quorum {
		q.reportCutOff(r)
		return
	}
	// The requesters are front ends of this domain, so their hedge delay is about this Reader's.
	hedge := &q.forwarder.hedge
	r.noticeAt = q.now.Add((hedge.delay + hedge.getDistance()) / 2)
}

// notifyRequesters tells the requesters of a late read whether another server could do better.
//
// With two members out, every attempt needs the same three. If one of those is overloaded, the hedges of a whole
// fleet would keep it so, and StatusPending prevents them. If this server is cut off, only a hedge helps.
func (q *Reader) notifyRequesters(r *read) {
	if q.isCutOff(r) {
		q.reportCutOff(r)
		return
	}
	q.reportPending(r, roleRelay)
	r.noticeAt = q.now.Add(minSilenceLimit / 4)
}

func (q *Reader) getSilenceLimit() time.Duration {
	return max(q.hedge.delay+max(minSilenceLimit-q.hedge.getDistance(), 0), q.getSharedDelay())
}

func (q *Reader) isUnreachable(p *peer) bool {
	return p.unansweredSince != 0 && q.now.Sub(p.unansweredSince) > q.getSilenceLimit()
}

func (q *Reader) getUnreachableSlots(route *route) (slots kv.SlotSet) {
	for slot, p := range &route.peers {
		if q.isUnreachable(p) {
			slots |= kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	return slots
}

// isCutOff reports whether r is late because this server's requests are lost, and not because a member is working off a queue.
func (q *Reader) isCutOff(r *read) bool {
	limit := q.getSilenceLimit()
	switch {
	case r.phase == phaseForwarded && r.attempts[r.attemptCount-1].isPending:
		return false
	case q.getUnreachableSlots(r.route).Count() > kv.GroupSize-kv.Quorum:
		return true
	case r.streaming != 0 || q.now.Sub(r.roundStartedAt) <= limit+q.hedge.delay:
		return false
	}
	for slot := range (kv.AllSlots &^ r.counted).All {
		if p := r.route.peers[slot]; q.now.Sub(p.heardAt) < limit && p.answeredSentAt < r.roundStartedAt {
			return false
		}
	}
	return true
}

// reportPending sends StatusPending, once, to the requesters with at least minRole.
func (q *Reader) reportPending(r *read, minRole role) {
	if !r.hasReportedPending {
		r.hasReportedPending = true
		q.sendNotice(r, minRole, StatusPending)
	}
}

// reportCutOff makes the requesters ask elsewhere. The read continues, and they still accept its result.
// Those of a combiner first get StatusPending, which keeps them from reading a hot group directly.
func (q *Reader) reportCutOff(r *read) {
	r.noticeAt = 0
	q.counters[CountCutOffNotices]++
	q.reportPending(r, roleCombiner)
	q.sendNotice(r, roleRelay, StatusUnavailable)
}

func (q *Reader) sendNotice(r *read, minRole role, status Status) {
	for i := range r.waiters {
		if w := &r.waiters[i]; w.role >= minRole {
			q.config.Output.Respond(w.token, q.makeNotice(w, status))
		}
	}
}

func (q *Reader) makeNotice(w *waiter, status Status) *Response {
	// The time spent here is added to SentAt, so that the requester measures only the path to this server.
	q.response = Response{ID: w.requestID, Status: status, SentAt: q.now.Add(w.clockOffset), IsNotice: true}
	return &q.response
}

// respondToRequester passes on q.result. An intent is a value like any other, so the requester resolves it.
// r may be nil after a failure.
func (q *Reader) respondToRequester(w *waiter, r *read) {
	response, result := q.makeNotice(w, StatusOK), &q.result
	response.IsNotice = false
	if result.Err != nil && !errors.Is(result.Err, kv.ErrMayBeLost) || result.Snapshot != w.snapshot {
		if response.Status = StatusUnavailable; errors.Is(result.Err, errExceedsRelayLimit) {
			response.Status, response.ExceedsRelayLimit = StatusTooLarge, true
		}
		q.config.Output.Respond(w.token, response)
		return
	}
	response.Epoch, response.CatalogVersion, response.Applied = r.route.homeEpoch, result.CatalogVersion, r.summary.StableIndex
	if result.Value != nil {
		response.Record = kv.Record{Kind: kv.Full, Version: result.Version, Data: result.Value}
	} else {
		response.AbsentSince, response.MayBeLost = r.summary.AbsentSince, result.Err != nil
	}
	q.config.Output.Respond(w.token, response)
}
