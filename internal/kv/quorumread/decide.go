package quorumread

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// acceptResponse reports whether a member's response counts toward a quorum of the route of r. In a cell it also passes the reply to the rule.
func (r *read) acceptResponse(slot kv.Slot, response *Response) bool {
	switch {
	case !response.hasMemberReply():
		return false
	case r.route.generation != 0:
		return r.cellRound.AddReply(r.route.generation, slot, &response.Reply)
	}
	return coreread.IsOfEpoch(&response.Reply, r.route.group.Epoch)
}

func (r *Response) hasMemberReply() bool { return r.Status == StatusOK || r.Status == StatusFragment }

// setResult makes q.result the outcome of a read of route. value is nil if the key does not exist.
func (q *Reader) setResult(route *route, summary *coreread.Summary, value []byte, version kv.Index) {
	q.result = Result{ReadResult: kv.ReadResult{Value: value, Version: version, CatalogVersion: summary.CatalogVersion}}
	if value == nil && summary.MayBeLost {
		q.result.Err = kv.ErrMayBeLost
	}
	q.setStablePosition(route, summary)
}

// countResponse adds a usable response to the round of r.
func (q *Reader) countResponse(r *read, slot kv.Slot, response *Response) {
	if len(response.Data) > maxSplitValueSize && !q.admitLargeReply(r, len(response.Data)) {
		q.completeWithError(r, CountShed, kv.ErrOverloaded)
		return
	}
	if !q.isInCell() {
		q.recordApplied(r, slot, response)
	}
	r.counted |= kv.MakeSlotSet(slot)
	if r.phase == phaseWritingBack {
		r.summary.CatalogVersion = max(r.summary.CatalogVersion, response.CatalogVersion)
	} else {
		reply := &r.replies[slot]
		reply.View, reply.Kind, reply.Version = response.View, response.Kind, response.Version
		reply.Data = q.reads.buffers.Append(reply.Data[:0], response.Data)
		r.summary.AddReply(&response.Reply)
	}
	if r.counted.Count() < kv.Quorum {
		if r.needsHint {
			q.deliverHint(r, erasure.GetHint(&response.Record))
		}
		if q.isInCell() {
			q.decideInCell(r)
		}
		return
	}
	q.measureQuorum(r, response.SentAt)
	if r.attemptCount > 0 {
		// The relays lost to the fallback. Without this sample, too short a delay for them would never grow.
		q.forwarder.hedge.addSample(response.SentAt, 2*q.now.Sub(response.SentAt))
	}
	switch {
	case q.isInCell():
		q.decideInCell(r)
	case r.phase == phaseWritingBack:
		q.completeWithNewest(r)
	default:
		q.decide(r)
	}
}

// decide carries out what the rules of the core make of at least a quorum of replies.
func (q *Reader) decide(r *read) {
	decision := r.replies.Decide(r.key, r.counted, r.rereadCount == 0 && !r.isContradicted, &q.decoder)
	if decision.Action == coreread.Done {
		if r.isContradicted {
			decision.Damaged |= r.replies.FindMismatches(r.counted, decision.Holders)
		}
		q.completeWithDecision(r, &decision)
		return
	}
	q.reportCorruption(r, decision.Damaged)
	if r.counted &^= decision.Damaged; q.requestCopies(r) {
		return
	}
	switch decision.Action {
	case coreread.WriteBack:
		r.newest, r.newestValue = decision.Newest, decision.Value
		q.startWriteBack(r, decision.Holders)
	case coreread.ReadAgain:
		q.reread(r, r.route)
	case coreread.AskAll, coreread.Done:
		q.requestAllMembers(r)
	}
}

func (q *Reader) completeWithDecision(r *read, decision *coreread.Decision) {
	if decision.UsesParity {
		q.counters[CountParityDecodes]++
	}
	q.reportCorruption(r, decision.Damaged)
	q.completeWithValue(r, decision.Value, decision.Version)
}

// requestAllMembers is called when the replies so far contradict each other or their checksum.
// If no quorum agrees by the timeout, the read starts again.
func (q *Reader) requestAllMembers(r *read) {
	if !r.isContradicted {
		r.isContradicted = true
		q.setTimeout(r, q.now.Add(q.getBackoffDelay(r.rereadCount+fastTimeoutCount)))
		q.sendHedges(r, r.getUnrequestedSlots())
	}
}

// completeWithNewest completes r with the reply that a quorum now holds.
func (q *Reader) completeWithNewest(r *read) {
	if r.newestValue == nil {
		q.completeWithValue(r, nil, 0)
	} else {
		q.completeWithValue(r, r.newestValue, r.replies[r.newest].Version)
	}
}

func (q *Reader) reportCorruption(r *read, slots kv.SlotSet) {
	for slot := range slots.All {
		q.counters[CountCorruptions]++
		q.config.Output.ReportCorruption(r.route.shard, r.key, r.route.group.Servers[slot])
	}
}
