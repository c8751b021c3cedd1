package quorumread

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// isComplete reports whether record describes its version without other members' help.
func isComplete(record *kv.Record) bool {
	return record.Kind == kv.Full || record.Kind == kv.Tombstone
}

// replySummary is what the counted replies of a read say besides their records.
type replySummary struct {
	catalogVersion kv.CatalogVersion
	// stableIndex is the lowest applied index, or 0 if a reply lacks it. absentSince is the highest index
	// at which the key may have been written.
	stableIndex, absentSince kv.Index
	hasReply, mayBeLost      bool
}

func (s *replySummary) addReply(reply *kv.Reply) {
	if !s.hasReply || reply.Applied < s.stableIndex {
		s.hasReply, s.stableIndex = true, reply.Applied
	}
	s.absentSince = max(s.absentSince, reply.AbsentSince, reply.Version)
	s.catalogVersion, s.mayBeLost = max(s.catalogVersion, reply.CatalogVersion), s.mayBeLost || reply.MayBeLost
}

// isUsable reports whether a member's response counts toward a quorum of route. One of a newer epoch is treated as
// lost, so all counted ones are from members of the highest epoch.
func (r *route) isUsable(response *Response) bool {
	return response.hasMemberReply() && response.Epoch <= r.group.Epoch
}

func (r *Response) hasMemberReply() bool { return r.Status == StatusOK || r.Status == StatusFragment }

// setResult makes q.result the outcome of a read of route. value is nil if the key does not exist.
func (q *Reader) setResult(route *route, summary *replySummary, value []byte, version kv.Index) {
	q.result = Result{ReadResult: kv.ReadResult{Value: value, Version: version, CatalogVersion: summary.catalogVersion}}
	if value == nil && summary.mayBeLost {
		q.result.Err = kv.ErrMayBeLost
	}
	q.dateResult(route, summary)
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
	r.counted |= makeSlotSet(slot)
	if r.phase == phaseWritingBack {
		r.catalogVersion = max(r.catalogVersion, response.CatalogVersion)
	} else {
		reply := &r.replies[slot]
		reply.View, reply.Kind, reply.Version = response.View, response.Kind, response.Version
		reply.Data = q.reads.buffers.Append(reply.Data[:0], response.Data)
		r.addReply(&response.Reply)
	}
	if r.counted.count() < kv.Quorum {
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

// getSlotsWithVersion returns the counted members that replied with version.
func (r *read) getSlotsWithVersion(version kv.Index) (agreeing slotSet) {
	for slot := range r.counted.all {
		if r.replies[slot].Version == version {
			agreeing |= makeSlotSet(slot)
		}
	}
	return agreeing
}

// decide applies the read rules to at least a quorum of replies.
func (q *Reader) decide(r *read) {
	for slot := range r.counted.all {
		if agreeing := r.getSlotsWithVersion(r.replies[slot].Version); agreeing.count() >= kv.Quorum {
			isCompleted := q.tryCompleteWithVersion(r, agreeing)
			if !isCompleted && !q.requestCopies(r) {
				q.requestAllMembers(r)
			}
			return
		}
	}
	if q.requestCopies(r) {
		return
	}
	r.newest = r.findNewest()
	switch newest := &r.replies[r.newest]; {
	case isComplete(&newest.Record):
		q.writeBackNewest(r)
	case newest.Kind == kv.Absent && r.getValueSlots() == 0:
		q.completeWithValue(r, nil, 0)
	case r.rereadCount == 0 && !r.isContradicted:
		// A fragment, or the absence of a key that another member still had, shows that all members
		// have applied that change by now. If they still disagree, one has lost a record.
		q.reread(r, r.route)
	default:
		q.requestAllMembers(r)
	}
}

func (r *read) getValueSlots() (slots slotSet) {
	for slot := range r.counted.all {
		if r.replies[slot].HasValue() {
			slots |= makeSlotSet(slot)
		}
	}
	return slots
}

// findNewest returns the reply with the highest AsOf and, on a tie, a complete one.
func (r *read) findNewest() kv.Slot {
	newest := r.counted.first()
	for slot := range r.counted.all {
		asOf, newestAsOf := r.replies[slot].AsOf, r.replies[newest].AsOf
		if asOf > newestAsOf || asOf == newestAsOf && isComplete(&r.replies[slot].Record) {
			newest = slot
		}
	}
	return newest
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

func (q *Reader) writeBackNewest(r *read) {
	newest := &r.replies[r.newest]
	if newest.Kind == kv.Full {
		if _, err := erasure.Open(r.key, newest.Version, newest.Data); err != nil {
			// The reply is treated as lost.
			q.reportCorruption(r, r.newest)
			r.counted &^= makeSlotSet(r.newest)
			if r.counted.count() >= kv.Quorum {
				q.decide(r)
			} else {
				q.requestAllMembers(r)
			}
			return
		}
	}
	q.startWriteBack(r)
}

// completeWithNewest completes r with its newest reply, which writeBackNewest has verified.
func (q *Reader) completeWithNewest(r *read) {
	newest := &r.replies[r.newest]
	if newest.Kind == kv.Tombstone {
		q.completeWithValue(r, nil, 0)
	} else if value, err := erasure.Open(r.key, newest.Version, newest.Data); err == nil {
		q.completeWithValue(r, value, newest.Version)
	} else {
		q.completeWithError(r, CountNoQuorum, kv.ErrNoQuorum)
	}
}

// tryCompleteWithVersion completes r with the version that a quorum holds, unless it fails to verify.
func (q *Reader) tryCompleteWithVersion(r *read, agreeing slotSet) bool {
	version := r.replies[agreeing.first()].Version
	var value []byte
	if valueSlots := agreeing & r.getValueSlots(); (agreeing &^ valueSlots).count() < kv.Quorum {
		var ok bool
		if !r.isContradicted {
			value, ok = q.decodeValue(r, valueSlots, version)
		}
		if !ok {
			value, ok = q.recoverValue(r, valueSlots, version)
		}
		if !ok {
			return false
		}
	}
	if r.isContradicted {
		q.reportMismatches(r, agreeing)
	}
	if value == nil {
		version = 0
	}
	q.completeWithValue(r, value, version)
	return true
}

// decodeValue is the allocation-free path for replies that are intact.
func (q *Reader) decodeValue(r *read, agreeing slotSet, version kv.Index) ([]byte, bool) {
	var fragments [kv.GroupSize][]byte
	for slot := range agreeing.all {
		reply := &r.replies[slot]
		if reply.Kind == kv.Full {
			value, err := erasure.Open(r.key, version, reply.Data)
			return value, err == nil
		}
		fragments[r.key.FragmentIndex(slot)] = reply.Data
	}
	sealed, err := erasure.Decode(q.sealed[:0], &fragments)
	if err != nil {
		return nil, false
	}
	q.sealed = sealed
	for _, fragment := range fragments[:kv.DataFragments] {
		if len(fragment) == 0 {
			q.counters[CountParityDecodes]++
			break
		}
	}
	value, err := erasure.Open(r.key, version, sealed)
	return value, err == nil
}

// recoverValue tries every subset of the replies, and reports those that are damaged.
func (q *Reader) recoverValue(r *read, agreeing slotSet, version kv.Index) ([]byte, bool) {
	var records [kv.GroupSize]kv.Record
	for slot := range agreeing.all {
		records[slot] = r.replies[slot].Record
	}
	sealed, corruptSlots, err := erasure.Recover(r.key, version, records)
	if err != nil {
		return nil, false
	}
	for _, slot := range corruptSlots {
		q.reportCorruption(r, slot)
	}
	value, err := erasure.Open(r.key, version, sealed)
	return value, err == nil
}

// reportMismatches reports the members whose reply lag does not explain: they have applied the
// agreed version, and hold a version that the agreeing members have applied too.
func (q *Reader) reportMismatches(r *read, agreeing slotSet) {
	agreed := &r.replies[agreeing.first()]
	for slot := range (r.counted &^ agreeing).all {
		reply := &r.replies[slot]
		isExplained := reply.AsOf < agreed.Version || reply.Version > agreed.AsOf && isComplete(&reply.Record)
		if !isExplained && (reply.HasValue() || agreed.HasValue()) {
			q.reportCorruption(r, slot)
		}
	}
}

func (q *Reader) reportCorruption(r *read, slot kv.Slot) {
	q.counters[CountCorruptions]++
	q.config.Output.ReportCorruption(r.route.shard, r.key, r.route.group.Servers[slot])
}
