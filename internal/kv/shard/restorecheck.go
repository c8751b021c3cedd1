package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stripedns/stripedns/internal/kv"
)

// A machine that was restored together with its marker has forgotten votes and acknowledged
// entries, and its disk does not show that. Peers that missed the last writes cannot tell it from a
// restarted machine either. A starting replica therefore sends no Raft message until it has one of
// four proofs that resuming is safe. No timeout ends this wait.
//
//  1. The runtime marker, which a reboot erases and a restore does not touch, matches the disk and
//     lists the replica's Raft ID. Only the process has restarted.
//  2. The leader has committed an entry that it proposed after this start. The three members that
//     stored it hold every entry that this replica may have forgotten, and will vote for no
//     candidate that this replica may have voted for.
//  3. Every other member has reported its term and its last log position since this start. Any
//     quorum that included this replica also included one of them that was not restored. A server
//     that started without its Raft ID is no witness: it may have left the shard before it was erased, and
//     then it has forgotten the members that hold the later entries. A learner need not answer
//     if no voter's log holds its swap, because it cannot have become a voter then.
//  4. The operator confirms that the machine was not restored. That is proof 3 without the members that
//     do not answer. The others still count, because a disk can also lose a sync in a power loss.
//
// Three restored machines can defeat proof 3, if one of them has left the shard since and the other two members have missed
// that. Only a later member can tell, so it announces its membership while it has no leader, and the proof waits a moment for that.
//
// Proofs 2 to 4 do not show that the disk is current. They give a term and a log position that
// cover whatever it may have lost. The replica then runs Raft, but does not vote in that term again.
// Until its own log reaches that position, it neither campaigns nor votes for a shorter log.

// logPosition identifies a log entry. Raft's election rule orders logs by their last position.
type logPosition struct {
	Term  uint64   `cbor:"1,keyasint,omitzero"`
	Index kv.Index `cbor:"2,keyasint,omitzero"`
}

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// memberState is one server's answer about one shard to a starting server. All fields but Shard are
// zero if the server has never been a member.
type memberState struct {
	Shard kv.ShardID  `cbor:"1,keyasint,omitzero"`
	Term  uint64      `cbor:"2,keyasint,omitzero"`
	Last  logPosition `cbor:"3,keyasint,omitzero"`
	// Membership is the newest that the server has applied or heard of.
	Membership Membership `cbor:"4,keyasint,omitzero"`
	// IsCommitted says that Last is committed, and that it is at or after an entry that the sender
	// proposed in answer to the query.
	IsCommitted bool `cbor:"5,keyasint,omitzero"`
	// ID is the Raft ID whose log ends at Last.
	ID RaftID `cbor:"6,keyasint,omitzero"`
	// StartID is the Raft ID with which the sender's process started. A restore that its peers have detected
	// since leaves it as much a witness as it was before.
	StartID RaftID `cbor:"7,keyasint,omitzero"`
	// LastSwap is at least the index of every entry in the sender's log that makes a learner a voter. It is 0 if unknown.
	LastSwap kv.Index `cbor:"8,keyasint,omitzero"`
	// IsUnproven says that the sender may have been restored: it has no Raft ID, or its own restore check has not ended.
	IsUnproven bool `cbor:"9,keyasint,omitzero"`
}

// memberStates answers the shards of one query.
type memberStates struct {
	List []memberState `cbor:"1,keyasint,omitzero"`
}

// restoreCheck collects the answers for one replica, until its Raft ID is proven.
type restoreCheck struct {
	self kv.ServerID
	// membership is the newest in any answer, since a restored disk may hold an outdated one.
	membership Membership
	// answers holds the latest answer of each server. Each is valid by itself, and replacing them
	// lowers the vote floor if the entry that set it was lost before it was committed.
	answers map[kv.ServerID]memberState
	// witnesses holds the servers that have answered under the Raft ID of a member.
	witnesses map[kv.ServerID]bool
	// voteFloor is the log position that proof 2 or 3 gave, and floorSource the server that has it.
	voteFloor   logPosition
	floorSource kv.ServerID
	// isFloorCommitted says that voteFloor is from proof 2, and so is final.
	isFloorCommitted bool
	// waivers holds the operator's confirmations that wait for answers, oldest first. isWaived says that one has taken effect.
	waivers  []waiver
	isWaived bool
	// objectionEnd is the time until which a later member can still prevent proof 3, or 0 before that wait.
	objectionEnd time.Duration
}

// waiver excludes from a restore check the servers that do not answer until deadline.
type waiver struct {
	deadline time.Duration
	answered map[kv.ServerID]bool
}

func newRestoreCheck(self kv.ServerID, membership Membership) *restoreCheck {
	return &restoreCheck{self: self, membership: membership, answers: map[kv.ServerID]memberState{}, witnesses: map[kv.ServerID]bool{}}
}

// listUnanswered returns the members whose answers proof 3 still lacks.
func (c *restoreCheck) listUnanswered() (servers []kv.ServerID) {
	for member := range c.membership.listMembers {
		if c.isWaived || (member == c.membership.Learner && !c.mayHaveSwap()) {
			continue
		}
		if !c.witnesses[member.Server] && member.Server != c.self && !slices.Contains(servers, member.Server) {
			servers = append(servers, member.Server)
		}
	}
	return servers
}

func (c *restoreCheck) raiseMembership(m Membership) {
	if m.Version > c.membership.Version {
		c.membership = m
	}
}

// awaitsObjection reports whether the complete answers, whose highest term is term, are too recent to be a proof.
func (c *restoreCheck) awaitsObjection(term uint64, env *environment) bool {
	unprovenCount := 1
	for _, answer := range c.answers {
		if answer.IsUnproven {
			unprovenCount++
		}
	}
	// In term 1 the cluster starts for the first time.
	if unprovenCount < kv.Quorum || term <= 1 || c.isWaived || c.isFloorCommitted {
		return false
	}
	c.objectionEnd = cmp.Or(c.objectionEnd, env.now+env.tuning.GetWaiverDelay())
	return env.now < c.objectionEnd
}

// mayHaveSwap reports whether the log of another voter may hold a swap that is newer than the membership.
func (c *restoreCheck) mayHaveSwap() bool {
	return slices.ContainsFunc(c.membership.Voters[:], func(voter Member) bool {
		lastSwap := c.answers[voter.Server].LastSwap
		return voter.Server != c.self && (lastSwap == 0 || lastSwap > c.membership.Version)
	})
}

// addAnswer reports whether the answers now form proof 2 or 3, and returns the term that they
// cover. wasSilent says that the replica has not acknowledged any entry since the start.
func (c *restoreCheck) addAnswer(from kv.ServerID, answer memberState, wasSilent bool) (term uint64, hasProof bool) {
	c.raiseMembership(answer.Membership)
	if answer.IsCommitted && wasSilent {
		c.voteFloor, c.floorSource, c.isFloorCommitted = answer.Last, from, true
		return answer.Term, true
	}
	c.answers[from] = answer
	for _, pending := range c.waivers {
		pending.answered[from] = true
	}
	if c.membership.hasMember(answer.ID) || c.membership.hasMember(answer.StartID) {
		c.witnesses[from] = true
	}
	return c.combineAnswers()
}

// combineAnswers sets the vote floor and returns the highest term, if no further answer is required.
func (c *restoreCheck) combineAnswers() (term uint64, hasProof bool) {
	if c.isFloorCommitted || len(c.listUnanswered()) > 0 {
		return 0, false
	}
	c.voteFloor, c.floorSource = logPosition{}, 0
	for server, answer := range c.answers {
		term = max(term, answer.Term)
		// No commit counts the log of a learner or a former member, and neither could win an election.
		isVoter := c.membership.hasMember(answer.ID) && answer.ID != c.membership.Learner.ID
		if isVoter && cmp.Or(answer.Last.compare(c.voteFloor), cmp.Compare(server, c.floorSource)) > 0 {
			c.voteFloor, c.floorSource = answer.Last, server
		}
	}
	return term, true
}

// isRefused reports whether the vote floor forbids Raft to see m. own is the replica's last position.
func (c *restoreCheck) isRefused(m *raftpb.Message, own logPosition) bool {
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return logPosition{m.GetLogTerm(), kv.Index(m.GetIndex())}.compare(c.voteFloor) < 0
	case raftpb.MsgTimeoutNow:
		return own.compare(c.voteFloor) < 0
	default:
		return false
	}
}

func (r *replica) handleMemberState(from kv.ServerID, answer memberState) {
	if r.restoreCheck == nil {
		return
	}
	if !answer.Membership.hasMember(r.store.ID) && answer.Membership.Version > r.store.Membership.Version {
		r.handleMembership(from, &membershipReply{Membership: answer.Membership})
		return
	}
	r.resumeIfProven(r.restoreCheck.addAnswer(from, answer, r.raft == nil))
}

// resumeIfProven starts Raft after term, if hasProof.
func (r *replica) resumeIfProven(term uint64, hasProof bool) {
	if hasProof && r.raft == nil && !r.restoreCheck.awaitsObjection(term, r.store.env) {
		if term > r.store.Term || r.store.Vote == 0 {
			// A vote for itself, in a term in which it never campaigns, stands for any forgotten vote.
			r.store.Term, r.store.Vote = max(term, r.store.Term), r.store.ID
			r.store.saveDurably()
		}
		r.startRaft()
	}
	r.advanceRestoreCheck()
}

// announceMembership tells the other voters of a move once per slow tick, while this member finds no leader.
func (r *replica) announceMembership() {
	isLeaderless := r.restoreCheck != nil || (r.leader == nil && r.follower.election.campaignCount > 1)
	if !isLeaderless || r.store.Membership.Epoch == 0 || r.host.now < r.announcementAt {
		return
	}
	r.announcementAt = r.host.now + r.host.tuning.getSlowTick()
	for _, voter := range r.store.Membership.Voters {
		r.sendMembership(voter.Server)
	}
}

// tickWaiver lets the operator's confirmation take effect once it is due.
func (r *replica) tickWaiver() {
	c := r.restoreCheck
	if c == nil || len(c.waivers) == 0 || r.host.now < c.waivers[0].deadline {
		return
	}
	r.store.logger.Warn("resuming because the operator confirmed that the machine was not restored")
	maps.DeleteFunc(c.answers, func(server kv.ServerID, _ memberState) bool { return !c.waivers[0].answered[server] })
	c.waivers, c.isWaived, c.isFloorCommitted = c.waivers[1:], true, false
	r.resumeIfProven(c.combineAnswers())
}

// advanceRestoreCheck ends the check once the replica's own log has reached the vote floor.
func (r *replica) advanceRestoreCheck() {
	if c := r.restoreCheck; c != nil && r.raft != nil && r.store.getLastPosition().compare(c.voteFloor) >= 0 {
		r.finishRestoreCheck()
	}
}

// finishRestoreCheck marks the Raft ID as proven, as of the sync that makes the replica's state durable.
func (r *replica) finishRestoreCheck() {
	r.restoreCheck = nil
	r.store.saveDurably()
	r.provenCounter = r.store.requiredCounter
}

// listAwaitedServers returns the servers for which the replica's restore check waits.
func (r *replica) listAwaitedServers() []kv.ServerID {
	switch c := r.restoreCheck; {
	case c == nil:
		return nil
	case r.raft == nil:
		return c.listUnanswered()
	case r.raft.getLeader() == 0:
		return []kv.ServerID{c.floorSource}
	default:
		return nil
	}
}

// GetWaiverDelay returns the silence after which a restore check takes a member that it need not wait for as failed.
func (t *Tuning) GetWaiverDelay() time.Duration { return 2 * t.getSlowTick() }

// ConfirmNotRestored ends the wait for the members that do not answer within Tuning.GetWaiverDelay, on the
// operator's word that the machine was not restored. It returns the number of replicas that wait.
func (h *Host) ConfirmNotRestored() (int, error) { return h.addWaivers(h.replicas) }

// ConfirmRecovered is ConfirmNotRestored for one shard, whose recovery was interrupted before it had restarted every member.
func (h *Host) ConfirmRecovered(shard kv.ShardID) (int, error) {
	if r := h.findReplica(shard); r != nil {
		return h.addWaivers([]*replica{r})
	}
	return 0, h.err
}

func (h *Host) addWaivers(replicas []*replica) (int, error) {
	if h.err != nil {
		return 0, h.err
	}
	h.beginCall()
	count := 0
	for _, r := range replicas {
		if r.restoreCheck == nil {
			continue
		}
		count++
		c := r.restoreCheck
		c.waivers = append(c.waivers, waiver{deadline: h.now + h.tuning.GetWaiverDelay(), answered: map[kv.ServerID]bool{}})
	}
	h.rollbackDetector.queryAt = 0
	return count, nil
}

// describeMember returns this server's answer about shard to a starting server.
func (h *Host) describeMember(shard kv.ShardID) memberState {
	state := memberState{Shard: shard, Membership: h.formerMemberships[shard], StartID: h.startIDs[shard], IsUnproven: true}
	if r := h.findReplica(shard); r != nil {
		state.ID, state.Term, state.Last = r.store.ID, r.store.Term, r.store.getLastPosition()
		if r.store.Membership.Version > state.Membership.Version {
			state.Membership = r.store.Membership
		}
		if c := r.restoreCheck; c != nil && c.membership.Version > state.Membership.Version {
			state.Membership = c.membership
		}
		state.LastSwap, state.IsUnproven = r.store.findLastSwap(), r.restoreCheck != nil || !r.store.hasRaftID()
	}
	return state
}

// findLastSwap returns the index of the last swap among the entries that are not applied, or else the version of the membership.
func (s *replicaStore) findLastSwap() kv.Index {
	for _, entry := range slices.Backward(s.log.getEntries(s.Applied+1, s.log.getLastIndex())) {
		if isMembershipChange(entry) {
			change := &raftpb.ConfChangeV2{}
			requireNoError(proto.Unmarshal(entry.GetData(), change))
			if change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
				return kv.Index(entry.GetIndex())
			}
		}
	}
	return s.Membership.Version
}

// commitProofEntry makes a leader commit an entry that changes nothing, and then send proof 2 to
// the run of server asker. The request ID is that of the run, so repeated queries share one entry.
func (h *Host) commitProofEntry(shard kv.ShardID, asker diskPosition, reply func(memberState)) {
	r := h.findReplica(shard)
	if r == nil || r.leader == nil {
		return
	}
	request := &Request{Shard: shard, Since: r.store.Applied, Write: &kv.Write{Kind: kv.WritePublish, Shard: shard}}
	binary.BigEndian.PutUint64(request.ID[:], asker.Run)
	h.Submit(request, func(response *Response) {
		if response.Kind == Acknowledged {
			committed := logPosition{Term: r.store.log.getTerm(r.store.Applied), Index: r.store.Applied}
			reply(memberState{Shard: shard, Term: r.store.Term, Last: committed, Membership: r.store.Membership, IsCommitted: true})
		}
	})
}

// startRestoreChecks starts the replicas that have proof 1, and makes the others wait.
func (h *Host) startRestoreChecks(provenIDs []ReplicaID) {
	for _, r := range h.replicas {
		switch h.startIDs[r.store.shard] = r.store.ID; {
		case !r.store.hasRaftID():
		case slices.Contains(provenIDs, ReplicaID{r.store.shard, r.store.ID}):
			r.startRaft()
		default:
			r.restoreCheck = newRestoreCheck(h.options.Server, r.store.Membership)
		}
	}
}

// recordProvenIDs lists in the runtime marker the Raft IDs whose proof is durable. Listing any other
// would let a second start accept a restore that the first was still checking.
func (h *Host) recordProvenIDs() {
	proven := h.provenIDBuffer[:0]
	for _, r := range h.replicas {
		if r.store.hasRaftID() && r.restoreCheck == nil && r.provenCounter <= h.syncer.synced.Counter {
			proven = append(proven, ReplicaID{r.store.shard, r.store.ID})
		}
	}
	if h.provenIDBuffer = proven; !slices.Equal(proven, h.provenIDs) {
		h.provenIDs = slices.Clone(proven)
		h.fail(h.disk.WriteProvenIDs(proven))
	}
}
