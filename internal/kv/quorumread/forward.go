package quorumread

import (
	"cmp"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

const (
	// maxRelayCount is the number of members that are asked to relay a read before it is performed directly.
	maxRelayCount = 2
	// paceBurstCount is the number of datagrams that a relay gets without pacing. Random arrivals at up to a
	// third of the paced rate then rarely wait.
	paceBurstCount = 4
	// relayWatchInterval is the silence after which a front end probes the relay whose result it waits for.
	relayWatchInterval = minSilenceLimit / 2
)

// RelayPolicy says whether a Reader passes its reads to a member. The zero value reads directly.
type RelayPolicy struct {
	// IsEnabled relays every read. Without it, only the reads of hot groups are passed on.
	IsEnabled bool
	// IsInCell says that the policy and Domain are those of this process's cell. It then reads the core directly.
	IsInCell bool
	// Domain is the failure domain of this process.
	Domain kv.Slot
	// Interval is the least mean time between two datagrams to one relay.
	Interval time.Duration
	// RetryInterval is the least mean time between two datagrams with retries, over all groups. When this process's link
	// is saturated every read times out, no group stands out as hot, and retries would keep the link saturated.
	RetryInterval time.Duration
	Combine       CombinePolicy
	// CellCount is the number of cells that share the core, or 0 if that is unknown.
	CellCount int
}

// SetRelayPolicy applies policy to the reads that are sent from now on.
func (q *Reader) SetRelayPolicy(policy RelayPolicy) {
	if policy.IsInCell {
		q.getCellReader().forwarder.policy = policy
		q.neighbor.forwarder.policy, policy = RelayPolicy{IsInCell: true, Domain: policy.Domain}, RelayPolicy{CellCount: policy.CellCount}
	}
	q.forwarder.policy = policy
}

// forwarder passes the reads of a Reader to relays and combiners, and paces them. It judges no member's reply: a
// forwarded read has the result of the one quorum read that a relay performs for it.
type forwarder struct {
	reader *Reader
	policy RelayPolicy
	// hedge covers whole forwarded reads.
	hedge hedgeEstimator
	// meanDatagramGap is a moving average of the time between two datagrams that chargeRequest counts.
	meanDatagramGap time.Duration
	lastDatagramAt  MonotonicTime
	retryPacer      pacer
	// probedAt is the time of the last retry that did not wait for getSharedDelay.
	probedAt MonotonicTime
}

// forwardAttempt is one request to a relay or a combiner.
type forwardAttempt struct {
	sentAt MonotonicTime
	// The server is in slot of route.
	route *route
	slot  kv.Slot
	// isPending says that the last notice of that server was StatusPending.
	isPending bool
}

func (a *forwardAttempt) getPeer() *peer { return a.route.peers[a.slot] }

// forwardState is the forwarder's part of a read.
type forwardState struct {
	// combiners lists the servers that get the read in place of the members of its route, or is nil.
	combiners *route
	// maySkipCombiner says that the combiner only saves datagrams, so the relay is asked if it fails.
	maySkipCombiner bool
	// wasForwarded says that a relay or a combiner has been asked.
	wasForwarded bool
	// wasPending says that any server has sent StatusPending.
	wasPending bool
	// awaitsParts says that the timeout is that of the missing parts of a response that has ended.
	awaitsParts  bool
	partialValue partialValue
}

// getForwardRoute returns the group whose members are asked to perform the whole read.
func (r *read) getForwardRoute() *route { return cmp.Or(r.combiners, r.route) }

// chooseFirstHop returns the slot, in the forward route of r, of the server that gets r, or false for a direct read.
func (f *forwarder) chooseFirstHop(r *read) (kv.Slot, bool) {
	r.combiners = nil
	if r.route.local != 0 && r.role == roleCombiner {
		r.role = roleRelay
	}
	if r.route.local != 0 || r.role == roleRelay || len(r.waiters) == 0 || r.route.shard == kv.CatalogShard {
		return 0, false
	}
	slot, isCombined := f.assignCombiner(r)
	if isCombined {
		return slot, true
	}
	if f.assignOptionalCombiner(r) {
		return f.policy.Domain, true
	}
	if !f.policy.IsEnabled && r.role != roleCombiner {
		return 0, false
	}
	return f.findFirstRelay(r.route, r.role == roleCombiner)
}

// takePacing returns 0 if r may be sent to its first hop now, or else the time at which it may.
func (f *forwarder) takePacing(r *read, slot kv.Slot, isForwarded bool) (dueAt MonotonicTime) {
	now := f.reader.now
	if r.combiners != nil || r.role == roleCombiner {
		return f.getGroupLoad(r.route).readPacer.take(now, f.policy.Combine.Interval, paceBurstCount)
	}
	dueAt = f.takeBypass(r)
	if dueAt != 0 || !isForwarded {
		return dueAt
	}
	return r.route.peers[slot].pacer.take(now, f.policy.Interval, paceBurstCount)
}

// findFirstRelay returns the member of route that should get a read, or false if a direct read is faster.
func (f *forwarder) findFirstRelay(route *route, isHot bool) (kv.Slot, bool) {
	if f.checkNearServer(route, isHot) {
		return f.policy.Domain, true
	}
	return f.findOtherRelay(route)
}

// checkNearServer reports whether the server of route in this process's domain works, and probes it otherwise.
func (f *forwarder) checkNearServer(route *route, isHot bool) bool {
	q, slot := f.reader, f.policy.Domain
	p := route.peers[slot]
	sharedDelay := q.getSharedDelay()
	isHealthy := p.getCost(f.hedge.delay) < max(f.hedge.delay, sharedDelay) && p.getSilence(q.now) <= sharedDelay
	// A server that is often paused responds too soon for a timeout. The servers of a hot group are all late in that way.
	isHealthy = isHealthy && (isHot || p.tailRoundTrip < getHealthyLimit(q.domains[slot].tailRoundTrip))
	p.setHealthy(q.now, isHealthy)
	if isHealthy && q.now >= route.avoidUntil[slot] {
		return true
	}
	q.probeMembers(route, kv.MakeSlotSet(slot))
	return false
}

// findOtherRelay returns the best member outside this process's domain. It returns false if that member is at
// another site, because a relay there would take two wide-area round trips and a direct read only one.
func (f *forwarder) findOtherRelay(route *route) (kv.Slot, bool) {
	q, own := f.reader, f.policy.Domain
	rank := q.rankMembers(route)
	slot := q.chooseMembers(route, &rank, kv.AllSlots&^kv.MakeSlotSet(own), 1).First()
	return slot, q.domains[slot].roundTrip <= 2*q.domains[own].roundTrip+siteDistance
}

// forwardRead replaces the round of r, if any, with a request to slot of its forward route.
func (f *forwarder) forwardRead(r *read, slot kv.Slot) {
	q := f.reader
	if r.combiners != nil {
		q.counters[CountCombined]++
	} else {
		q.counters[CountRelayed]++
	}
	r.wasForwarded = true
	q.replaceRound(r, round{phase: phaseForwarded})
	f.sendAttempt(r, slot)
}

func (f *forwarder) sendAttempt(r *read, slot kv.Slot) {
	q := f.reader
	r.attempts[r.attemptCount] = forwardAttempt{sentAt: q.now, route: r.getForwardRoute(), slot: slot}
	r.attemptCount++
	delay := f.hedge.delay
	if q.isInCell() && !f.policy.IsEnabled {
		// Only pending keys are forwarded, which give no samples.
		delay = 3 * q.hedge.delay
	}
	q.setTimeout(r, q.now.Add(min(delay, max(q.hedge.delay, recoveryHedgeDelay))))
	request := &q.request
	request.CachedVersion = 0
	request.ID, request.Shard, request.Key, request.SentAt = r.id|forwardBit, r.route.shard, r.key, q.now
	request.Operation, request.UseStream, request.NeedsHint, request.Generation = OperationRelay, false, r.needsHint, r.route.generation
	if r.combiners != nil {
		request.Operation = OperationCombine
	}
	f.chargeRequest(r, slot)
	q.sendRequest(r.getForwardRoute().peers[slot])
}

// watchPendingRelay extends the wait for a relay in a cell that waits for the core, for as long as that relay answers anything. It returns
// false if r waits for no such relay.
func (f *forwarder) watchPendingRelay(r *read) (isExtended bool) {
	q := f.reader
	if !q.isInCell() || r.phase != phaseForwarded || r.awaitsParts {
		return false
	}
	attempt := &r.attempts[r.attemptCount-1]
	p := attempt.getPeer()
	if !attempt.isPending || q.isUnreachable(p) {
		return false
	}
	if p.unansweredSince == 0 && q.now.Sub(p.heardAt) >= relayWatchInterval {
		q.counters[CountProbes]++
		q.request = Request{ID: q.reads.lastID % idStep, Operation: OperationProbe, SentAt: q.now}
		q.sendRequest(p)
	}
	q.setTimeout(r, q.now.Add(relayWatchInterval))
	return true
}

func (f *forwarder) handleTimeout(r *read) {
	if r.awaitsParts {
		// A path that loses parts would do so again.
		f.readDirectly(r)
		return
	}
	last := r.attempts[r.attemptCount-1]
	f.reader.recordTimeout(last.route, last.slot, last.sentAt)
	f.replaceRelay(r)
}

// replaceRelay asks a second relay, and after that the members directly. Earlier relays may still complete r.
// After an optional combiner it asks the relay of this domain, unless the combiner has shown that it is waiting for that one.
func (f *forwarder) replaceRelay(r *read) {
	skipsCombiner := r.combiners != nil
	if skipsCombiner && !r.maySkipCombiner {
		f.replaceCombiner(r)
		return
	}
	r.combiners = nil
	isRedirected := f.divertRetry(r) || f.reader.maybeReroute(r)
	if isRedirected {
		return
	}
	if r.attemptCount < maxRelayCount {
		slot, ok := f.policy.Domain, true
		if !skipsCombiner || r.wasPending || !f.checkNearServer(r.route, false) {
			slot, ok = f.findOtherRelay(r.route)
		}
		if ok && r.findAttempt(r.route.group.Servers[slot]) == nil {
			f.reader.counters[CountRelayHedges]++
			f.sendAttempt(r, slot)
			return
		}
	}
	f.readDirectly(r)
}

func (f *forwarder) readDirectly(r *read) {
	f.reader.counters[CountRelayFallbacks]++
	r.phase, r.awaitsParts = phaseReading, false
	f.reader.requestQuorum(r)
}

func (f *forwarder) handleTooLarge(r *read, response *Response) {
	if q := f.reader; response.ExceedsRelayLimit && q.isInCell() {
		q.deferrals.takeOverLargeRead(q, r)
	} else {
		f.readDirectly(r)
	}
}

// findAttempt returns the request of this round to server, or nil.
func (r *read) findAttempt(server kv.ServerID) *forwardAttempt {
	for i := range r.attemptCount {
		if r.attempts[i].getPeer().server == server {
			return &r.attempts[i]
		}
	}
	return nil
}

// handleResponse processes the response of a relay or a combiner.
func (f *forwarder) handleResponse(r *read, server kv.ServerID, response *Response) {
	q, attempt := f.reader, r.findAttempt(server)
	if attempt == nil {
		return
	}
	q.measureResponse(attempt.getPeer(), response)
	isAwaited := r.phase == phaseForwarded && attempt == &r.attempts[r.attemptCount-1]
	switch response.Status {
	case StatusHint:
		if r.needsHint {
			q.deliverHint(r, response.Data)
		}
	case StatusPart:
		if r.addPart(response, &q.reads.buffers) {
			f.acceptResult(r, attempt, response, r.parts)
		}
	case StatusPending:
		if attempt.isPending, r.wasPending = true, true; q.isInCell() {
			q.pendingKeys.add(r.key, q.now)
		}
		if isAwaited && !r.awaitsParts && !f.watchPendingRelay(r) {
			q.setTimeout(r, max(r.dueAt, attempt.sentAt.Add(recoveryHedgeDelay)))
		}
	case StatusOK:
		switch {
		case response.AsOf == 0:
			f.acceptResult(r, attempt, response, response.Data)
		case r.addPart(response, &q.reads.buffers):
			f.acceptResult(r, attempt, response, r.parts)
		case r.phase == phaseForwarded:
			r.awaitsParts = true
			q.setTimeout(r, q.now.Add(maxReorderDelay))
		}
	case StatusTooLarge:
		// The value is too large for any relay, so it does not matter which one says so.
		if r.phase == phaseForwarded {
			f.handleTooLarge(r, response)
		}
	case StatusUnavailable, StatusStreamFailed:
		attempt.isPending = false
		if isAwaited {
			attempt.route.avoidUntil[attempt.slot] = q.now.Add(avoidDuration)
			q.reportStaleRoute(r.route, server, 0)
			f.replaceRelay(r)
		}
	}
}

// acceptResult takes a result of any epoch, because the relay has applied the epoch rule to its own quorum.
func (f *forwarder) acceptResult(r *read, attempt *forwardAttempt, response *Response, value []byte) {
	q := f.reader
	if response.Epoch > r.route.homeEpoch {
		q.reportStaleRoute(r.route, attempt.getPeer().server, response.Epoch)
	}
	// A relay in a cell may have waited for the core.
	if !q.isInCell() || !r.wasPending {
		f.hedge.addRound(q.now, q.now.Sub(r.roundStartedAt))
		f.hedge.addSample(attempt.sentAt, q.now.Sub(attempt.sentAt))
	}
	// A front end that forwards every read has no other measure of the distance to the members.
	q.hedge.delay = max(q.hedge.delay, f.hedge.getDistance()*3/2)
	q.measureWindows(r)
	r.summary = coreread.Summary{}
	r.summary.AddReply(&response.Reply)
	if response.Epoch != r.route.homeEpoch {
		// The indexes of another epoch may be those of a recovered shard, which has another log.
		r.summary.StableIndex = 0
	}
	if response.Kind == kv.Full {
		q.completeWithValue(r, value, response.Version)
	} else {
		q.completeWithValue(r, nil, 0)
	}
}
