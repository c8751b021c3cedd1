package shard

import (
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

// Counters counts a Host's work since its start.
type Counters struct {
	// FillBytesSent counts the record bytes sent to members of cells that are being filled.
	FillBytesSent                              atomic.Uint64
	AppliedWrites, DroppedWrites, Syncs        atomic.Uint64
	Elections, LeadershipTransfers, StaleDisks atomic.Uint64
	CatchUps, CatchUpBytesSent                 atomic.Uint64
	CatchUpPages, Truncations                  atomic.Uint64
	RemovedLearners, ReplicationHedges         atomic.Uint64
	RebuiltPages, PageBytesSent                atomic.Uint64
	Evacuations, Demotions                     atomic.Uint64
	ScrubbedPages, RepairedRecords             atomic.Uint64
}

// ReplicaStatus describes one server's member of one shard.
type ReplicaStatus struct {
	Shard kv.ShardID
	Phase Phase
	// ID is 0 while the replica is Joining or Frozen.
	ID RaftID
	// Membership is the applied one, or without an ID the newest that the replica has heard of.
	Membership Membership
	// Serving says that the replica answers fragment reads.
	Serving bool
	// AwaitedServers lists the servers whose answers the replica needs, after a reboot, to rule out
	// that its machine was restored. It is empty if the replica does not wait.
	AwaitedServers []kv.ServerID
	// Leading says that the replica leads and accepts writes.
	Leading bool
	// Leader is 0 if none is known.
	Leader kv.ServerID
	Term   uint64
	// CurrentCount is the leader's count of voters that serve and have applied what it had applied
	// about a second ago. It is exact only if Leading.
	CurrentCount     int
	Applied, Striped kv.Index
	CatalogVersion   kv.CatalogVersion
	// DamagedAt is the catalog version at which the shard last lost records, or 0.
	DamagedAt kv.CatalogVersion
	// RecordCount counts all records, and UnreducedCount the full copies among them.
	RecordCount, UnreducedCount int
	// AuxiliaryCount counts the records that hold no DNS names.
	AuxiliaryCount int
	// LogEntryCount is the length of the retained log.
	LogEntryCount int
	// LastTerm and LastIndex are those of the log's last entry.
	LastTerm  uint64   `cbor:",omitempty"`
	LastIndex kv.Index `cbor:",omitempty"`
	// CellGenerations lists the generations that are active at Applied, by a plan of CellVersion.
	CellGenerations []kv.Generation   `cbor:",omitempty"`
	CellVersion     kv.CatalogVersion `cbor:",omitempty"`
	// RebuiltCount of ExpectedCount records are done, while the replica is Rebuilding.
	// ExpectedCount is 0 until a source has replied.
	RebuiltCount, ExpectedCount int
}

// GetStatus describes the server's replicas, in shard order.
func (h *Host) GetStatus() []ReplicaStatus {
	h.now = h.options.Now()
	statuses := make([]ReplicaStatus, len(h.replicas))
	for i, r := range h.replicas {
		statuses[i] = r.getStatus()
	}
	return statuses
}

func (r *replica) getStatus() ReplicaStatus {
	s := r.store
	status := ReplicaStatus{
		Shard: s.shard, Phase: s.Phase, ID: s.ID, Membership: s.Membership, Serving: s.isServing, Term: s.Term,
		CurrentCount: r.follower.currentCount, Applied: s.Applied, Striped: s.Striped, CatalogVersion: s.CatalogVersion,
		RecordCount: s.table.Len(), UnreducedCount: s.table.FullCount(), LogEntryCount: int(s.log.getLastIndex() - s.LogStart),
		AwaitedServers: r.listAwaitedServers(), DamagedAt: s.damagedAt, AuxiliaryCount: s.table.AuxiliaryCount(),
	}
	status.CellVersion = s.Cells.CatalogVersion
	for _, group := range s.Cells.Groups {
		status.CellGenerations = append(status.CellGenerations, group.Epoch)
	}
	last := s.getLastPosition()
	status.LastTerm, status.LastIndex = last.Term, last.Index
	status.Leader = r.raft.findLeaderServer()
	if l := r.leader; l != nil {
		status.Leading, status.CurrentCount = l.store.Applied >= l.firstIndex, l.progress.countCurrent()
	}
	if r.store.Phase == Rebuilding {
		status.ExpectedCount = r.scan.rebuild.expectedCount
		status.RebuiltCount = min(r.scan.rebuild.storedCount, status.ExpectedCount)
	}
	return status
}

// GetRebuildRate returns the records per second since the present rebuild began; 0 without one.
func (h *Host) GetRebuildRate() float64 {
	s := &h.scanner
	if s.rebuiltCount == 0 || h.now <= s.rebuildStart {
		return 0
	}
	return float64(s.rebuiltCount) / (h.now - s.rebuildStart).Seconds()
}

// IsLeading reports whether this server believes that it leads shard.
func (h *Host) IsLeading(shard kv.ShardID) bool {
	r := h.findReplica(shard)
	return r != nil && r.leader != nil
}
