package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// RaftID identifies one life of one member. A server whose disk was lost or rolled back never uses
// its earlier IDs again.
type RaftID uint64

// Member is one server's role in a shard.
type Member struct {
	_      struct{} `cbor:",toarray"`
	ID     RaftID
	Server kv.ServerID
}

// Membership is a shard's Raft configuration. At most one slot is being replaced at a time.
type Membership struct {
	_ struct{} `cbor:",toarray"`
	// Version is the index of the last change; 0 means that the membership is unknown.
	Version kv.Index
	// Term is that of the log entry at Version.
	Term   uint64
	Epoch  kv.Epoch
	Voters [kv.GroupSize]Member
	// ChangingSlot is the slot of Learner or Outgoing. At most one of the two is set.
	ChangingSlot kv.Slot
	// Learner is rebuilding, and counts toward no read or acknowledgement.
	Learner Member
	// Outgoing is the old member while the configuration is joint. It counts only for Raft.
	Outgoing Member
}

// GetGroup returns the servers that front ends read from.
func (m *Membership) GetGroup() kv.Group {
	group := kv.Group{Epoch: m.Epoch}
	for slot, voter := range m.Voters {
		group.Servers[slot] = voter.Server
	}
	return group
}

// IsChanging reports whether a replacement is under way.
func (m *Membership) IsChanging() bool { return m.Learner.ID != 0 || m.isJoint() }

func (m *Membership) isJoint() bool { return m.Outgoing.ID != 0 }

// listMembers yields the voters, then the learner or the outgoing member.
func (m *Membership) listMembers(yield func(Member) bool) {
	for _, member := range m.Voters {
		if member.ID != 0 && !yield(member) {
			return
		}
	}
	if m.Learner.ID != 0 {
		yield(m.Learner)
	} else if m.Outgoing.ID != 0 {
		yield(m.Outgoing)
	}
}

func (m *Membership) findMember(id RaftID) (Member, bool) {
	for member := range m.listMembers {
		if member.ID == id {
			return member, true
		}
	}
	return Member{}, false
}

func (m *Membership) hasMember(id RaftID) bool {
	_, found := m.findMember(id)
	return found
}

func (m *Membership) hasServer(server kv.ServerID) bool {
	for member := range m.listMembers {
		if member.Server == server {
			return true
		}
	}
	return false
}

func (m *Membership) hasVoterOrLearner(server kv.ServerID) bool {
	return m.Learner.Server == server || slices.ContainsFunc(m.Voters[:], func(voter Member) bool { return voter.Server == server })
}

// isCounted reports whether id counts toward reads and acknowledgements once it has applied m.
// A new member counts only after the joint configuration, when no quorum of the old epoch is left.
func (m *Membership) isCounted(id RaftID, slot kv.Slot) bool {
	return id != 0 && m.Voters[slot].ID == id && (!m.isJoint() || m.ChangingSlot != slot)
}

func (m *Membership) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	if m.Version == 0 {
		return state
	}
	for _, voter := range m.Voters {
		state.Voters = append(state.Voters, uint64(voter.ID))
	}
	if m.Learner.ID != 0 {
		state.Learners = []uint64{uint64(m.Learner.ID)}
	}
	if m.isJoint() {
		state.VotersOutgoing = append(state.VotersOutgoing, state.Voters...)
		state.VotersOutgoing[m.ChangingSlot] = uint64(m.Outgoing.ID)
	}
	return state
}

// changeKind is a step of a replacement. The values are part of the log format.
type changeKind uint8

const (
	addLearner changeKind = iota + 1
	removeLearner
	swapMember
	leaveJoint
)

// makeChange returns the Raft configuration change for one step. Its context is the resulting
// membership, without the version. learner and slot are read only by addLearner.
func (m Membership) makeChange(kind changeKind, learner Member, slot kv.Slot) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	add := func(changeType raftpb.ConfChangeType, member Member) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(member.ID))})
	}
	switch kind {
	case addLearner:
		add(raftpb.ConfChangeAddLearnerNode, learner)
		m.Learner, m.ChangingSlot = learner, slot
	case removeLearner:
		add(raftpb.ConfChangeRemoveNode, m.Learner)
		m.Learner = Member{}
	case swapMember:
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		add(raftpb.ConfChangeAddNode, m.Learner)
		add(raftpb.ConfChangeRemoveNode, m.Voters[m.ChangingSlot])
		m.Outgoing, m.Voters[m.ChangingSlot], m.Learner = m.Voters[m.ChangingSlot], m.Learner, Member{}
		m.Epoch++
	case leaveJoint:
		m.Outgoing = Member{}
	default:
		panic(fmt.Sprintf("unknown membership change kind %d", kind))
	}
	change.Context = encode(&m)
	return change
}
