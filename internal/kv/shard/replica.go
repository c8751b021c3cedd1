package shard

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// replica is one server's member of one shard. It passes each message and each tick to the part that
// it concerns, and starts and stops the parts when the member's phase or role changes. No part refers
// back to the replica.
type replica struct {
	host  *Host
	store *replicaStore
	// raft is nil without a Raft ID, and until the restore check has a proof.
	raft *raftNode

	follower follower
	probes   probeQueue
	// leader is nil unless this member leads. cache and resignation are its state that outlasts a term.
	leader      *leader
	cache       valueCache
	resignation leadership.Backoff

	joiner  joiner
	catchUp catchUp
	scan    pageScanner
	// restoreCheck is nil unless the Raft ID is unproven. The sync of provenCounter makes its proof durable.
	restoreCheck  *restoreCheck
	provenCounter uint64
	// announcementAt is the earliest time for the next announceMembership.
	announcementAt time.Duration

	// hasInput says that the next flush must visit the replica, and isReducing that the last one has left reducible records.
	hasInput, isReducing bool
	// dueAt is the time from which a flush must visit the replica even without input.
	dueAt          time.Duration
	announcedEpoch kv.Epoch
}

func newReplica(h *Host, shard kv.ShardID) *replica {
	env, store := &h.environment, newReplicaStore(&h.serverStore, shard)
	return &replica{host: h, store: store, joiner: joiner{env: env, store: store}, scan: pageScanner{env: env, store: store}}
}

func (r *replica) startRaft() {
	r.raft = newRaftNode(r.store)
	r.catchUp = catchUp{env: r.store.env, store: r.store, raft: r.raft}
	r.store.barrier = readBarrier{nonce: r.host.newNonce()}
	r.follower = newFollower(r.raft)
}

// retireRaftID gives up the Raft ID for good, and keeps the records. known is the newest membership.
func (r *replica) retireRaftID(known Membership) {
	r.store.stopServing()
	r.stopLeading()
	r.cache.clear()
	r.raft, r.restoreCheck, r.scan.page = nil, nil, nil
	r.follower, r.catchUp = follower{}, catchUp{}
	r.joiner.reset()
	r.store.retire(known)
}

func (r *replica) handleMessage(from kv.ServerID, m *message) error {
	switch {
	case m.Fetch != nil:
		return r.store.handleFetch(from, m.Fetch)
	case m.Fetched != nil && r.leader != nil:
		return r.leader.writes.fetcher.handleFetched(m.Fetched)
	case m.ArbiterReply != nil && r.leader != nil:
		r.leader.writes.handleArbiterReply(m.ArbiterReply)
	case m.Join != nil:
		r.handleJoin(from, m.Join, m.Estimate)
	case m.NeedsTrial:
		r.handleNeedsTrial()
	case m.TrialRequest != 0:
		r.handleTrialRequest(from, m.TrialRequest)
	case m.TrialPage != nil:
		r.handleTrialPage(from, m.TrialPage, m.PagePause)
	case m.Membership != nil:
		r.handleMembership(from, m.Membership)
	case m.PageRequest != nil:
		r.store.handlePageRequest(from, m.PageRequest, r.raft != nil)
	case m.Page != nil:
		r.store.markDamaged(m.DamagedAt)
		r.pausePages(m.PagePause)
		r.host.pageLink.recordReply(from)
		r.scan.handlePage(m.Page)
	case r.raft != nil && m.To == r.store.ID:
		r.raft.routes[m.From] = from
		return r.handleMemberMessage(m)
	case !r.store.hasRaftID() && m.Notice != nil:
		r.joiner.contact = from
	}
	return nil
}

// handleMemberMessage handles a message to this replica's Raft ID.
func (r *replica) handleMemberMessage(m *message) error {
	switch {
	case m.raft != nil:
		r.step(m.raft)
	case m.Notice != nil:
		r.handleNotice(m.From, m.Notice)
	case m.ResignedTerm != 0 && r.leader == nil:
		r.resignation.RecordResignation(r.host.now, r.host.tuning.getSlowTick())
		r.follower.handleResignation(m.ResignedTerm)
	case m.Changes != nil:
		r.pausePages(m.PagePause)
		return r.catchUp.handleChanges(m.From, m.Changes)
	case r.leader == nil:
	case m.Report != nil:
		if r.leader.progress.addReport(m.From, m.Report, m.QuorumRoundTrip) {
			r.leader.resumeHeartbeats()
		}
	case m.RemainingTime != 0:
		r.leader.recordRemainingTime(m.From, m.RemainingTime)
	case m.ChangesRequest != nil:
		r.leader.handleChangesRequest(m.From, m.ChangesRequest)
	}
	return nil
}

func (r *replica) step(m *raftpb.Message) {
	if r.restoreCheck != nil && r.restoreCheck.isRefused(m, r.store.getLastPosition()) {
		return
	}
	isFromLeader := m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgApp
	if isFromLeader && r.follower.election.hasResigned(r.host.now, m.GetTerm()) {
		// The resignation has overtaken this message, which would end the campaign.
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if commit := kv.Index(m.GetCommit()); commit > r.store.log.getLastIndex() && m.GetTerm() >= r.raft.getTerm() {
			reason := fmt.Sprintf("the log of shard %d ends before index %d, which its leader saw it store", r.store.shard, commit)
			r.host.retireDisk(reason, 0)
			return
		}
		r.follower.recordLeaderContact(m.GetTerm())
		r.follower.lastAcknowledgement = logPosition{}
	case raftpb.MsgApp:
		r.follower.recordLeaderContact(m.GetTerm())
		if len(m.GetEntries()) > 0 && r.store.isFull() && !r.follower.isNeeded {
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.follower.expireVoteRefusal()
		r.resumeHeartbeats()
		if m.GetType() == raftpb.MsgPreVote && !r.follower.admitPreVote(m) {
			return
		}
	case raftpb.MsgAppResp:
		if m.GetReject() && r.leader != nil {
			r.leader.activateStandbys()
		} else if r.leader != nil {
			if r.leader.writes.tryDelay(m) {
				return
			}
			r.leader.clampAcknowledgement(m)
		}
	case raftpb.MsgReadIndex:
		r.resumeHeartbeats()
	default:
	}
	// The only errors are responses from removed members, which are meant to be ignored.
	_ = r.raft.Step(m)
}

// tick runs the replica's timers, and reports whether it needs the next tick soon.
func (r *replica) tick() (isBusy bool) {
	if r.store.Phase == Joining {
		return r.joiner.tick()
	}
	r.announceMembership()
	if r.tickWaiver(); r.raft == nil {
		if r.restoreCheck != nil {
			r.joiner.queryDomain()
		}
		return false
	}
	if r.leader != nil {
		isBusy = r.leader.tick()
	} else {
		var hasLostCampaign bool
		leader := r.raft.getLeader()
		isBusy, hasLostCampaign = r.follower.tick(r.restoreCheck == nil)
		if leader != 0 && r.raft.getLeader() == 0 {
			r.host.wakeCatalogFollower(r.raft.findServer(leader))
		}
		if hasLostCampaign {
			// The silence may mean that this member was removed.
			r.joiner.sendJoin(0)
			r.joiner.queryDomain()
		}
	}
	r.store.expireHistory()
	r.trimCellBuffer()
	r.probes.expire(r.host.now - r.host.tuning.ElectionTimeout)
	isBusy = r.store.tickSync() || isBusy
	isBusy = r.raft.tickBarrier() || isBusy
	isBusy = r.catchUp.tick() || isBusy
	return r.store.tickReduction() || isBusy || r.scan.isRunning()
}

// resumeHeartbeats ends a quiescent period of the group.
func (r *replica) resumeHeartbeats() {
	if r.leader != nil {
		r.leader.resumeHeartbeats()
	} else {
		r.follower.resumeHeartbeats()
	}
}

func (r *replica) handleNotice(from RaftID, n *notice) {
	for _, seen := range n.DiskPositions {
		r.host.rollbackDetector.observe(seen)
		r.host.retireDiskIfBehind(seen)
	}
	if r.raft == nil {
		return
	}
	if n.Striped > max(r.store.Applied, r.store.Base) {
		reason := fmt.Sprintf("shard %d has applied index %d, but its leader saw it store %d", r.store.shard, r.store.Applied, n.Striped)
		r.host.retireDisk(reason, 0)
		return
	}
	if n.IsHeartbeat {
		r.handleNoticeAsHeartbeat(from, n.Term)
	}
	if r.leader != nil {
		// The Striped of a later term may not hold for the members to which this leader sends notices.
		return
	}
	r.store.raiseStriped(n.Striped)
	if n.Term != r.raft.getTerm() {
		return
	}
	// A learner that answers no heartbeat makes room for another that waits.
	r.follower.handleNotice(n, !r.scan.rebuild.isStalled)
	if n.NeedsCatchUp {
		r.catchUp.start(from, n.Term)
	}
}

// handleNoticeAsHeartbeat involves Raft only if it does not follow that leader yet.
func (r *replica) handleNoticeAsHeartbeat(from RaftID, term uint64) {
	if r.raft.getLeader() != from || r.raft.getTerm() != term {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(from)), To: new(uint64(r.store.ID)), Term: new(term)})
	} else if !r.follower.election.hasResigned(r.host.now, term) {
		r.follower.recordLeaderContact(term)
	}
}

func (r *replica) submit(w *write) {
	if r.leader == nil || w.Write != nil {
		r.resumeHeartbeats()
	}
	if r.leader != nil {
		r.leader.submit(w)
	} else if leader := r.raft.findLeaderServer(); !w.NeedsRelay || !r.host.relayToLeader(w, leader) {
		w.respond(NotLeader, r.store, leader)
		if w.Write == nil {
			r.probes.add(w, r.host.now)
		}
	}
}
