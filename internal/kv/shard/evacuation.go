package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/failuredetector"
)

// An evacuation replaces the member on a failed server within seconds. Each group does that by itself, so it needs
// neither the controller nor the metadata group, and takes no longer in a large fleet.
//
//  1. A quorum of the voters suspect the member (failure_detector.go).
//  2. The leader asks some servers of that failure domain for an offer. Those with spare capacity answer.
//  3. It invites the least loaded one, which then joins as in any replacement (replace.go).
//
// The shards of one group move to one server, although they have different leaders. Scattered shards would multiply
// each server's partners, and so its datagrams and the groups that can lose a quorum; see journal/evacuation.md.

const (
	// maxOfferRequests is the number of servers that are asked at a time. With half of a domain down, 8 answer.
	maxOfferRequests = 16
	// settleSlowTicks is how long a server must have been connected before it offers. The servers of a domain return from
	// an outage at slightly different times, and the first must not take the shards of the others.
	settleSlowTicks = 2 * failuredetector.TimeoutSlowTicks
	// A server with maxSharePercent of an even share of the shards takes no further group. The loss of half of a domain needs 200.
	maxSharePercent = 250
)

// offerRequest asks a server whether it can take a further shard with that many records.
type offerRequest struct {
	RecordCount int     `cbor:"1,keyasint"`
	Vacancy     vacancy `cbor:"2,keyasint"`
	// IsUrgent says that the group has only three members left.
	IsUrgent bool `cbor:"3,keyasint"`
}

// vacancy is the servers of a group, with 0 in the slot of the failed one.
type vacancy [kv.GroupSize]kv.ServerID

func getVacancy(m *Membership, slot kv.Slot) vacancy {
	servers := m.GetGroup().Servers
	servers[slot] = 0
	return servers
}

// getRank orders the servers of a domain alike for all leaders of a group, and differently for each group.
func (v vacancy) getRank(server kv.ServerID) uint64 {
	var buffer []byte
	for _, id := range append(v[:], server) {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(id))
	}
	return xxhash.Sum64(buffer)
}

// offer is a positive answer to an offerRequest, or with IsWithdrawn a negative answer to an invitation.
type offer struct {
	// ShareCount is the result of Host.getShareCount.
	ShareCount  int     `cbor:"1,keyasint"`
	Vacancy     vacancy `cbor:"2,keyasint"`
	IsWithdrawn bool    `cbor:"3,keyasint,omitzero"`
}

// invitation asks a server to take its slot over. It is void if the server knows a later membership.
type invitation struct {
	Membership  Membership `cbor:"1,keyasint"`
	RecordCount int        `cbor:"2,keyasint"`
	// ShareCount is that of the offer. A server that has taken another group since withdraws the offer.
	ShareCount int `cbor:"3,keyasint"`
}

// offerRound holds the offers for one vacancy, for all shards that a server leads.
type offerRound struct {
	// number counts the earlier rounds. Each round asks the next servers by rank.
	number int
	// awaited lists the servers that were asked and have not offered.
	awaited []kv.ServerID
	// request goes to each awaited server once that has answered a datagram.
	request *offerRequest
	// receiver made the best offer so far, of shareCount, or is 0.
	receiver   kv.ServerID
	shareCount int
	// The receiver is invited from usableAt until expiresAt.
	usableAt, expiresAt time.Duration
	// requester is a leader that awaits the result of this round, and finder a voter that has got an offer (offer_search.go).
	requester, finder kv.ServerID
}

// evacuator is a server's state of the evacuations that it leads or receives.
type evacuator struct {
	rounds map[vacancy]offerRound
	// acceptedAt is when this server last accepted an invitation, or 0.
	acceptedAt time.Duration
	// unreliableUntil ends the time in which this server, which was evacuated itself, takes only urgent shards. A flapping
	// server would otherwise attract the shards of others, because it has none.
	unreliableUntil time.Duration
	// handoverAt is the earliest time for the next handOverWithoutDatagrams.
	handoverAt time.Duration
}

func (h *Host) canEvacuate() bool {
	if h.options.ListReceivers == nil {
		return false
	}
	for slot := range kv.Slot(kv.GroupSize) {
		if len(h.options.ListReceivers(slot)) > 1 {
			return true
		}
	}
	return false
}

// advanceEvacuations reports whether it needs the next tick soon.
func (h *Host) advanceEvacuations() (isBusy bool) {
	maps.DeleteFunc(h.evacuator.rounds, func(_ vacancy, round offerRound) bool { return h.now >= round.expiresAt+2*h.tuning.getSlowTick() })
	if (len(h.failures.ListSuspects()) == 0 && !h.failures.IsAccused(h.now)) || !h.canEvacuate() {
		return false
	}
	// The metadata group comes first, because the replicas are sorted.
	for _, r := range h.replicas {
		if slot, found := h.findFailedSlot(r); found {
			h.evacuateSlot(r, slot)
			isBusy = true
		}
	}
	return isBusy
}

// findFailedSlot returns a slot that r, as the leader, can invite a receiver for now. Of two it prefers one whose domain has offered.
func (h *Host) findFailedSlot(r *replica) (failed kv.Slot, found bool) {
	m := &r.store.Membership
	if r.leader == nil || m.isJoint() {
		return 0, false
	}
	var firstSlot kv.Slot
	if m.Learner.ID != 0 {
		// The slots take turns, because either receiver may be the faster one.
		firstSlot = r.leader.replacement.invitedSlot + 1
	}
	for offset := range kv.Slot(kv.GroupSize) {
		slot := (firstSlot + offset) % kv.GroupSize
		if !h.failures.HasFailed(m.Voters[slot].Server, m.GetGroup(), h.now) || h.toleratesSlowMember(m, slot) || !h.mayDisplaceLearner(r, slot) {
			continue
		}
		failed, found = slot, true
		if round := h.evacuator.rounds[getVacancy(m, failed)]; round.receiver != 0 || h.now >= round.expiresAt {
			break
		}
	}
	return failed, found
}

// toleratesSlowMember reports whether the suspect in slot stays for now. With cells, most lookups do not read the core, and a rebuild
// would load it more than one slow member does. A second suspect ends that, because a third would cost the group its quorum.
func (h *Host) toleratesSlowMember(m *Membership, slot kv.Slot) bool {
	server := m.Voters[slot].Server
	hasOtherFailure := slices.ContainsFunc(m.Voters[:], func(other Member) bool {
		return other.Server != server && (h.failures.HasFailed(other.Server, m.GetGroup(), h.now) || h.failures.HasStopped(other.Server))
	})
	return !hasOtherFailure && h.failures.IsMerelySlow(server, h.now) && h.feedsCells()
}

// hasWorkingLearner reports whether r, the leader, has a learner that restores redundancy and answers.
func (h *Host) hasWorkingLearner(r *replica) bool {
	learner := r.store.Membership.Learner
	return learner.ID != 0 && !h.failures.IsSuspected(learner.Server) && !r.leader.isLearnerSilent() && !r.isMovingHealthyMember()
}

// mayDisplaceLearner reports whether a receiver for slot could become the learner of r, the leader (displacement.go).
func (h *Host) mayDisplaceLearner(r *replica, slot kv.Slot) bool {
	if !h.hasWorkingLearner(r) {
		return true
	}
	if slot != r.store.Membership.ChangingSlot {
		return r.leader.isLearnerSlowerThan(0, 0)
	}
	duration := secondReceiverSlowTicks * h.tuning.getSlowTick()
	return r.leader.isLearnerSlow(duration, duration)
}

func (h *Host) evacuateSlot(r *replica, slot kv.Slot) {
	m, state := &r.store.Membership, &r.leader.replacement
	vacant := getVacancy(m, slot)
	round := h.evacuator.rounds[vacant]
	if h.now >= round.expiresAt {
		request := &offerRequest{RecordCount: r.store.table.Len(), Vacancy: vacant, IsUrgent: h.isAtQuorum(m)}
		if slot == m.ChangingSlot && h.hasWorkingLearner(r) {
			h.requestOffers(slot, request, m.Learner.Server)
			return
		}
		h.handOverToFinder(vacant, slot)
		h.requestOffers(slot, request, 0)
		h.delegateSearch(request)
		return
	}
	isInvited := state.invitedVersion == m.Version && h.now < state.invitationEnd
	if isInvited || round.receiver == 0 || h.now < round.usableAt {
		return
	}
	if m.Learner.ID == 0 || state.invitedVersion != m.Version {
		r.store.logger.Warn("replacing a failed member", "from", m.Voters[slot].Server, "to", round.receiver)
	}
	state.invitedVersion, state.invitedSlot, state.invitationEnd = m.Version, slot, h.now+h.tuning.getSlowTick()
	request := &invitation{Membership: *m, RecordCount: r.store.table.Len(), ShareCount: round.shareCount}
	h.send(round.receiver, message{Shard: r.store.shard, Invitation: request})
}

// requestOffers starts a round. It does not ask the server excluded, which may be 0.
func (h *Host) requestOffers(slot kv.Slot, request *offerRequest, excluded kv.ServerID) {
	round := offerRound{request: request, expiresAt: h.now + h.tuning.getSlowTick()}
	if previous, found := h.evacuator.rounds[request.Vacancy]; found && previous.receiver == 0 {
		round.number = previous.number + 1
	}
	receivers := slices.DeleteFunc(slices.Clone(h.options.ListReceivers(slot)), func(server kv.ServerID) bool {
		return server == h.options.Server || server == excluded || h.failures.IsSuspected(server)
	})
	slices.SortFunc(receivers, func(a, b kv.ServerID) int { return cmp.Compare(request.Vacancy.getRank(a), request.Vacancy.getRank(b)) })
	for index := range min(len(receivers), maxOfferRequests) {
		server := receivers[(round.number*maxOfferRequests+index)%len(receivers)]
		round.awaited = append(round.awaited, server)
		if h.options.SendDatagram == nil {
			h.send(server, message{OfferRequest: request})
		} else {
			h.sendDatagramPing(server)
		}
	}
	h.evacuator.rounds[request.Vacancy] = round
}

func (h *Host) handleOfferRequest(from kv.ServerID, request *offerRequest) {
	if h.canReceive(request.Vacancy, request.RecordCount) && (request.IsUrgent || h.now >= h.evacuator.unreliableUntil) {
		h.send(from, message{Offer: &offer{ShareCount: h.getShareCount(request.Vacancy), Vacancy: request.Vacancy}})
	}
}

// fillsVacancy reports whether the server already has another shard of that group.
func (h *Host) fillsVacancy(vacant vacancy) bool {
	return slices.ContainsFunc(h.replicas, func(r *replica) bool { return getVacancy(&r.store.Membership, h.options.Slot) == vacant })
}

// getShareCount returns the number of even shares of the shards, rounded, that the server would hold with one more, or 0 if it
// fills the vacancy already. A running evacuation adds one, because its other shards may not have been invited yet.
func (h *Host) getShareCount(vacant vacancy) int {
	if h.fillsVacancy(vacant) {
		return 0
	}
	count := 1 + (h.getSharePercent()+50)/100
	if slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.joiner.isInvited || r.scan.isEvacuating() }) {
		count++
	}
	if h.now < h.evacuator.unreliableUntil {
		count += maxSharePercent / 100
	}
	return count
}

// handleWithdrawal lets the next tick ask for new offers, and invite again for r, which may be nil.
func (h *Host) handleWithdrawal(from kv.ServerID, r *replica, vacant vacancy) {
	if h.evacuator.rounds[vacant].receiver == from {
		delete(h.evacuator.rounds, vacant)
	}
	if r != nil && r.leader != nil {
		r.leader.replacement.invitationEnd = 0
	}
}

// handleOffer waits an election timeout for further offers, because each may need a new connection.
func (h *Host) handleOffer(from kv.ServerID, received offer) {
	vacant := received.Vacancy
	round := h.evacuator.rounds[vacant]
	index := slices.Index(round.awaited, from)
	if index < 0 {
		return
	}
	round.awaited = slices.Delete(round.awaited, index, index+1)
	if round.requester != 0 && round.receiver == 0 {
		h.send(round.requester, message{FoundOffer: &vacant})
	}
	if round.receiver == 0 || cmp.Or(cmp.Compare(received.ShareCount, round.shareCount), cmp.Compare(vacant.getRank(from), vacant.getRank(round.receiver))) < 0 {
		round.receiver, round.shareCount = from, received.ShareCount
	}
	round.usableAt = cmp.Or(round.usableAt, h.now+h.tuning.ElectionTimeout)
	if len(round.awaited) == 0 || received.ShareCount == 0 {
		round.usableAt = h.now
	}
	round.expiresAt = max(round.expiresAt, round.usableAt+h.tuning.getRetryDelay())
	h.evacuator.rounds[vacant] = round
}

// isAtQuorum reports whether one more failure would make the shard unavailable.
func (h *Host) isAtQuorum(m *Membership) bool {
	downCount := 0
	for _, voter := range m.Voters {
		if h.failures.IsSuspected(voter.Server) || h.failures.HasStopped(voter.Server) {
			downCount++
		}
	}
	return downCount >= kv.ParityFragments
}

// recordDeparture takes the loss of a shard for an evacuation if it closely follows a failure of this process. A start is none.
func (h *Host) recordDeparture(r *replica) {
	failedAt := h.failures.GetOwnFailureTime()
	hasFailed := r.store.hasServed && failedAt > h.rollbackDetector.startedAt
	if hasFailed && h.now-failedAt < 2*settleSlowTicks*h.tuning.getSlowTick() {
		h.evacuator.unreliableUntil = h.now + h.tuning.ReturnDelay
	}
}

// getSharePercent returns the server's number of shards, relative to an even share.
func (h *Host) getSharePercent() int {
	return 100 * len(h.replicas) * len(h.options.ListReceivers(h.options.Slot)) / (h.options.ShardCount + 1)
}

// canReceive reports whether the server has the capacity for a further shard, beside those that it is still rebuilding.
func (h *Host) canReceive(vacant vacancy, recordCount int) bool {
	if !h.canEvacuate() || h.failures.IsCongested() || h.isDiskStalled() || h.now < h.scanner.refusesEvacuationsUntil {
		return false
	}
	slowTick, receivers := h.tuning.getSlowTick(), h.options.ListReceivers(h.options.Slot)
	isSettled := h.failures.HasBeenConnected(settleSlowTicks*slowTick, h.now)
	// The limits of load apply only to a group's first shard, so that they split no group.
	isFull := (h.getSharePercent() >= maxSharePercent || h.options.IsOverloaded()) && !h.fillsVacancy(vacant)
	if !isSettled || isFull || !slices.Contains(receivers, h.options.Server) || h.disk.GetPressure() != 0 {
		return false
	}
	incomingCount := 1
	for _, r := range h.replicas {
		if r.joiner.isInvited || r.store.Phase == Rebuilding {
			incomingCount++
		}
	}
	return h.options.HasMemory(incomingCount*recordCount, ImportMemoryReserve)
}

func (h *Host) handleInvitation(from kv.ServerID, shard kv.ShardID, received *invitation) {
	if received.Membership.Version < h.formerMemberships[shard].Version {
		return
	}
	vacant := getVacancy(&received.Membership, h.options.Slot)
	if !h.canReceive(vacant, received.RecordCount) || h.getShareCount(vacant) > received.ShareCount {
		h.send(from, message{Shard: shard, Offer: &offer{Vacancy: vacant, IsWithdrawn: true}})
		return
	}
	r := h.addReplica(shard)
	r.handleMembership(from, &membershipReply{Membership: received.Membership})
	if r.store.Phase == Joining && r.store.Membership == received.Membership && !r.joiner.isInvited {
		r.joiner.isInvited, r.joiner.requestAt, h.evacuator.acceptedAt = true, 0, h.now
		h.Counters.Evacuations.Add(1)
	}
}

// HasRecentEvacuation reports whether this server has taken a member over within Tuning.ReturnDelay.
func (h *Host) HasRecentEvacuation() bool {
	return h.evacuator.acceptedAt != 0 && h.options.Now()-h.evacuator.acceptedAt < h.tuning.ReturnDelay
}
