package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// streamDelay is added to the hedge delay of a request on a stream, which may need a TLS handshake.
	streamDelay = 30 * time.Millisecond
	// The first fastTimeoutCount timeouts of a round follow each other at the hedge delay, because
	// with two members out they set the tail latency. Later intervals double up to maxRetransmitDelay.
	fastTimeoutCount   = 3
	maxRetransmitDelay = 64 * time.Millisecond
)

// replaceRound replaces the round of r with initial, under a new ID.
func (q *Reader) replaceRound(r *read, initial round) {
	q.reads.deactivate(r)
	r.round, r.roundStartedAt = initial, q.now
	r.commonPosition = windowPosition{q.getActiveCount(), q.window.completedCount, q.stallAllowance}
	r.groupPosition = windowPosition{r.route.window.activeCount, r.route.window.completedCount, q.stallAllowance}
	q.reads.activate(r)
}

// startRound is replaceRound, and asks enough members for a quorum.
func (q *Reader) startRound(r *read, initial round) {
	q.replaceRound(r, initial)
	q.loadCachedValue(r)
	q.requestQuorum(r)
	q.deliverCachedHint(r)
}

func (q *Reader) requestQuorum(r *read) {
	q.setTimeout(r, q.now.Add(q.hedge.delay))
	chosen, unhealthy := q.findFirstChoice(r)
	useStream := r.needsStreams && q.hasStreamCapacity(r.route)
	r.hasStreamed = r.hasStreamed || useStream
	for slot := range chosen.All {
		q.send(r, slot, useStream)
	}
	q.probeMembers(r.route, unhealthy&^chosen)
}

// reread starts r again on route. Its new requests still follow the start of all its lookups.
func (q *Reader) reread(r *read, route *route) {
	q.counters[CountRereads]++
	q.reads.deactivate(r)
	r.route = route
	r.rereadCount++
	q.startRound(r, round{phase: phaseReading})
}

// maybeReroute restarts r and returns true if its group has changed.
func (q *Reader) maybeReroute(r *read) bool {
	route := q.findRoute(r.key)
	if route == nil || route.group == r.route.group {
		return false
	}
	q.reread(r, route)
	return true
}

func (q *Reader) send(r *read, slot kv.Slot, useStream bool) {
	request := &q.request
	request.ID, request.Shard, request.Key, request.SentAt = r.id, r.route.shard, r.key, q.now
	request.NeedsHint, request.Generation, request.CachedVersion = false, r.route.generation, r.cachedVersion
	if r.phase == phaseWritingBack {
		request.Operation, request.WriteBack = OperationWriteBack, r.replies[r.newest]
		// The catalog can hold a secret that an observer with the present one must not learn.
		limit := q.config.MaxDatagramDataSize
		useStream = limit != 0 && (len(request.WriteBack.Data) > limit || request.Shard == kv.CatalogShard)
		q.counters[CountWriteBacks]++
	} else {
		request.Operation = OperationRead
		q.counters[CountReads]++
	}
	request.UseStream = useStream
	request.AcceptsFragment, request.FragmentIndex = r.phase == phaseReading && !r.needsCopies, r.key.FragmentIndex(slot)
	if useStream {
		r.streaming |= kv.MakeSlotSet(slot)
		q.setTimeout(r, q.now.Add(q.hedge.delay+streamDelay))
		q.counters[CountStreamRequests]++
	}
	if !r.requested.Contains(slot) {
		r.route.peers[slot].firstAttemptAt = q.now
	}
	r.requested |= kv.MakeSlotSet(slot)
	r.pending |= kv.MakeSlotSet(slot)
	r.sentAt[slot] = q.now
	q.forwarder.chargeRequest(r, slot)
	q.sendRequest(r.route.peers[slot])
	if r.phase == phaseWritingBack {
		request.WriteBack = kv.Reply{}
	}
	if useStream && !r.route.local.Contains(slot) {
		q.hedgeStalledStream(r, r.route.peers[slot])
	}
}

// sendRequest sends q.request to p.
func (q *Reader) sendRequest(p *peer) {
	if p.unansweredSince == 0 {
		p.unansweredSince = q.now
	}
	q.config.Output.Send(p.server, &q.request)
}

func (r *read) getUnrequestedSlots() kv.SlotSet { return kv.AllSlots &^ (r.requested | r.counted) }

func (q *Reader) sendHedges(r *read, slots kv.SlotSet) {
	for slot := range slots.All {
		q.counters[CountHedges]++
		q.send(r, slot, false)
	}
}

// failOver replaces a member whose response does not count.
func (q *Reader) failOver(r *read) {
	isRerouted := q.maybeReroute(r)
	switch {
	case isRerouted:
	case q.isInCell():
		q.decideInCell(r)
	default:
		rank := q.rankMembers(r.route)
		q.sendHedges(r, q.chooseMembers(r.route, &rank, r.getUnrequestedSlots(), kv.Quorum-(r.counted|r.pending).Count()))
	}
}

func (q *Reader) recordTimeout(route *route, slot kv.Slot, sentAt MonotonicTime) {
	route.peers[slot].recordTimeout(sentAt)
	q.domains[slot].recordTimeout(sentAt)
}

// handleTimeout hedges and retransmits. The first timeout turns to the cheapest members that can
// complete the quorum; later ones turn to all. So does the first across sites, where a second would take too long,
// and that of a relay, whose requests to its partners share datagrams and so cost little.
func (q *Reader) handleTimeout(r *read) {
	isPostponed := q.forwarder.watchPendingRelay(r) || q.forwarder.postponeRetry(r)
	if isPostponed {
		return
	}
	if r.phase == phaseForwarded {
		q.forwarder.handleTimeout(r)
		return
	}
	for slot := range (r.pending &^ r.streaming).All {
		if q.now.Sub(r.sentAt[slot]) >= q.hedge.delay/2 {
			q.recordTimeout(r.route, slot, r.sentAt[slot])
		}
	}
	isRedirected := q.isInCell() && q.handleCellTimeout(r) || q.forwarder.divertRetry(r) || q.maybeReroute(r)
	if isRedirected {
		return
	}
	if r.isContradicted && r.streaming == 0 {
		q.reread(r, r.route)
		return
	}
	r.timeoutCount++
	if q.isInCell() {
		q.repeatInCell(r)
		return
	}
	q.setTimeout(r, q.now.Add(q.getBackoffDelay(r.timeoutCount)))
	if r.timeoutCount > fastTimeoutCount {
		q.reportStaleRoute(r.route, 0, 0)
	}
	rank, slots := q.rankMembers(r.route), kv.AllSlots&^(r.counted|r.streaming)
	if r.timeoutCount == 1 && q.hedge.getDistance() == 0 && r.role != roleRelay {
		// A member that is overdue for this read ranks after the healthy ones that were not asked.
		rank.healthy &^= r.requested
		slots = q.chooseMembers(r.route, &rank, slots, kv.Quorum-r.counted.Count())
	}
	q.retransmit(r, slots&r.requested)
	q.sendHedges(r, slots&^r.requested)
}

// retransmit repeats the requests of r. A member that has answered a later request has lost this one, and gets
// it again at once. Any other may be slow or down, where each read's retransmission would only add load.
func (q *Reader) retransmit(r *read, slots kv.SlotSet) {
	for slot := range slots.All {
		p := r.route.peers[slot]
		if r.pending.Contains(slot) && p.answeredSentAt < r.sentAt[slot] && q.now.Sub(p.heardAt) < q.hedge.delay {
			// The member is still answering earlier requests.
			continue
		}
		if r.pending.Contains(slot) && p.answeredSentAt > r.sentAt[slot] || !q.isQueuedInCore(r, slot) && p.takeRetry(q.now, q.hedge.delay) {
			q.counters[CountRetransmissions]++
			q.send(r, slot, false)
		}
	}
}

func (q *Reader) getBackoffDelay(attemptCount int) time.Duration {
	doublingCount := min(max(attemptCount-fastTimeoutCount+1, 0), 8)
	return max(q.hedge.delay, min(q.hedge.delay<<doublingCount, maxRetransmitDelay))
}
