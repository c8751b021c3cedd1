package quorumread

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// While a member is down, new values stay full copies, which are three times the size of a fragment. A member therefore
// sends its fragment of a copy that does not fit a datagram. That suffices if a quorum holds one intact version. In every
// other case the reader discards those fragments and requests the copies, because only a copy can be written back.

// FitResponse reduces the result of Serve to at most maxDataSize bytes of Data: to StatusFragment, or else to StatusTooLarge.
func FitResponse(request *Request, response *Response, maxDataSize int) {
	copySize := len(response.Data)
	if copySize <= maxDataSize {
		return
	}
	if response.IsPending {
		// Its hint is not worth a stream.
		response.Data = response.Data[:0]
		return
	}
	valueSize := copySize
	if response.Kind == kv.Fragment {
		valueSize *= kv.DataFragments
	}
	if request.AcceptsFragment && response.Kind == kv.Full && copySize/kv.DataFragments <= maxDataSize {
		extended := erasure.AppendFragment(response.Data, response.Data, request.FragmentIndex)
		response.Status, response.Kind = StatusFragment, kv.Fragment
		response.Data = extended[:copy(extended, extended[copySize:])]
	}
	if len(response.Data) > maxDataSize {
		response.Status, response.Data = StatusTooLarge, response.Data[:0]
		response.ExceedsRelayLimit = request.Operation == OperationRead && valueSize > maxSplitValueSize
	}
}

// handleTooLarge requests over its stream what slot did not send in the response to the request of sentAt.
func (q *Reader) handleTooLarge(r *read, slot kv.Slot, sentAt MonotonicTime) {
	if r.streaming.Contains(slot) {
		return
	}
	if (r.streaming | r.counted).Count() == kv.Quorum-1 {
		// Responses on a stream are not measured. Without this sample, a load of large values would always be hedged.
		q.measureQuorum(r, sentAt)
	}
	q.requestStreams(r, kv.MakeSlotSet(slot))
}

// requestCopies replaces the replies with StatusFragment by stream requests. It returns false if there are none.
func (q *Reader) requestCopies(r *read) bool {
	slots := r.substituted & r.counted
	if slots == 0 {
		return false
	}
	r.counted, r.substituted, r.needsCopies = r.counted&^slots, 0, true
	q.requestStreams(r, slots)
	return true
}

// requestStreams reads from slots over their streams, or sheds r. Without shedding, the queue of a stream would grow
// until every reply is too late. A read is shed whole, since a share of its replies would only displace those of others.
func (q *Reader) requestStreams(r *read, slots kv.SlotSet) {
	if !r.hasStreamed && !q.hasStreamCapacity(r.route) {
		q.completeWithError(r, CountShed, kv.ErrOverloaded)
		return
	}
	r.hasStreamed = true
	for slot := range slots.All {
		q.send(r, slot, true)
	}
}

// hedgeStalledStream follows a stream request of r to p. A member that has lost only TCP answers datagrams, so a read
// may still choose it. While its stream is stalled, a further member therefore gets the request at once.
func (q *Reader) hedgeStalledStream(r *read, p *peer) {
	if p.streamUnansweredSince == 0 {
		p.streamUnansweredSince = q.now
	}
	if !q.isStreamStalled(p) {
		return
	}
	for slot := range r.getUnrequestedSlots().All {
		if other := r.route.peers[slot]; other.silentSince == 0 && !q.isStreamStalled(other) {
			q.counters[CountHedges]++
			q.send(r, slot, true)
			return
		}
	}
}

func (q *Reader) isStreamStalled(p *peer) bool {
	return p.streamUnansweredSince != 0 && q.now.Sub(p.streamUnansweredSince) > q.hedge.delay+streamDelay
}

// hasStreamCapacity reports false if the streams have backlogs that no quorum of route avoids.
func (q *Reader) hasStreamCapacity(route *route) bool {
	if q.config.EstimateStreamWait == nil {
		return true
	}
	var backlogged, silent kv.SlotSet
	for slot, p := range &route.peers {
		if q.config.EstimateStreamWait(p.server) > maxQueueDelay {
			backlogged |= kv.MakeSlotSet(kv.Slot(slot))
		} else if p.silentSince != 0 {
			silent |= kv.MakeSlotSet(kv.Slot(slot))
		}
	}
	return backlogged == 0 || (backlogged|silent).Count() <= kv.GroupSize-kv.Quorum
}

// reserveGroupCount groups can share the reserve, which is as large as Config.MaxHeldBytes again. The reserve keeps the waiting
// reads of a failed group from shedding those of the others.
const reserveGroupCount = 8

// evictionFactor is the ratio of two groups' bytes from which the smaller evicts reads of the larger from a full reserve. Without that
// margin, overloaded groups would evict each other's reads before any completes.
const evictionFactor = 2

// groupCharge is the share of Reader.heldBytes that the reads of one group hold.
type groupCharge struct {
	peers     [kv.GroupSize]*peer
	byteCount int
}

// admitLargeReply charges a reply of size bytes to r, or returns false if r is to be shed. The local member replies at once, so
// without this limit each read would hold its fragment for as long as the streams take. An admitted read gets all its replies.
func (q *Reader) admitLargeReply(r *read, size int) bool {
	if r.charge == nil {
		charge := q.heldByGroup[r.route.peers]
		if charge == nil {
			charge = &groupCharge{peers: r.route.peers}
		}
		limit := q.config.MaxHeldBytes
		if limit != 0 && q.heldBytes >= limit && charge.byteCount >= limit/reserveGroupCount {
			return false
		}
		for limit != 0 && q.heldBytes >= 2*limit {
			victim := q.findVictim(evictionFactor * (charge.byteCount + size))
			if victim == nil {
				return false
			}
			q.completeWithError(victim, CountShed, kv.ErrOverloaded)
		}
		r.charge, q.heldByGroup[charge.peers] = charge, charge
	}
	r.heldBytes += size
	r.charge.byteCount += size
	q.heldBytes += size
	return true
}

// findVictim returns the newest read of the group that holds the most bytes, or nil if those are less than minByteCount.
func (q *Reader) findVictim(minByteCount int) (victim *read) {
	maxByteCount := 0
	for _, charge := range q.heldByGroup {
		maxByteCount = max(maxByteCount, charge.byteCount)
	}
	if maxByteCount < minByteCount {
		return nil
	}
	for _, r := range q.reads.active {
		if r.charge != nil && r.charge.byteCount == maxByteCount && (victim == nil || r.startedAt > victim.startedAt) {
			victim = r
		}
	}
	return victim
}

// releaseLargeReplies returns the bytes that admitLargeReply has charged to r.
func (q *Reader) releaseLargeReplies(r *read) {
	if r.charge == nil {
		return
	}
	q.heldBytes -= r.heldBytes
	if r.charge.byteCount -= r.heldBytes; r.charge.byteCount == 0 {
		delete(q.heldByGroup, r.charge.peers)
	}
}
