package shard

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// raftStorage is a replica's log and state as a raft.Storage.
type raftStorage struct {
	*raftLog
	store *replicaStore
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &s.store.replicaState
	membership := &state.Membership
	if state.Applied == 0 {
		// A learner gets its configuration with its first snapshot.
		membership = &Membership{}
	}
	hardState := &raftpb.HardState{Term: new(state.Term), Vote: new(uint64(state.Vote)), Commit: new(uint64(state.Commit))}
	return hardState, membership.getConfState(), nil
}

// Snapshot implements raft.Storage. It only lets Raft note that a member needs to catch up: the
// member then pulls the records and the real snapshot (catchup.go).
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: s.store.getSnapshotMetadata()}, nil
}

func (s *replicaStore) getSnapshotMetadata() *raftpb.SnapshotMetadata {
	return &raftpb.SnapshotMetadata{
		Index: new(uint64(s.Applied)), Term: new(s.log.getTerm(s.Applied)), ConfState: s.Membership.getConfState(),
	}
}

// resetLog deletes every entry, so that the log starts after index.
func (s *replicaStore) resetLog(index kv.Index, term uint64) {
	s.preserveEntries(math.MaxUint64)
	s.LogStart, s.LogStartTerm = index, term
	s.log.reset(index, term)
}

// truncateLog may drop the entries up to expired.
func (s *replicaStore) truncateLog(expired kv.Index) {
	start := s.LogStart
	if last := s.log.chooseTruncation(start, expired, s.Applied, s.env.tuning); last > start {
		s.env.Counters.Truncations.Add(1)
		s.preserveEntries(last)
		s.LogStart, s.LogStartTerm, s.isUnsaved = last, s.log.getTerm(last), true
		s.log.truncate(last)
	}
}

// preserveEntries adds to the disk's batch what only the log entries up to last hold.
func (s *replicaStore) preserveEntries(last kv.Index) {
	s.writeDeferred(last)
	s.receipts.save(s.disk, s.shard)
}
