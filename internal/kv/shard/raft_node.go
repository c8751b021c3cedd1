package shard

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// raftNode is the Raft state machine of one Raft ID, and addresses that ID's messages to the other members.
type raftNode struct {
	*raft.RawNode
	env   *environment
	store *replicaStore
	// routes locates senders that are missing from Membership, because it lags.
	routes map[RaftID]kv.ServerID
}

func newRaftNode(store *replicaStore) *raftNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(store.ID), Storage: raftStorage{&store.log, store}, Applied: uint64(store.Applied), Logger: newRaftLogger(store.logger),
		// Only leaders are ticked: elections run on this package's seeded timers (follower.go).
		HeartbeatTick: 1, ElectionTick: 2 * ticksPerElection,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true, AsyncStorageWrites: true,
		MaxSizePerMsg: 256 << 10, MaxCommittedSizePerReady: 256 << 10, MaxInflightMsgs: 256, MaxInflightBytes: 1 << 20,
	})
	requireNoError(err)
	return &raftNode{RawNode: node, env: store.env, store: store, routes: map[RaftID]kv.ServerID{}}
}

func (n *raftNode) getTerm() uint64 { return n.BasicStatus().GetTerm() }

// getLeader returns 0 if the member knows of no leader.
func (n *raftNode) getLeader() RaftID { return RaftID(n.BasicStatus().Lead) }

// findLeaderServer returns 0 if the member knows of no leader. n may be nil.
func (n *raftNode) findLeaderServer() kv.ServerID {
	if n == nil {
		return 0
	}
	return n.findServer(RaftID(n.BasicStatus().Lead))
}

func (n *raftNode) sendToMember(to RaftID, m message) { n.queueForMember(to, &m, true) }

func (n *raftNode) queueForMember(to RaftID, m *message, isUrgent bool) {
	if server := n.findServer(to); server != 0 {
		m.Shard, m.From, m.To = n.store.shard, n.store.ID, to
		n.env.outbox.add(server, m, isUrgent, n.env.now)
	}
}

// findServer returns 0 for an unknown id.
func (n *raftNode) findServer(id RaftID) kv.ServerID {
	if member, found := n.store.Membership.findMember(id); found {
		return member.Server
	}
	return n.routes[id]
}

func (n *raftNode) getQuorumRoundTrip() time.Duration {
	return n.env.roundTrips.getQuorumRoundTrip(&n.store.Membership)
}

// commitMembership commits the log up to m, which another server has applied, while there is no
// leader to do so. Otherwise the voters could wait forever for the vote of an outgoing member that
// has seen the end of the joint configuration and retired.
func (n *raftNode) commitMembership(m *Membership) {
	if n.getLeader() != 0 {
		return
	}
	if term, err := n.store.log.Term(uint64(m.Version)); err == nil && term == m.Term {
		// A heartbeat without a sender moves the commit index, and names no leader.
		requireNoError(n.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(n.getTerm()), Commit: new(uint64(m.Version))}))
	}
}
