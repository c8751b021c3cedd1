package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// follower holds the election timer and the state of reporting to the leader.
//
// An idle group is quiescent: its leader sends almost no heartbeats and its followers expect none.
// Whoever needs the group wakes a member, which asks the leader for a heartbeat and campaigns if
// none comes.
type follower struct {
	env   *environment
	store *replicaStore
	raft  *raftNode

	election    electionTimer
	isQuiescent bool
	// next holds the Echo and Wake of the next report, last the state that was reported.
	next, last report
	// currentCount is the leader's count of voters that are up to date.
	currentCount int
	// isNeeded is notice.IsNeeded of the last notice.
	isNeeded bool
	// awaited is the last entry whose acknowledgement and report the leader may be waiting for, and
	// acknowledged the last that was acknowledged. unsyncedSize measures the entries after awaited.
	awaited, acknowledged kv.Index
	unsyncedSize          int
	// lastAcknowledgement is not sent again. Raft's heartbeat clears it, because the leader may then ask for a lost one.
	lastAcknowledgement logPosition
}

func newFollower(node *raftNode) follower {
	env, store := node.env, node.store
	timer := electionTimer{tuning: env.tuning, random: env.options.Random, syncer: store.syncer}
	timer.recordLeaderContact(env.now, store.Term)
	// A new group has no leader to wait for, and should elect the preferred one.
	if store.Term == 1 && store.isPreferredLeader() {
		timer.campaignAt = env.now
	} else if store.Term == 1 {
		timer.campaignAt += env.tuning.getSlowTick()
	}
	return follower{env: env, store: store, raft: node, election: timer, next: report{Wake: true}}
}

func (f *follower) recordLeaderContact(term uint64) {
	if term >= f.raft.getTerm() {
		f.isQuiescent = false
		f.election.recordLeaderContact(f.env.now, term)
	}
}

// expireVoteRefusal ends the period in which a follower refuses to vote.
func (f *follower) expireVoteRefusal() {
	if tuning := f.env.tuning; f.election.getSilence(f.env.now) >= tuning.ElectionTimeout-tuning.getTick() {
		requireNoError(f.raft.ForgetLeader())
	}
}

func (f *follower) getElectionRoundTrip() time.Duration {
	return f.env.roundTrips.getElectionRoundTrip(&f.store.Membership)
}

// updateVoterDelay takes the loads that the voters report, which they do only in a core with cells.
func (f *follower) updateVoterDelay() {
	var longest time.Duration
	for _, voter := range f.store.Membership.Voters {
		longest = max(longest, f.env.demotion.GetPartnerDelay(voter.Server))
	}
	f.election.voterDelay = min(lagFactor*longest, 2*f.env.tuning.ElectionTimeout)
}

// admitPreVote reports whether Raft should see the request m.
func (f *follower) admitPreVote(m *raftpb.Message) bool {
	received := candidacy{logPosition{m.GetLogTerm(), kv.Index(m.GetIndex())}, RaftID(m.GetFrom())}
	if f.raft.getLeader() != 0 || received.last.compare(f.store.getLastPosition()) < 0 {
		return true // Raft refuses it.
	}
	if f.store.Vote != received.id && f.store.Vote != f.store.ID && f.election.isVotePending(f.env.now, f.getElectionRoundTrip()) {
		return false
	}
	return f.election.admitCandidacy(f.env.now, f.getElectionRoundTrip(), received)
}

// resumeHeartbeats ends a quiescent period. The follower asks its leader for a heartbeat, and campaigns if none comes.
func (f *follower) resumeHeartbeats() {
	if f.isQuiescent {
		f.isQuiescent, f.next.Wake = false, true
		f.election.restart(f.env.now)
	}
}

// tick campaigns when the leader is overdue, if canCampaign. hasLostCampaign says that an earlier campaign has failed.
func (f *follower) tick(canCampaign bool) (isBusy, hasLostCampaign bool) {
	now, tuning := f.env.now, f.env.tuning
	if f.isQuiescent && f.election.getSilence(now) < 3*tuning.getIdleHeartbeat(f.store.shard) {
		return false, false
	}
	f.resumeHeartbeats()
	f.updateVoterDelay()
	// An active leader's heartbeats are under 3 ticks apart; the fourth tolerates their delay.
	if f.election.getSilence(now) >= tuning.getRetryDelay()+tuning.getTick() {
		f.next.Wake = true
		f.env.roundTrips.hastenRound()
	}
	if roundTrip := f.getElectionRoundTrip(); f.election.isDue(now, roundTrip, f.env.lag, f.raft.getTerm()) {
		hasLostCampaign = f.election.startCampaign(now, roundTrip, candidacy{f.store.getLastPosition(), f.store.ID})
		if canCampaign {
			requireNoError(f.raft.Campaign())
		}
	}
	return true, hasLostCampaign
}

// handleNotice takes a notice of the current term. A heartbeat is answered only if shouldEcho.
func (f *follower) handleNotice(n *notice, shouldEcho bool) {
	f.isQuiescent, f.currentCount, f.isNeeded = n.Quiescent && f.store.isServing, n.CurrentCount, n.IsNeeded
	if shouldEcho {
		f.next.Echo = max(f.next.Echo, n.SentAt)
	}
}

// sendReport tells the leader what has changed, or answers its heartbeat.
func (f *follower) sendReport() {
	current := f.store.getReport()
	if !f.store.Membership.IsChanging() {
		// No write waits for Durable, so it goes with the next report that is due anyway.
		if f.last.Durable = current.Durable; f.last.Applied >= f.awaited && f.last.Serving {
			// The same holds for entries that were committed without this member.
			f.last.Applied = current.Applied
		}
	}
	if current == f.last && f.next == (report{}) || f.store.server.isSyncHanging() {
		return
	}
	if leaderID := f.raft.getLeader(); leaderID != 0 {
		f.last = current
		current.Echo, current.Wake, current.Lag, f.next = f.next.Echo, f.next.Wake, f.env.lag, report{}
		m := message{Report: new(current)}
		if current.Echo != 0 {
			m.QuorumRoundTrip = f.raft.getQuorumRoundTrip()
		}
		f.raft.sendToMember(leaderID, m)
	}
}

// handleResignation passes the first notice of a resignation on, because the leader's links are slow or lossy.
func (f *follower) handleResignation(term uint64) {
	if term == f.raft.getTerm() && f.election.recordResignation(f.env.now, term) {
		f.isQuiescent = false
		f.raft.announceResignation()
	}
}
