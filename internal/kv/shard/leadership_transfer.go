package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// importSlowTicks is how long after its last batch an import still delays the members.
	importSlowTicks = 3
	// resignationRoundTrips covers the notice, a follower's wait, the pre-votes and the votes.
	resignationRoundTrips = 3
	// leaderLagFactor is how much more a server's ticks may lag because it leads. It was 3 to 8 in an overloaded fleet.
	leaderLagFactor = 8
)

// getLatenessLimit returns the lateness above which a member's answer is slow. A leader is slow only
// if another member would be faster, so the limit follows the best quorum round trip among them. Its
// fixed part is between one and two ticks, so that one late answer is tolerated.
//
// A leader that lacks CPU time reads the answers late. If the work of leading is the cause, a successor would be as slow, so
// the limit grows with the leader's lag. That is assumed if the successor lags too, or if a resignation has not helped.
//
// An import delays the answers of all members, whoever leads. A resignation would then add an election, whose
// syncs queue behind the import, so the limit is a slow tick higher.
func (l *leader) getLatenessLimit() time.Duration {
	best, successorLag := l.raft.getQuorumRoundTrip(), time.Duration(0)
	if id := l.progress.findFastestVoter(); id != 0 {
		successor := l.progress.getPeer(id)
		best, successorLag = successor.quorumRoundTrip, successor.Lag
	}
	lag := l.env.lag
	if !l.resignation.HasRecentResignation(l.env.now) {
		lag = min(lag, leaderLagFactor*successorLag)
	}
	limit := (l.env.tuning.getTick() + best + lagFactor*lag) * 3 / 2
	if l.env.now < l.env.importEnd {
		limit += l.env.tuning.getSlowTick()
	}
	return limit
}

// maybeTransferLeadership passes the shard on when this leader is slow, or when package leadership names a
// successor. A slow leader is never voted out, because its heartbeats still arrive.
func (l *leader) maybeTransferLeadership() {
	now := l.env.now
	fastCount, limit := 0, l.getLatenessLimit()
	for _, voter := range l.store.Membership.Voters {
		isFast := l.progress.getLateness(voter.ID) <= limit
		if isFast {
			fastCount++
		}
		if peer := l.progress.getPeer(voter.ID); !isFast || !peer.Serving || peer.quorumRoundTrip > limit || peer.DiskPressure == PressureFull ||
			l.env.failures.IsSuspected(voter.Server) || l.env.demotion.IsPartnerDemoted(voter.Server) || l.hasWorseCellPaths(voter.Server) {
			peer.fastSince = now
		}
	}
	l.trackFastQuorum()
	isSlow := l.lateness.AddHeartbeat(now, fastCount < kv.Quorum)
	if l.lateness.IsSettled(now) {
		l.resignation.Reset()
	}
	if !l.canTransfer() {
		return
	}
	if isSlow && l.resignation.IsAllowed(now) && l.hasSpareMember(fastCount) {
		l.resign()
	} else if better := l.findBetterLeader(); better != 0 && !l.writes.arbitrated.tryDeferTransfer(now, l.env.tuning.getRetryDelay()) {
		l.progress.getPeer(better).fastSince = now
		l.transferLeadership(better)
	}
}

// trackFastQuorum restarts the fast period of every voter when the fast ones stop being a quorum. A transfer then needs the vote of a slow
// member, and its delay must count from that failure.
func (l *leader) trackFastQuorum() {
	fastCount, now := 1, l.env.now
	for _, voter := range l.store.Membership.Voters {
		if voter.ID != l.store.ID && l.progress.getPeer(voter.ID).fastSince < now {
			fastCount++
		}
	}
	hadFastQuorum := l.hasFastQuorum
	if l.hasFastQuorum = fastCount >= kv.Quorum; hadFastQuorum && !l.hasFastQuorum {
		for _, peer := range l.progress.peers {
			peer.fastSince = now
		}
	}
}

// hasSpareMember reports whether more than a quorum is reachable. Otherwise any leader would wait for the same members. fastCount includes
// the leader. If one follower answers in time, the leader's own links work, and a short silence of the others is not its fault.
func (l *leader) hasSpareMember(fastCount int) bool {
	maxSilence := l.env.tuning.getSlowTick()
	if fastCount > 1 {
		maxSilence = l.env.tuning.getRetryDelay()
	}
	return l.progress.countReachable(maxSilence) > kv.Quorum
}

// resign tells the followers to elect another leader at once. A slow leader cannot choose one
// itself, because its view of them is as late as its links. In an election the best connected wins.
func (l *leader) resign() {
	now, tuning := l.env.now, l.env.tuning
	l.store.logger.Debug("resigning, because a quorum answers slowly")
	l.env.Counters.LeadershipTransfers.Add(1)
	// The whole network may be as slow. A leader that resumed during the election would make it fail.
	roundTrip := l.env.roundTrips.getElectionRoundTrip(&l.store.Membership)
	if successor := l.progress.findFastestVoter(); successor != 0 {
		roundTrip = max(roundTrip, l.progress.getLateness(successor)) // The pings may not show it yet.
	}
	roundTrip = min(roundTrip, tuning.ElectionTimeout)
	l.resignationEnd = now + 2*tuning.ElectionTimeout + resignationRoundTrips*roundTrip + electionSyncCount*l.store.syncer.getTypicalDuration(tuning)
	l.resignation.RecordOwnResignation(now, tuning.getSlowTick())
	l.env.slowGroup = l.store.Membership.GetGroup().Servers
	l.raft.announceResignation()
}

// recordDeposition follows the end of the term. If the followers have replaced a slow leader before it could resign, its idle shards resign.
func (l *leader) recordDeposition() {
	if l.lateness.IsRaised() && l.transferEnd == 0 && l.resignationEnd == 0 && l.progress.countReachable(l.env.tuning.getSlowTick()) > kv.Quorum {
		l.env.slowGroup = l.store.Membership.GetGroup().Servers
	}
}

// spreadResignation makes every leader of slowGroup resign. They share the slow links, but one with
// few writes sends few heartbeats, and would notice much later.
func (h *Host) spreadResignation() {
	if h.slowGroup[0] == 0 {
		return
	}
	for _, r := range h.replicas {
		if l := r.leader; l != nil && r.store.Membership.GetGroup().Servers == h.slowGroup &&
			l.canTransfer() && r.resignation.IsAllowed(h.now) {
			l.resign()
		}
	}
	clear(h.slowGroup[:])
}

func (l *leader) canTransfer() bool { return l.canPropose() && !l.store.Membership.IsChanging() }

// announceResignation tells the voters that the leader of the current term has resigned.
func (n *raftNode) announceResignation() {
	for _, voter := range n.store.Membership.Voters {
		n.sendToMember(voter.ID, message{ResignedTerm: n.getTerm()})
	}
}

// isResigning reports whether the leader has lately resigned. It then sends no Raft messages, so
// that the followers also elect another if the resignation is lost.
func (l *leader) isResigning() bool { return l.env.now < l.resignationEnd }

func (l *leader) transferLeadership(to RaftID) {
	l.store.logger.Debug("transferring leadership", "server", l.raft.findServer(to))
	l.env.Counters.LeadershipTransfers.Add(1)
	l.activeAt = l.env.now
	// Raft gives up after a fixed time, but the candidate asks for votes only after a sync, which may wait for one in flight.
	// The latency of the writes shows the disks of the followers, if those are slower than the leader's.
	syncDuration := max(l.store.syncer.getTypicalDuration(l.env.tuning), min(l.writes.latency, l.env.tuning.getSlowTick()))
	l.transferEnd = l.env.now + l.env.tuning.ElectionTimeout + l.raft.getQuorumRoundTrip() + 2*syncDuration
	l.writes.arbitrated.refusesUntil = l.transferEnd
	l.activateStandbys()
	l.raft.TransferLeader(uint64(to))
	// Raft would wait for the member to acknowledge the whole log, which a standby is in no hurry to do.
	progress, lastIndex := l.raft.Status().Progress[uint64(to)], uint64(l.store.log.getLastIndex())
	if progress.State == tracker.StateReplicate && progress.Next > lastIndex && progress.Match < lastIndex {
		l.sendTimeoutNow(to)
	}
}

// sendTimeoutNow makes a voter campaign at once.
func (l *leader) sendTimeoutNow(to RaftID) {
	m := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(l.store.ID)), To: new(uint64(to)), Term: new(l.term)}
	l.raft.sendToMember(to, message{raft: m})
}
