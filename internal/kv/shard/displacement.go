package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A shard has one learner at a time, and a learner that is removed starts again from its first page. A learner or a join
// request restores redundancy if the member of its slot does not work. A request displaces the learner in these cases:
//
//   - The learner is silent. Its timeout doubles each time, so a slow link that delays heartbeats causes no livelock.
//   - The request restores redundancy and the learner does not. A server that was removed as silent needs a trial first (trial.go).
//   - Both restore redundancy, and the learner needs over twice as long as the trial predicts for the request. The factor
//     doubles each time for a server that then does not finish, so a wrong prediction starves no slow learner.

const (
	// learnerPreemptionSlowTicks is how long a learner may answer no heartbeat, because it is silent or
	// cannot reach enough sources, before it makes room for another that waits. No younger learner counts as slow.
	learnerPreemptionSlowTicks = 3
	// secondReceiverSlowTicks is the age and the remaining time of a learner from which another receiver is invited for its slot.
	secondReceiverSlowTicks = 10
	// postponementDivisor derives a remaining time from the delay of a learner that keeps predicting an end soon. It counts records, and
	// its last records may be the largest.
	postponementDivisor = 4
	// maxDoublingCount keeps a doubled duration from overflowing.
	maxDoublingCount = 16
)

// displacementReason says why a join request displaces the learner. It is 0 if the request must wait.
type displacementReason uint8

const (
	learnerHasLostID displacementReason = iota + 1
	learnerIsSilent
	learnerMovesHealthyMember
	learnerIsSlower
)

// attemptHistory counts what a server has done in this term since its last promotion.
type attemptHistory struct {
	// silenceCount is the number of its removals as a silent learner, and displacementCount that of the slower learners that it displaced.
	silenceCount, displacementCount int
}

// learnerForecast is what the leader knows of the end of the learner's rebuild.
type learnerForecast struct {
	id          RaftID
	firstSeenAt time.Duration
	// earliestEnd is the lowest, and lastEnd the most recent, of the ends that the learner has predicted. Both are 0 before its first report.
	earliestEnd, lastEnd time.Duration
}

// updateLearnerForecast returns the forecast of the present learner, and starts it if that learner is new.
func (l *leader) updateLearnerForecast() *learnerForecast {
	forecast := &l.replacement.forecast
	if id := l.store.Membership.Learner.ID; forecast.id != id {
		*forecast = learnerForecast{id: id, firstSeenAt: l.env.now}
	}
	return forecast
}

func (l *leader) recordRemainingTime(from RaftID, remaining time.Duration) {
	if from != 0 && from == l.store.Membership.Learner.ID {
		l.progress.getPeer(from).answeredAt = l.env.now
		forecast := l.updateLearnerForecast()
		if forecast.lastEnd = l.env.now + remaining; forecast.earliestEnd == 0 || forecast.lastEnd < forecast.earliestEnd {
			forecast.earliestEnd = forecast.lastEnd
		}
	}
}

// isLearnerSlow reports whether the learner is at least minAge old, and will need more than a further duration. One that has
// passed its last predicted end, or predicts none, is expected to need as long again.
func (l *leader) isLearnerSlow(minAge, duration time.Duration) bool {
	forecast, now := l.updateLearnerForecast(), l.env.now
	remaining := (now - max(forecast.lastEnd, forecast.firstSeenAt)).Abs()
	if forecast.earliestEnd != 0 {
		remaining = max(remaining, (now-forecast.earliestEnd)/postponementDivisor)
	}
	return now-forecast.firstSeenAt >= minAge && remaining > duration
}

// isLearnerSlowerThan reports whether the learner must make room for a rebuild of that estimated duration on server.
func (l *leader) isLearnerSlowerThan(server kv.ServerID, estimate time.Duration) bool {
	slowTick := l.env.tuning.getSlowTick()
	doublingCount := min(l.replacement.histories[server].displacementCount, maxDoublingCount)
	return l.isLearnerSlow(learnerPreemptionSlowTicks*slowTick, (2*min(estimate, maxEstimate)+slowTick)<<doublingCount)
}

// isLearnerSilent reports whether the learner must make room for another. It may have given its move up while its server runs.
func (l *leader) isLearnerSilent() bool {
	learner, tuning := l.store.Membership.Learner, l.env.tuning
	timeout := learnerPreemptionSlowTicks * tuning.getSlowTick()
	doubled := timeout << min(l.replacement.histories[learner.Server].silenceCount, maxDoublingCount)
	return l.env.now-l.progress.getPeer(learner.ID).answeredAt >= max(timeout, min(doubled, tuning.LearnerTimeout))
}

// restoresRedundancy reports whether a new member on server would replace one that does not work. r must lead.
func (r *replica) restoresRedundancy(slot kv.Slot, server kv.ServerID) bool {
	h, m := r.host, &r.store.Membership
	voter := m.Voters[slot]
	isSilent := h.now-r.leader.progress.getPeer(voter.ID).lastContactAt >= learnerPreemptionSlowTicks*h.tuning.getSlowTick()
	// A voter's own server asks to join only after it has lost or retired that voter's Raft ID.
	return server == voter.Server || isSilent || h.failures.IsSuspected(voter.Server) || h.failures.CountAccusers(voter.Server, m.GetGroup(), h.now) >= kv.Quorum
}

// isMovingHealthyMember reports whether r, the leader, has a learner that restores no redundancy.
func (r *replica) isMovingHealthyMember() bool {
	m := &r.store.Membership
	return m.Learner.ID != 0 && !r.restoresRedundancy(m.ChangingSlot, m.Learner.Server)
}

// evaluateCandidate completes c, and requests a trial if the decision needs one. estimate is
// the result of the candidate's last trial, or 0.
func (r *replica) evaluateCandidate(c *candidate, estimate time.Duration) {
	l, learner := r.leader, r.store.Membership.Learner
	if c.restoresRedundancy = r.restoresRedundancy(c.Slot, c.server); learner.ID == 0 {
		return
	}
	isHealthyMove := r.isMovingHealthyMember()
	switch {
	case c.server == learner.Server:
		c.reason = learnerHasLostID
	case l.isLearnerSilent():
		c.reason = learnerIsSilent
	case !c.restoresRedundancy:
	case isHealthyMove && (estimate != 0 || l.replacement.histories[c.server].silenceCount == 0):
		c.reason = learnerMovesHealthyMember
	case estimate != 0 && l.isLearnerSlowerThan(c.server, estimate):
		c.reason = learnerIsSlower
	case isHealthyMove || l.isLearnerSlowerThan(c.server, 0):
		r.host.send(c.server, message{Shard: r.store.shard, NeedsTrial: true})
	}
}

// recordDisplacement precedes the removal of the learner for c.
func (l *leader) recordDisplacement(c *candidate) {
	state, learner := &l.replacement, l.store.Membership.Learner
	if c.reason == learnerHasLostID {
		return
	}
	state.preempted, state.successor = learner.Server, 0
	state.preemptionEnd = l.env.now + learnerPreemptionSlowTicks*l.env.tuning.getSlowTick()
	if c.restoresRedundancy {
		state.successor, state.reservationEnd = c.server, l.env.now+l.env.tuning.LearnerTimeout
	}
	if state.histories == nil {
		state.histories = map[kv.ServerID]attemptHistory{}
	}
	removed, displacing := state.histories[learner.Server], state.histories[c.server]
	switch c.reason {
	case learnerIsSilent:
		removed.silenceCount++
	case learnerIsSlower:
		l.store.logger.Warn("removing a slow learner for a faster one", "from", learner.Server, "to", c.server)
		displacing.displacementCount++
	default:
	}
	state.histories[learner.Server], state.histories[c.server] = removed, displacing
}
