package shard

import (
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A member is replaced in four steps. The new member draws a Raft ID and asks to join, so that no
// message can bring back an ID whose disk was lost.
//
//  1. The leader adds it as a learner, which stops Striped below that entry.
//  2. It decodes its fragments (scan.go), then pulls the later changes (catchup.go).
//  3. The leader swaps it for the old member in a joint configuration, which raises the epoch.
//  4. Once a quorum of the old members has applied the swap, the leader leaves that configuration.
//     From then on the new member counts, and the old one may delete its records.

// candidate is a join request that the leader has yet to act on.
type candidate struct {
	join
	server             kv.ServerID
	reason             displacementReason
	restoresRedundancy bool
}

// replacement is a leader's state of the membership changes in its term.
type replacement struct {
	// changeIndex is the last proposed membership change.
	changeIndex kv.Index
	// candidate is the last server that asked to join.
	candidate *candidate
	// preempted had to make room for another learner. Its requests are ignored until preemptionEnd,
	// so that it does not win the race to join again.
	preempted     kv.ServerID
	preemptionEnd time.Duration
	// successor displaced it to restore redundancy, and is 0 once a learner is added. No other server is added until
	// preemptionEnd, and none that restores no redundancy until reservationEnd, because a slow link may delay its request.
	successor      kv.ServerID
	reservationEnd time.Duration
	forecast       learnerForecast
	histories      map[kv.ServerID]attemptHistory
	// No further server is invited against membership invitedVersion until invitationEnd.
	invitedVersion kv.Index
	invitationEnd  time.Duration
	// invitedSlot is the slot of the last invitation.
	invitedSlot kv.Slot
}

func (r *replacement) addCandidate(now time.Duration, received *candidate) {
	isReserved := now < r.preemptionEnd || (now < r.reservationEnd && !received.restoresRedundancy)
	if r.successor != 0 && r.successor != received.server && isReserved {
		return
	}
	isOutranked := r.candidate != nil && r.candidate.Known == received.Known && r.candidate.reason > received.reason
	if !isOutranked && (received.server != r.preempted || now >= r.preemptionEnd) {
		r.candidate = received
	}
}

// takeCandidate returns the pending request if it was made against version, and forgets it.
func (r *replacement) takeCandidate(version kv.Index) *candidate {
	taken := r.candidate
	if r.candidate = nil; taken != nil && taken.Known == version {
		return taken
	}
	return nil
}

// Adopt makes this server take its slot of shard over from the present member. group may be old.
func (h *Host) Adopt(shard kv.ShardID, group kv.Group) error {
	if h.err != nil {
		return h.err
	}
	if h.disk.GetPressure() != PressureNone {
		return fmt.Errorf("the disk of server %d is too full for shard %d", h.options.Server, shard)
	}
	if h.beginCall(); h.isDiskStalled() {
		return fmt.Errorf("server %d cannot take shard %d, because the syncs of its disk hang or are too slow", h.options.Server, shard)
	}
	if h.measureMemory(); h.IsShortOfMemory() {
		return fmt.Errorf("server %d has too little memory left for shard %d", h.options.Server, shard)
	}
	r := h.addReplica(shard)
	switch r.store.Phase {
	case Frozen:
		return fmt.Errorf("shard %d is being recovered", shard)
	case Joining:
		if r.store.Membership.Version == 0 || r.store.Membership.Epoch < group.Epoch {
			r.store.Membership = Membership{Epoch: group.Epoch}
			for slot, server := range group.Servers {
				r.store.Membership.Voters[slot] = Member{ID: RaftID(slot + 1), Server: server}
			}
			r.joiner.id = 0
		}
		r.store.Adopting, r.joiner.requestAt, r.store.isUnsaved = true, 0, true
	default:
		// The replica may be obsolete, and every member that it knows may be gone.
		if group.Epoch > r.store.Membership.Epoch {
			for _, server := range group.Servers {
				h.send(server, message{Shard: shard, Join: &join{Slot: h.options.Slot, Known: r.store.Membership.Version}})
			}
		}
	}
	return nil
}

// abandonMoveWithoutSpace gives up a slot that the replica has yet to copy from another server, if the disk or the memory is
// nearly full. That would stop the server's other shards too. The caller deletes the records, on which no quorum has counted.
func (r *replica) abandonMoveWithoutSpace() (isAbandoned bool) {
	options := &r.host.options
	isMoving := r.store.Phase == Rebuilding && r.store.Membership.Voters[options.Slot].Server != options.Server
	if isMoving && r.host.getPressure() != PressureNone {
		r.store.logger.Warn("giving up a move, because the disk or the memory is nearly full")
		r.retireRaftID(r.store.Membership)
		return true
	}
	return false
}

func (r *replica) handleJoin(from kv.ServerID, request *join, estimate time.Duration) {
	if r.store.Membership.Version == 0 || request.Slot >= kv.GroupSize {
		return
	}
	r.sendMembership(from)
	if request.ID != 0 {
		r.resumeHeartbeats()
		if r.leader != nil && request.Known == r.store.Membership.Version {
			received := &candidate{join: *request, server: from}
			r.evaluateCandidate(received, estimate)
			r.leader.replacement.addCandidate(r.host.now, received)
		}
	}
}

func (r *replica) sendMembership(to kv.ServerID) {
	reply := &membershipReply{Membership: r.store.Membership, Counted: r.store.getReport().Counted}
	r.host.send(to, message{Shard: r.store.shard, Membership: reply})
}

func (r *replica) handleMembership(from kv.ServerID, received *membershipReply) {
	m := received.Membership
	// A late notice can create an empty replica of a shard that this server has left. If that accepted the
	// sender's outdated membership, it would hide the former one from the sender.
	if r.store.Phase == Frozen || m.Version < max(r.store.Membership.Version, r.host.formerMemberships[r.store.shard].Version) {
		return
	}
	if m.Version > r.store.Membership.Version {
		switch {
		case r.store.hasRaftID() && m.hasMember(r.store.ID):
			if r.raft != nil {
				r.raft.commitMembership(&m)
			} else if r.restoreCheck != nil {
				r.restoreCheck.raiseMembership(m)
			}
			return
		case r.store.hasRaftID():
			r.store.logger.Info("removed from the shard")
			r.retireRaftID(m)
		case r.joiner.id != 0 && m.Learner.ID == r.joiner.id:
			r.startRebuild(m)
			return
		default:
			// The removal of a learner leaves an invitation valid, because it may have made room for this server.
			known := &r.store.Membership
			isInvited := r.joiner.isInvited && known.Learner.ID != 0 && !m.IsChanging() && m.Voters == known.Voters
			r.store.Membership, r.store.isUnsaved = m, true
			r.joiner.reset()
			r.joiner.isInvited = isInvited
		}
	}
	// A learner that has lost its Raft ID gets notices until its removal, and each would create the replica again.
	former := r.host.formerMemberships[r.store.shard]
	isRecreated := former.Version == r.store.Membership.Version && former.Learner.Server == r.host.options.Server
	if r.store.Phase == Joining && !r.joiner.shouldJoin() && !isRecreated && received.Counted && m.Voters[r.host.options.Slot].Server == from {
		r.store.logger.Info("deleting the records of a shard that another server now holds", "member", from)
		r.host.dropReplica(r)
	}
}

func (r *replica) startRebuild(m Membership) {
	r.store.logger.Info("rebuilding", "base", m.Version)
	r.store.replicaState = replicaState{Phase: Rebuilding, ID: r.joiner.id, Membership: m, Base: m.Version, RetiredAt: r.store.RetiredAt}
	r.scan.rebuild = rebuildProgress{isEvacuation: r.joiner.isInvited}
	if r.joiner.isInvited {
		// The failed member is the last choice as a source.
		r.scan.sources[r.host.options.Slot]++
	}
	r.joiner.reset()
	r.store.saveDurably()
	r.startRaft()
}

// advanceReplacement proposes the next step, if one is due, as the entry at index.
func (l *leader) advanceReplacement(index kv.Index) {
	m, state := &l.store.Membership, &l.replacement
	if l.store.Applied < state.changeIndex || (state.candidate == nil && !m.IsChanging()) {
		return
	}
	next := state.takeCandidate(m.Version)
	var kind changeKind
	var learner Member
	var slot kv.Slot
	switch {
	case m.isJoint():
		if l.progress.countOldMembersSwapped() >= kv.Quorum {
			kind = leaveJoint
		}
	case m.Learner.ID != 0:
		kind = l.getLearnerStep(next)
	case next != nil:
		kind, learner, slot = addLearner, Member{ID: next.ID, Server: next.server}, next.Slot
	}
	switch kind {
	case addLearner:
		state.successor = 0
	case removeLearner:
		l.env.Counters.RemovedLearners.Add(1)
		if next != nil && next.reason != 0 {
			l.recordDisplacement(next)
		}
	case swapMember:
		delete(state.histories, m.Learner.Server)
	default:
	}
	if kind != 0 {
		state.changeIndex, l.activeAt = index, l.env.now
		requireNoError(l.raft.ProposeConfChange(m.makeChange(kind, learner, slot)))
	}
}

// getLearnerStep returns 0 while the learner is rebuilding.
func (l *leader) getLearnerStep(next *candidate) changeKind {
	m, tuning := &l.store.Membership, l.env.tuning
	peer := l.progress.getPeer(m.Learner.ID)
	silence := l.env.now - peer.lastContactAt
	l.updateLearnerForecast()
	switch {
	case silence >= tuning.LearnerTimeout:
		return removeLearner
	case next != nil && next.reason != 0:
		return removeLearner
	case peer.Durable < m.Version || peer.Applied < l.progress.requiredIndex || !l.progress.isResponsive(peer):
		return 0
	case m.Voters[m.ChangingSlot].ID == l.store.ID:
		if successor := l.progress.findFastestVoter(); successor != 0 {
			l.transferLeadership(successor)
			return 0
		}
	}
	return swapMember
}
