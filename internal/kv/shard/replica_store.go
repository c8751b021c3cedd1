package shard

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
)

// Phase is a replica's stage of life.
type Phase uint8

// The values are part of the disk format.
const (
	// Joining has no Raft ID. It asks to become a learner, or waits until it may delete its records.
	Joining Phase = iota
	// Rebuilding is a learner that is decoding its fragments from the voters.
	Rebuilding
	// Following has every record up to its Base or its applied index, and follows or leads the log.
	Following
	// Frozen has no Raft ID and waits for an operator's recovery to finish.
	Frozen
)

// String returns the lower-case name of the phase.
func (p Phase) String() string {
	return [...]string{"joining", "rebuilding", "following", "frozen"}[min(p, Frozen)]
}

// replicaState is the durable state of a replica. It is saved in the same batch as the log entries
// and records that it describes.
type replicaState struct {
	_     struct{} `cbor:",toarray"`
	Phase Phase
	// ID is 0 while Joining or Frozen.
	ID RaftID
	// Membership is the one at Applied. Without a Raft ID, it is the newest that was heard of.
	Membership Membership
	// Adopting says that a Joining replica was told to take its slot over from another server.
	Adopting bool

	Term   uint64
	Vote   RaftID
	Commit kv.Index
	// LogStart is the index of the last truncated entry. Invariant: LogStart <= Applied <= Commit.
	LogStart     kv.Index
	LogStartTerm uint64
	// Applied is 0 for a learner until its first snapshot.
	Applied kv.Index
	// Striped is an index that every voter and learner has durably applied. It never decreases.
	Striped        kv.Index
	CatalogVersion kv.CatalogVersion

	// Base is the index at which a learner was added. The learner holds Striped below it, so every
	// later write is still a full copy or tombstone when the learner catches up.
	Base kv.Index
	// Cursor is the first key that a Rebuilding replica still lacks.
	Cursor kv.Key
	// RetiredAt is the Applied of the last retired ID, while the records still have that state.
	RetiredAt kv.Index
	// Cells is the state at Applied. It is zero below kv.Format4.
	Cells cellfeed.State
}

// replicaStore is what a server stores of one shard, on disk and in RAM: the durable state, the log,
// the records and the receipts. It applies log entries and publishes the result to lookups. It knows
// nothing of roles, and the other parts of a replica change stored state only through it.
type replicaStore struct {
	replicaState
	recordStore
	replicaSync
	env    *environment
	server *serverStore
	shard  kv.ShardID
	logger *slog.Logger

	log        raftLog
	requests   requestHistory
	receipts   receiptSet
	cellBuffer cellfeed.Buffer
	// cellDeletions lets the members of cells fill only what they have missed.
	cellDeletions cellfill.Deletions
	// postponed holds the committed entries after Applied that this flush has yet to apply (parallel_apply.go).
	postponed []*raftpb.Entry
	// damagedAt is the catalog version of the last recovery by an operator, or 0.
	damagedAt kv.CatalogVersion
	// recovery has frozen the replica last in this process.
	recovery RecoveryID
	// isUnsaved says that replicaState differs from its copy on disk.
	isUnsaved bool
	barrier   readBarrier
	// hasServed says that isServing has been true in this process.
	isServing, hasServed bool
}

func newReplicaStore(server *serverStore, shard kv.ShardID) *replicaStore {
	options, disk := &server.env.options, shardDisk{Disk: server.disk, shard: shard, scratch: &server.scratch}
	s := &replicaStore{
		recordStore: recordStore{disk: disk, table: options.Tables.Create(shard), slot: options.Slot, purger: &server.purger},
		replicaSync: replicaSync{syncer: &server.syncer, written: &server.state.Marker},
		env:         server.env, server: server, shard: shard, logger: options.Logger.With("shard", shard), log: raftLog{disk: disk},
	}
	s.log.clear(0, 0)
	s.cellBuffer.IsUndecided = options.IsUndecided
	s.cellBuffer.Reset(kv.Position{}, nil)
	return s
}

// retire drops the Raft ID and the log, and keeps the records. known is the newest membership.
func (s *replicaStore) retire(known Membership) {
	retired := replicaState{Membership: known, CatalogVersion: s.CatalogVersion, RetiredAt: max(s.Applied, s.RetiredAt)}
	if s.Phase == Frozen {
		retired.Phase = Frozen
	}
	s.replicaState = retired
	s.resetLog(0, 0)
	s.requests.reset(0)
	s.resetSync(0)
	s.reducible, s.inGrace, s.postponed = 0, nil, nil
	s.saveDurably()
}

// expireHistory drops the receipts, request IDs and log entries that are no longer needed.
func (s *replicaStore) expireHistory() {
	s.receipts.expire(s.env.now, s.env.options.GetWallTime().Unix())
	// No member needs the entries that are reduced. Deleted this early, they never reach a table file.
	s.truncateLog(max(s.requests.expire(s.env.now-s.env.tuning.Retention, s.Applied), s.getReducedIndex()))
}

func (s *replicaStore) load() error {
	s.resetSync(s.Applied)
	entries, err := s.log.load(&s.replicaState)
	if err != nil {
		return err
	}
	if err := s.loadRecords(); err != nil {
		return err
	}
	if err := s.receipts.load(s.server.disk, s.shard, s.env.now); err != nil {
		return err
	}
	return s.replayLog(entries[:s.Applied-s.LogStart])
}

// replayLog restores the request IDs, the deferred records and the cells' values of the applied entries.
func (s *replicaStore) replayLog(applied []*raftpb.Entry) error {
	s.requests.reset(s.LogStart)
	s.cellBuffer.Reset(kv.Position{Term: s.LogStartTerm, Index: s.LogStart}, s.Cells.Groups)
	var decoded decodedEntry
	isReplaying := false
	for _, entry := range applied {
		index := kv.Index(entry.GetIndex())
		if hasCellState(entry) {
			// The groups before this entry are not stored.
			s.cellBuffer.Reset(kv.Position{Term: entry.GetTerm(), Index: index}, s.Cells.Groups)
			continue
		}
		if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
			s.bufferForCells(index, nil)
			continue
		}
		err := decoded.decode(index, entry.GetData())
		if err == nil {
			err = s.rememberRequest(&decoded.command, index)
		}
		if err != nil {
			return fmt.Errorf("log index %d: %w", index, err)
		}
		s.bufferForCells(index, decoded.records)
		if isReplaying = isReplaying || decoded.isDeferred; isReplaying {
			s.replayEntry(index, decoded.records)
		}
	}
	return nil
}

func (s *replicaStore) hasRaftID() bool { return s.ID != 0 }

func (s *replicaStore) saveDurably() {
	s.isUnsaved = true
	s.requestSync()
}

func (s *replicaStore) save() {
	if s.isUnsaved {
		s.server.disk.Set(makeShardKey(prefixReplica, s.shard), encode(&s.replicaState))
		s.isUnsaved, s.saved, s.unsavedTicks = false, s.Applied, 0
	}
}

func (s *replicaStore) getLastPosition() logPosition {
	index := s.log.getLastIndex()
	return logPosition{Term: s.log.getTerm(index), Index: index}
}

func (s *replicaStore) getReport() report {
	return report{
		Applied: s.Applied, Durable: s.durable, Counted: s.Membership.isCounted(s.ID, s.env.options.Slot), Serving: s.isServing,
		DiskPressure: s.server.getPressure(),
	}
}
