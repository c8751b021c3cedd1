package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

// A lookup is deferred once its group has had no quorum of responsive members for maxCellSilence, or once it is maxCellDelay old.
// Shorter limits would pass every stall of a busy machine on to the core.
const (
	maxCellSilence = 100 * time.Millisecond
	maxCellDelay   = recoveryHedgeDelay
)

// In a cell, a Reader has three parts of the same type. The outer one reads the core, and passes the keys of the cell to a second one.
// The third reads the cell's neighbors (neighbor.go). Each measures its own servers, and has its own window and RelayPolicy.
// They share the sequence and the stable histories.

// isInCell reports whether q is the part that reads the own cell or that which reads the neighbors.
func (q *Reader) isInCell() bool { return q.core != nil }

// getCellReader returns the part that reads the cell, and creates it at the first call.
func (q *Reader) getCellReader() *Reader {
	if q.cell == nil {
		q.cell, q.neighbor = newReader(q.config, q.sharedState), newReader(q.config, q.sharedState)
		q.cell.core, q.cell.reads.lastID = q, cellBit
		q.neighbor.core, q.neighbor.reads.lastID = q, neighborBit
		q.deferrals = newDeferralSet(q.cell)
	}
	return q.cell
}

// selectByKey returns the part that starts the lookups of key.
func (q *Reader) selectByKey(key kv.Key) *Reader {
	if _, isInCell := q.config.Router.RouteInCell(key); isInCell {
		return q.getCellReader()
	}
	return q
}

// selectByID returns the part that has sent the request with id.
func (q *Reader) selectByID(id RequestID) *Reader {
	switch {
	case q.cell == nil || id&(cellBit|neighborBit) == 0:
		return q
	case id&cellBit != 0:
		return q.cell
	}
	return q.neighbor
}

// findCellRoute is findRoute in a cell. A new epoch of the home group makes a new route too, because it has another stable history.
func (q *Reader) findCellRoute(key kv.Key) *route {
	group, ok := q.findCellGroup(key)
	home := q.core.findRoute(key)
	if !ok || home == nil {
		return nil
	}
	known := q.getRouteEntry(home.shard)
	if *known == nil || (*known).group != group || (*known).stable != home.stable {
		*known = q.newRoute(home.shard, group)
		(*known).generation, (*known).homeEpoch, (*known).stable = group.Epoch, home.homeEpoch, home.stable
		(*known).window = q.getGroupWindow((*known).peers[0])
		(*known).deferringSlot = kv.Slot(uint64(uint32(home.group.Servers[0])*goldenRatio) * kv.GroupSize >> 32)
	}
	return *known
}

// reportStaleRoute does nothing in a cell. Only the catalog changes its groups, and every reply shows the catalog's version.
func (q *Reader) reportStaleRoute(route *route, server kv.ServerID, epoch kv.Epoch) {
	if !q.isInCell() {
		q.config.Router.ReportStaleRoute(route.shard, server, epoch)
	}
}

// decideInCell follows each response to r. It completes r, or asks as many further members as the rule may yet accept.
func (q *Reader) decideInCell(r *read) {
	agreeing, missingCount := r.cellRound.FindAgreement()
	if missingCount == 0 {
		if decision := q.decodeInCell(r, agreeing); decision.Action == coreread.Done {
			q.completeWithDecision(r, &decision)
			return
		}
		// A fragment is damaged, and one more shows which.
		missingCount = 1
	}
	if missingCount -= r.pending.Count(); missingCount <= 0 {
		return
	}
	rank, candidates := q.rankMembers(r.route), r.getUnrequestedSlots()
	switch hasWaiters := len(r.waiters) > 0; {
	case !r.cellRound.HasPending():
	case hasWaiters && (r.role == roleRelay || q.deferrals.contains(r.key)):
		// The key is known to be pending, so this is no member that lags.
		candidates = 0
	case hasWaiters:
		candidates &= rank.healthy
	default:
		candidates &^= q.getUnreachableSlots(r.route)
	}
	if candidates.Count() < missingCount {
		q.leaveCell(r, rank.healthy)
		return
	}
	q.sendHedges(r, q.chooseMembers(r.route, &rank, candidates, missingCount))
}

// isFirstCellRead reports whether r has lookups for which no server has read the cell before. Without relays, only pending keys are forwarded.
func (q *Reader) isFirstCellRead(r *read) bool {
	return q.isInCell() && len(r.waiters) > 0 && !r.wasForwarded && (r.role == roleFrontEnd || q.forwarder.policy.IsEnabled)
}

// leaveCell ends a round that the members cannot answer. Its lookups go to a neighbor, or to a relay if the key is pending, or are deferred here.
func (q *Reader) leaveCell(r *read, healthy kv.SlotSet) {
	if !r.cellRound.HasPending() && !r.cellRound.HasDisagreement() && q.tryDetour(r) {
		return
	}
	if r.cellRound.HasPending() && q.isFirstCellRead(r) {
		q.counters[CountPendingReads]++
		if q.tryForwardPending(r, healthy) {
			return
		}
	}
	q.deferrals.addLookups(r)
	q.deferrals.requestCellRead(r.key)
	q.releaseRead(r)
}

// handleCellTimeout returns true if it has ended the round of r. The lookups of a late group go to a neighbor. Without one, those of a group
// that is silent or very late are deferred, but r goes on, since that group may still be faster than the core.
func (q *Reader) handleCellTimeout(r *read) (isEnded bool) {
	hasFailed := q.now.Sub(r.startedAt) >= maxCellDelay+q.stallAllowance/2 || q.isGroupSilentFor(r.route, maxCellSilence+q.stallAllowance)
	switch {
	case len(r.waiters) == 0 && !q.deferrals.hasLookups(r.key):
		q.releaseRead(r)
		return true
	case r.cellRound.HasPending() || r.cellRound.HasDisagreement():
		// A member that lags may wait for a distant retransmission, and the silent ones would hold r in the window of its group.
		q.leaveCell(r, q.rankMembers(r.route).healthy)
		return true
	case (hasFailed || q.isLate(r)) && q.tryDetour(r):
		return true
	case hasFailed:
		q.deferrals.addLookups(r)
	}
	return false
}

// repeatInCell follows a timeout of r. A slow member gets nothing twice: it is asked again only once it has answered a later request, or if no
// later one is on its way. A silent member is asked as rarely as it is probed, while a quorum of others responds.
// Either would otherwise get a datagram in every tick.
func (q *Reader) repeatInCell(r *read) {
	q.setTimeout(r, q.now.Add(q.hedge.delay))
	if q.queueing.answeredSentAt < r.roundStartedAt && q.now.Sub(q.queueing.heardAt) < q.hedge.delay {
		// Responses arrive, but from no server one to so recent a request. A further request would only lengthen that queue.
		r.timeoutCount--
		return
	}
	rank, unreachable := q.rankMembers(r.route), q.getUnreachableSlots(r.route)
	candidates, missingCount := r.getUnrequestedSlots(), kv.GroupSize
	maxInterval := maxRetryInterval
	if unreachable.Count() > kv.GroupSize-kv.Quorum {
		// An attack may have shifted, and the members that it has left have dropped their old requests.
		maxInterval = silenceProbeInterval
	} else if r.timeoutCount == 1 {
		missingCount = kv.Quorum - r.counted.Count()
	}
	for slot := range (candidates & unreachable).All {
		if !r.route.peers[slot].takeRetryWithin(q.now, q.hedge.delay, maxInterval) {
			candidates &^= kv.MakeSlotSet(slot)
		}
	}
	repeated := r.requested &^ (r.counted | r.streaming)
	for slot := range (repeated & r.pending).All {
		if p := r.route.peers[slot]; p.answeredSentAt <= r.sentAt[slot] && q.now.Sub(p.firstAttemptAt) < q.hedge.delay {
			repeated &^= kv.MakeSlotSet(slot)
		}
	}
	q.retransmit(r, repeated)
	q.sendHedges(r, q.chooseMembers(r.route, &rank, candidates, missingCount))
}
