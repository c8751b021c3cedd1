package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// readiesPerFlush lets one flush both store an entry and, if it is committed already, apply it.
const readiesPerFlush = 2

// flush puts the replica's pending work into the host's batch and outbox, and reports whether more
// work is ready.
func (r *replica) flush() (hasMoreWork bool) {
	if r.raft != nil {
		hasMoreWork = r.flushRaft()
	}
	hasMoreWork = r.store.table.Sweep() || hasMoreWork
	if onGroup := r.host.options.OnGroup; onGroup != nil && r.store.Membership.Epoch > r.announcedEpoch {
		r.announcedEpoch = r.store.Membership.Epoch
		onGroup(r.store.shard, r.store.Membership.GetGroup())
	}
	return hasMoreWork
}

func (r *replica) flushRaft() (hasMoreWork bool) {
	if r.leader != nil {
		r.leader.raiseHeldIndex()
		r.leader.releaseAppends()
		r.leader.propose()
		r.advancePauses()
	}
	readyCount := 0
	for ; readyCount < readiesPerFlush && r.raft.HasReady(); readyCount++ {
		r.handleReady(r.raft.Ready())
	}
	if r.leader != nil {
		r.leader.writes.acknowledge()
		r.leader.streamStable()
		r.host.hedgeAt = min(r.host.hedgeAt, r.leader.hedgeReplication())
		r.leader.releaseAppends()
		r.leader.sendCommit()
		r.leader.sendNotices()
	}
	if !r.store.Membership.hasMember(r.store.ID) {
		r.store.logger.Info("replaced by another member")
		r.retireRaftID(r.store.Membership)
		return false
	}
	if r.leader == nil {
		r.follower.sendReport()
		return readyCount == readiesPerFlush && r.raft.HasReady()
	}
	return r.raft.HasReady() || (r.leader.writes.hasWork() && r.leader.canPropose())
}

func isMembershipChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 }

func (r *replica) handleReady(ready raft.Ready) {
	hasVoted := false
	if ready.HardState != nil {
		// A new commit index is saved with the next tick.
		if r.store.Term != ready.GetTerm() || r.store.Vote != RaftID(ready.GetVote()) {
			r.store.saveDurably()
			hasVoted = ready.GetVote() != 0
		}
		r.store.Term, r.store.Vote, r.store.Commit = ready.GetTerm(), RaftID(ready.GetVote()), kv.Index(ready.GetCommit())
	}
	if len(ready.Entries) > 0 {
		r.follower.syncAppended(ready.Entries)
		r.host.memory.uncheckedBytes += getDecompressedSize(ready.Entries)
		// A membership change is proposed after the previous one is committed. A member that restarted with both entries
		// and without that commit index could campaign two configurations behind, whose quorums overlap no current one.
		r.store.isUnsaved = r.store.isUnsaved || slices.ContainsFunc(ready.Entries, isMembershipChange)
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.store.applyPostponed()
		r.store.installSnapshot(ready.Snapshot)
		r.follower.awaited = r.store.Applied
	}
	r.store.log.store(ready.Entries)
	r.advanceRestoreCheck()
	if r.updateRole(); r.leader != nil {
		r.leader.gateEntries()
	}
	if hasVoted && r.raft.getLeader() == 0 {
		r.follower.election.recordVote(r.host.now, r.store.Vote == r.store.ID)
	}
	if ready.SoftState != nil && ready.Lead != 0 {
		for _, probe := range r.probes.takeAll() {
			r.submit(probe)
		}
	}
	for _, state := range ready.ReadStates {
		r.store.barrier.handleReadState(state)
	}
	r.applyEntries(ready.CommittedEntries)
	for _, m := range ready.Messages {
		if !raft.IsLocalMsgTarget(m.GetTo()) {
			r.dispatch(m)
		}
		for _, response := range m.GetResponses() {
			r.dispatch(response)
		}
	}
}

// dispatch delays the messages that assert what the disk holds until it is synced. A request for votes is one
// of them, so that no member leads a term that it could forget.
//
// Raft hears at once that entries are stored, which lets it apply committed ones: the state that
// they lead to follows them in the disk's order. A leader counts itself toward a commit only by
// its own MsgAppResp, so one with a slow disk commits on its followers' syncs.
func (r *replica) dispatch(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		r.store.deferUntilSync(m, r.deliver)
	default:
		r.deliver(m)
	}
}

// updateRole starts or stops leading when Raft has. A new term's empty entry ends the log.
func (r *replica) updateRole() {
	status := r.raft.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if r.leader != nil && (!isLeader || r.leader.term != status.GetTerm()) {
		r.leader.recordDeposition()
		r.stopLeading()
		r.follower = newFollower(r.raft)
	}
	if isLeader && r.leader == nil {
		r.leader = newLeader(r.raft, &r.cache, &r.resignation)
		r.catchUp.stop()
		if now := r.host.now; r.follower.election.isCampaignSlow(now) {
			// No member was faster, so the whole network may have become slow. The pings will show that.
			r.resignation.Postpone(now + r.host.tuning.getSlowTick())
		}
	}
}

func (r *replica) sendRaftMessage(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgSnap {
		r.resumeHeartbeats()
		return
	}
	if r.leader != nil && r.leader.isResigning() {
		return
	}
	if m.GetType() == raftpb.MsgApp && r.leader != nil {
		r.leader.sendAppend(m)
	} else if !r.follower.isRepetition(m) {
		r.raft.queueForMember(RaftID(m.GetTo()), &message{raft: m}, r.follower.isUrgent(m))
	}
}

func (r *replica) stopLeading() {
	l := r.leader
	if l == nil {
		return
	}
	r.leader, r.store.requests.byID = nil, nil
	if !r.store.isPreferredLeader() {
		r.cache.clear()
	}
	if l.cells != nil {
		l.cells.Close()
	}
	l.writes.redirectAll()
}

func (r *replica) deliver(m *raftpb.Message) {
	if RaftID(m.GetTo()) == r.store.ID {
		r.step(m)
	} else {
		r.sendRaftMessage(m)
	}
}
