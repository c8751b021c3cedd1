package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evacuation"
	"github.com/stripedns/stripedns/internal/kv/failuredetector"
)

// This file carries out the decisions of package evacuation.

// settleSlowTicks is how long a server must have been connected before it offers. The servers of a domain return from
// an outage at slightly different times, and the first must not take the shards of the others.
const settleSlowTicks = 2 * failuredetector.TimeoutSlowTicks

// evacuator is a server's state of the evacuations that it leads or receives.
type evacuator struct {
	rounds   evacuation.Rounds
	receiver evacuation.Receiver
	// handoverAt is the earliest time for the next handOverWithoutDatagrams.
	handoverAt time.Duration
}

func getVacancy(m *Membership, slot kv.Slot) evacuation.Vacancy {
	return evacuation.MakeVacancy(m.GetGroup(), slot)
}

// invitation asks a server to take its slot over. It is void if the server knows a later membership.
type invitation struct {
	Membership  Membership `cbor:"1,keyasint"`
	RecordCount int        `cbor:"2,keyasint"`
	// ShareCount is that of the offer. A server that has taken another group since withdraws the offer.
	ShareCount int `cbor:"3,keyasint"`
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
	h.evacuator.rounds.DeleteExpired(h.now - 2*h.tuning.getSlowTick())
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
		if round := h.evacuator.rounds[getVacancy(m, failed)]; round.Receiver != 0 || h.now >= round.ExpiresAt {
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
	if h.now >= round.ExpiresAt {
		request := &evacuation.OfferRequest{RecordCount: r.store.table.Len(), Vacancy: vacant, IsUrgent: h.isAtQuorum(m)}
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
	if isInvited || round.Receiver == 0 || h.now < round.UsableAt {
		return
	}
	if m.Learner.ID == 0 || state.invitedVersion != m.Version {
		r.store.logger.Warn("replacing a failed member", "from", m.Voters[slot].Server, "to", round.Receiver)
	}
	state.invitedVersion, state.invitedSlot, state.invitationEnd = m.Version, slot, h.now+h.tuning.getSlowTick()
	request := &invitation{Membership: *m, RecordCount: r.store.table.Len(), ShareCount: round.ShareCount}
	h.send(round.Receiver, message{Shard: r.store.shard, Invitation: request})
}

// requestOffers starts a round. It does not ask the server excluded, which may be 0.
func (h *Host) requestOffers(slot kv.Slot, request *evacuation.OfferRequest, excluded kv.ServerID) {
	for _, server := range h.evacuator.rounds.Start(request, h.listOtherWorkingServers(h.options.ListReceivers(slot), excluded), h.now+h.tuning.getSlowTick()) {
		if h.options.SendDatagram == nil {
			h.send(server, message{OfferRequest: request})
		} else {
			h.sendDatagramPing(server)
		}
	}
}

func (h *Host) listOtherWorkingServers(servers []kv.ServerID, excluded kv.ServerID) []kv.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server kv.ServerID) bool {
		return server == h.options.Server || server == excluded || h.failures.IsSuspected(server)
	})
}

func (h *Host) handleOfferRequest(from kv.ServerID, request *evacuation.OfferRequest) {
	if h.canReceive(request.Vacancy, request.RecordCount) && h.evacuator.receiver.MayOffer(request, h.now) {
		h.send(from, message{Offer: &evacuation.Offer{ShareCount: h.getShareCount(request.Vacancy), Vacancy: request.Vacancy}})
	}
}

// fillsVacancy reports whether the server already has another shard of that group.
func (h *Host) fillsVacancy(vacant evacuation.Vacancy) bool {
	return slices.ContainsFunc(h.replicas, func(r *replica) bool { return getVacancy(&r.store.Membership, h.options.Slot) == vacant })
}

// getShareCount returns 0 if the server fills the vacancy already.
func (h *Host) getShareCount(vacant evacuation.Vacancy) int {
	if h.fillsVacancy(vacant) {
		return 0
	}
	isEvacuating := slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.joiner.isInvited || r.scan.isEvacuating() })
	return h.evacuator.receiver.GetShareCount(h.getSharePercent(), isEvacuating, h.now)
}

// handleWithdrawal lets the next tick ask for new offers, and invite again for r, which may be nil.
func (h *Host) handleWithdrawal(from kv.ServerID, r *replica, vacant evacuation.Vacancy) {
	h.evacuator.rounds.Withdraw(from, vacant)
	if r != nil && r.leader != nil {
		r.leader.replacement.invitationEnd = 0
	}
}

// handleOffer waits an election timeout for further offers, because each may need a new connection.
func (h *Host) handleOffer(from kv.ServerID, received evacuation.Offer) {
	if requester := h.evacuator.rounds.AddOffer(from, received, h.now, h.tuning.ElectionTimeout, h.tuning.getRetryDelay()); requester != 0 {
		h.send(requester, message{FoundOffer: &received.Vacancy})
	}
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
		h.evacuator.receiver.UnreliableUntil = h.now + h.tuning.ReturnDelay
	}
}

// getSharePercent returns the server's number of shards, relative to an even share.
func (h *Host) getSharePercent() int {
	return 100 * len(h.replicas) * len(h.options.ListReceivers(h.options.Slot)) / (h.options.ShardCount + 1)
}

// canReceive reports whether the server has the capacity for a further shard, beside those that it is still rebuilding.
func (h *Host) canReceive(vacant evacuation.Vacancy, recordCount int) bool {
	if !h.canEvacuate() || h.failures.IsCongested() || h.isDiskStalled() || h.now < h.scanner.refusesEvacuationsUntil {
		return false
	}
	slowTick, receivers := h.tuning.getSlowTick(), h.options.ListReceivers(h.options.Slot)
	isSettled := h.failures.HasBeenConnected(settleSlowTicks*slowTick, h.now)
	// The limits of load apply only to a group's first shard, so that they split no group.
	isFull := (h.getSharePercent() >= evacuation.MaxSharePercent || h.options.IsOverloaded()) && !h.fillsVacancy(vacant)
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
		h.send(from, message{Shard: shard, Offer: &evacuation.Offer{Vacancy: vacant, IsWithdrawn: true}})
		return
	}
	r := h.addReplica(shard)
	r.handleMembership(from, &membershipReply{Membership: received.Membership})
	if r.store.Phase == Joining && r.store.Membership == received.Membership && !r.joiner.isInvited {
		r.joiner.isInvited, r.joiner.requestAt, h.evacuator.receiver.AcceptedAt = true, 0, h.now
		h.Counters.Evacuations.Add(1)
	}
}

// HasRecentEvacuation reports whether this server has taken a member over within Tuning.ReturnDelay.
func (h *Host) HasRecentEvacuation() bool {
	acceptedAt := h.evacuator.receiver.AcceptedAt
	return acceptedAt != 0 && h.options.Now()-acceptedAt < h.tuning.ReturnDelay
}
