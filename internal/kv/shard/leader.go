package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// leader is the state of one term of leadership. It sends the heartbeats, and decides when its parts may propose.
type leader struct {
	env   *environment
	store *replicaStore
	raft  *raftNode

	progress progressTracker
	writes   writePipeline
	// cells is nil unless the shard has cell groups.
	cells *cellGate
	// selector is nil while the shard needs all its followers.
	selector *standbySelector
	// withheld holds, in order, the appends that the standbys have not been sent yet.
	withheld []withheldAppend
	term     uint64
	// firstIndex is the first entry of the term. Until it is applied, the table may lack writes.
	firstIndex  kv.Index
	replacement replacement

	// activeAt is the last time that something happened which the members must hear of.
	activeAt time.Duration
	// isHeartbeatDue says that the next flush sends notices, and isRaftTicked that Raft's heartbeats precede them.
	isHeartbeatDue, isRaftTicked bool
	// sentCommit is the commit index that the followers were sent at commitSentAt.
	sentCommit     kv.Index
	commitSentAt   time.Duration
	lateness       leadership.Lateness
	resignation    *leadership.Backoff
	resignationEnd time.Duration
	// transferEnd is the time until which a new entry could make the candidate of a leadership transfer lose its election.
	transferEnd time.Duration
	// hasFastQuorum is the result of the last trackFastQuorum.
	hasFastQuorum bool
	// pathTransferCount counts the attempts of maybeTransferForCellPaths.
	pathTransferCount int
}

func newLeader(node *raftNode, cache *valueCache, resignation *leadership.Backoff) *leader {
	env, store, term := node.env, node.store, node.getTerm()
	store.logger.Debug("leading", "term", term)
	env.Counters.Elections.Add(1)
	firstIndex := store.log.getLastIndex()
	l := &leader{
		env: env, store: store, raft: node, term: term, firstIndex: firstIndex,
		activeAt: env.now, lateness: leadership.MakeLateness(env.now, env.tuning.getSlowTick(), &env.noise), resignation: resignation,
		progress: progressTracker{
			env: env, store: store, peers: map[RaftID]*peerProgress{}, requiredIndex: firstIndex, nextRequiredIndex: firstIndex,
		},
	}
	l.writes.init(node, &l.progress, cache)
	l.followCellPlan()
	return l
}

// isLeading reports whether Raft still agrees, since it may have stepped down after the last Ready.
func (l *leader) isLeading() bool {
	status := l.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == l.term
}

// canPropose reports whether the table is complete and Raft would accept an entry.
func (l *leader) canPropose() bool {
	return l.store.Applied >= l.firstIndex && l.isLeading() && l.raft.BasicStatus().LeadTransferee == 0 && !l.isResigning() &&
		l.env.now >= l.transferEnd
}

// submit also answers the resend of a pending write, unless this leader may be replaced soon. The sender then backs off, and
// does not turn to the other members, whose relayed copies would add to an overload.
func (l *leader) submit(w *write) {
	if w.Write != nil && l.writes.pending[w.ID] != nil && !l.lateness.IsRaised() {
		l.writes.respond(w, Leading)
	}
	l.writes.submit(w)
}

// needsEveryFlush reports whether a pending write may advance without a message, a sync or a timer of this shard.
func (l *leader) needsEveryFlush() bool {
	pending, logged := l.writes.pending, l.writes.logged
	return len(pending) > 0 && (l.cells != nil || len(logged) != len(pending) || logged[len(logged)-1].loggedAt == l.env.now)
}

func (l *leader) resumeHeartbeats() { l.activeAt = l.env.now }

func (l *leader) tick() (isBusy bool) {
	if !l.isLeading() {
		return true
	}
	now, tuning := l.env.now, l.env.tuning
	l.followCellPlan()
	l.updateStriped()
	l.writes.fetcher.retryFetches()
	l.writes.fetcher.warmCache()
	l.progress.advanceRequiredIndex()
	l.maybeTransferForCellPaths()
	if !l.canPropose() || l.store.Membership.isJoint() {
		l.activeAt = now
	}
	isQuiescent := now-l.activeAt >= tuning.ElectionTimeout && !l.writes.hasPendingWrites()
	silence := now - l.progress.heartbeatAt
	if l.hasStandbys() {
		// A commit also resets the followers' election timers.
		silence = now - max(l.progress.heartbeatAt, l.commitSentAt)
	}
	if isQuiescent != l.progress.isQuiescent || silence >= l.getHeartbeatInterval() {
		l.startHeartbeat(isQuiescent)
	}
	return !isQuiescent
}

// endQuiescence makes a tick send heartbeats again, or else tell the members that the group is quiescent again.
func (l *leader) endQuiescence() {
	if l.progress.isQuiescent {
		l.progress.isQuiescent = false
		// Nothing was measured during the quiescent period.
		for _, peer := range l.progress.peers {
			peer.echoedAt = l.env.now
		}
	}
}

func (l *leader) startHeartbeat(isQuiescent bool) {
	if !isQuiescent {
		l.endQuiescence()
	}
	l.maybeTransferLeadership()
	l.progress.isQuiescent, l.progress.heartbeatAt = isQuiescent, l.env.now
	l.isHeartbeatDue = true
	if isQuiescent || !l.isSteady() {
		l.raft.Tick()
		l.isRaftTicked = true
	}
}

// isSteady reports whether a notice suffices as a heartbeat. Raft's own heartbeat costs several times as much. It repairs
// the loss of an append or its acknowledgement, and finds a lost quorum, and either also ends the steady state.
func (l *leader) isSteady() bool {
	isSteady := l.hasStandbys() && !l.lateness.IsRaised() && l.canTransfer()
	l.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		isSteady = isSteady && progress.State == tracker.StateReplicate && !progress.MsgAppFlowPaused
	})
	return isSteady
}

// piggybackHeartbeats sends the heartbeats that are nearly due with the messages of a commit in the
// same group, where they cost no packet.
func (h *Host) piggybackHeartbeats() {
	var committed kv.Group
	for _, r := range h.replicas {
		if l := r.leader; l != nil && r.hasInput && kv.Index(r.raft.BasicStatus().GetCommit()) > l.sentCommit {
			committed = r.store.Membership.GetGroup()
			break
		}
	}
	if committed == (kv.Group{}) {
		return
	}
	for _, r := range h.replicas {
		l := r.leader
		if l != nil && !l.progress.isQuiescent && h.now-l.progress.heartbeatAt >= h.tuning.getPiggybackInterval() &&
			r.store.Membership.GetGroup().Servers == committed.Servers && l.isLeading() {
			l.startHeartbeat(false)
			r.hasInput = true
		}
	}
}

// getHeartbeatInterval returns the time since the last heartbeat after which a tick sends the next.
func (l *leader) getHeartbeatInterval() time.Duration {
	switch tuning := l.env.tuning; {
	case !l.progress.isQuiescent && ((l.writes.hasPendingWrites() && !l.hasStandbys()) || l.lateness.IsRaised() || !l.canPropose()):
		return tuning.getMinHeartbeatInterval()
	case !l.progress.isQuiescent && l.hasStandbys():
		// Under 2 ticks, so that an idle group sends one every second tick despite jitter.
		return tuning.getTick() * 19 / 10
	case !l.progress.isQuiescent:
		// Every second tick, which gives piggybackHeartbeats time to come first.
		return tuning.getTick() * 3 / 2
	case l.store.Membership.IsChanging() || (l.store.Striped < l.store.Applied && l.store.isStripingUrgent()) ||
		l.progress.countCurrent() < kv.GroupSize:
		return tuning.getSlowTick()
	default:
		return tuning.getIdleHeartbeat(l.store.shard)
	}
}

func (l *leader) updateStriped() {
	striped := l.store.durable
	for member := range l.store.Membership.listMembers {
		striped = min(striped, l.progress.getPeer(member.ID).Durable)
	}
	if l.cells != nil {
		// The log then keeps what the cells lack, so that a restart of the whole home group costs them no fill.
		striped = min(striped, l.cells.GetStreamedIndex())
	}
	if striped > l.store.Striped {
		if l.store.raiseStriped(striped); l.store.isStripingUrgent() {
			l.activeAt = l.env.now
		}
	}
}

// sendCommit sends the appends that carry a new commit index, which wait in the outbox.
func (l *leader) sendCommit() {
	if l.sentCommit == l.store.Commit {
		return
	}
	l.sentCommit, l.commitSentAt = l.store.Commit, l.env.now
	for member := range l.store.Membership.listMembers {
		l.env.outbox.makeUrgent(member.Server)
	}
	if !l.hasStandbys() || l.store.Membership.IsChanging() {
		l.countCommitForStandbys()
	}
}

// sendNotices follows the Raft messages of a heartbeat.
func (l *leader) sendNotices() {
	if !l.isHeartbeatDue {
		return
	}
	common := notice{
		Term: l.term, CurrentCount: l.progress.countCurrent(), SentAt: l.env.now, Quiescent: l.progress.isQuiescent,
		IsHeartbeat: !l.isRaftTicked,
	}
	l.isHeartbeatDue, l.isRaftTicked = false, false
	// An earlier leader may have raised Striped after it removed a member. Until firstIndex is applied, that member
	// can still be a recipient, and it would retire an intact disk.
	if l.store.Applied >= l.firstIndex {
		common.Striped = l.store.Striped
	}
	common.DiskPositions = make([]diskPosition, 0, kv.GroupSize)
	for member := range l.store.Membership.listMembers {
		if seen, found := l.store.server.rollbackDetector.latest[member.Server]; found {
			common.DiskPositions = append(common.DiskPositions, seen)
		}
	}
	neededVoters := l.progress.listNeededVoters()
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if RaftID(id) != l.store.ID {
			addressed := common
			addressed.IsNeeded = slices.Contains(neededVoters, RaftID(id))
			addressed.NeedsCatchUp = progress.State == tracker.StateSnapshot
			if !l.needsReport(RaftID(id)) {
				addressed.SentAt = 0
			}
			l.raft.sendToMember(RaftID(id), message{Notice: &addressed})
		}
	})
	l.updateSelector(common.CurrentCount)
}

// needsReport reports whether the heartbeat that is being sent asks the member for a report. A standby
// that answered the last request is asked twice in a slow tick, and taken to be as fast in between.
func (l *leader) needsReport(id RaftID) bool {
	now, peer := l.env.now, l.progress.getPeer(id)
	if l.isStandby(id) && !l.progress.isQuiescent && peer.echoedAt >= peer.askedAt && now-peer.askedAt < l.env.tuning.getSlowTick()/2 {
		peer.echoedAt, peer.lastContactAt = now, now
		return false
	}
	peer.askedAt = now
	return true
}

// propose evaluates the queue and appends the results to the log, with no Raft input in between.
// An entry is therefore proposed only in the term, and at the index, that it was evaluated for.
func (l *leader) propose() {
	if !l.canPropose() {
		return
	}
	l.writes.throttle.start(l.cells, &l.writes)
	entries := l.appendCellEntry(l.writes.evaluateQueue(l.cells))
	if len(entries) > 0 {
		l.writes.holdEntries(l.store.log.getLastIndex())
		l.endQuiescence()
		requireNoError(l.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(l.store.ID)), Entries: entries}))
	}
	l.advanceReplacement(l.store.log.getLastIndex() + 1 + kv.Index(len(entries)))
}
