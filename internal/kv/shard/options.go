package shard

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// Options holds a Host's identity and its connections to the world.
type Options struct {
	Cluster kv.ClusterID
	// PredatesClusterIDs says that the cluster was created by a build whose disks do not name their cluster.
	PredatesClusterIDs bool
	Server             kv.ServerID
	// Slot is the index of the server's failure domain, and so its slot in every group.
	Slot kv.Slot
	// ShardCount is the number of data shards of the cluster.
	ShardCount int
	// Peers lists servers that probably share a shard with this one. They are told of the start,
	// so that their leaders find an emptied disk at once.
	Peers []kv.ServerID
	// Stale declares that the disk may have been rolled back together with its marker.
	Stale bool

	Disk     Disk
	Tables   *ramtable.Tables
	Evaluate kv.Evaluator
	// MakeHint, unless nil, is applied to each value that a leader stores.
	MakeHint kv.HintMaker
	// AbridgeTail, unless nil, is applied to the kv.JournalTail of each kv.WriteResume with Data.
	AbridgeTail kv.TailAbridger
	// IsUndecided is that of cellfeed.Buffer.
	IsUndecided func(value []byte) bool
	// Send hands payload to the network, which may lose, delay, duplicate or reorder it. It must not retain payload.
	Send func(to kv.ServerID, payload []byte)
	// SendDatagram, unless nil, sends an encoded Request in a datagram. Its Response must go to Host.ReceiveDatagram.
	SendDatagram func(to kv.ServerID, payload []byte)
	// StartSync must run Disk.Sync(marker) without blocking the caller, and pass its result to
	// Host.FinishSync.
	StartSync func(marker Marker)
	// GetFormat returns the cluster's format as this server knows it. Peers learn of a higher format
	// at different times, so a Host reads every format, and checks this one only before it originates
	// something that kv.MinFormat lacks.
	GetFormat func() kv.Format
	// SharesLeaders returns the argument of leadership.ListPreferredSlots. Safety does not depend on it.
	SharesLeaders func() bool
	// RedactAttachment, unless nil, returns the Data of a kv.WritePublish without what cells must not read.
	RedactAttachment func([]byte) []byte
	// GetCellPlan, unless nil, returns the cell groups of a data shard in the server's catalog. A leader calls it at every tick.
	GetCellPlan func(kv.ShardID) kv.CellPlan
	// RunAll calls task for each index below count, possibly concurrently, and returns when all have ended.
	RunAll func(count int, task func(index int))
	// Now returns the time since any fixed instant in the past. Safety does not depend on it.
	Now func() time.Duration
	// GetWallTime returns the time by which receipts expire. Safety does not depend on it.
	GetWallTime func() time.Time
	Random      *rand.Rand
	Logger      *slog.Logger
	// OnCatalogVersion is called when a shard applies a newer catalog version. It must not block.
	OnCatalogVersion func(kv.CatalogVersion)
	// OnAttachment, unless nil, receives the Data of each applied kv.WritePublish. It must not block.
	OnAttachment func([]byte)
	// SaveCatalog, unless nil, starts to save the state of kv.CatalogShard up to index outside the Disk, and returns the highest
	// index that is saved. Later records stay full copies. It must not block.
	SaveCatalog func(index kv.Index) kv.Index
	// OnGroup, unless nil, is called when a replica learns of a newer epoch. It must not block.
	OnGroup func(kv.ShardID, kv.Group)
	// GetBackgroundPause, unless nil, returns the pause after background work of that duration. It is 0 while no lookups wait.
	GetBackgroundPause func(workDuration time.Duration) time.Duration
	// ListReceivers returns the servers of a failure domain that may replace a failed one. If it is nil, none is replaced.
	ListReceivers func(kv.Slot) []kv.ServerID
	// HasMemory reports whether further records leave reserveBytes, and IsOverloaded whether lookups lack CPU time. ListReceivers requires both.
	HasMemory    func(recordCount, reserveBytes int) bool
	IsOverloaded func() bool

	Tuning Tuning
}

// Tuning holds timers and limits. They affect speed and availability, never safety.
type Tuning struct {
	// ElectionTimeout is the silence after which a member may replace the leader. Heartbeats go
	// up to ticksPerElection times as often.
	ElectionTimeout time.Duration
	// IdleHeartbeat is the heartbeat interval of a group without updates or lagging members.
	IdleHeartbeat time.Duration
	// ReductionGrace is how long a full copy stays after every member has applied it, so that
	// lookups in flight rarely need a second round.
	ReductionGrace time.Duration
	// Retention is how long request IDs are kept after they are applied, and log entries for a
	// member that lacks them.
	Retention time.Duration
	// MinLogEntries is the fewest entries worth a truncation.
	MinLogEntries int
	// MaxLogBytes truncates a shard's log before Retention has passed.
	MaxLogBytes int
	// LearnerTimeout is the silence after which a learner is removed, and its rebuild with it.
	LearnerTimeout time.Duration
	// ReturnDelay is how long after an evacuation its receiver asks that no member be moved for balance.
	ReturnDelay time.Duration
	// ScrubPause is the wait between two pages of the scrub.
	ScrubPause time.Duration
	// DisableValueCache makes a leader fetch every value that it has reduced. It costs an update a round
	// trip and gains only up to 8 MiB per shard, so only the simulator sets it, to exercise the fetch.
	// See journal/write-path.md.
	DisableValueCache bool
	// ParallelBacklog is the number of full copies, reached during an import, from which a replica is
	// reduced beside the others. That takes a third of the work off the storage loop.
	ParallelBacklog int
	// ParallelEntrySize is the size, at least 1, from which the log entries of different replicas are applied in parallel.
	ParallelEntrySize int
	// PageBytes ends a page of a rebuild, scrub or catch-up.
	PageBytes int
	Cells     cellfeed.Tuning
}

// GetDefaultTuning returns the production timers and limits.
func GetDefaultTuning() Tuning {
	return Tuning{
		ElectionTimeout:   300 * time.Millisecond,
		IdleHeartbeat:     15 * time.Second,
		ReductionGrace:    250 * time.Millisecond,
		Retention:         6 * time.Second,
		ParallelBacklog:   16384,
		ParallelEntrySize: 16 << 10,
		MinLogEntries:     64,
		MaxLogBytes:       8 << 20,
		LearnerTimeout:    time.Minute,
		ReturnDelay:       10 * time.Minute,
		PageBytes:         pagemerge.PageBytes,
		Cells:             cellfeed.GetDefaultTuning(),
		// 1,024 records a page: the 333,000 fragments of a typical server take under 3 hours.
		ScrubPause: 30 * time.Second,
	}
}

const (
	ticksPerElection = 6
	// slowTicks is the number of ticks between two wake-ups of an idle host, and between two
	// heartbeats to a member that does not respond.
	slowTicks = 20
	// retryTicks is the number of ticks before an unanswered request is sent again.
	retryTicks = 3
	// syncTicks is how long an apply waits for some other write's sync before it gets its own.
	syncTicks = 4
	// lagSmoothing is the number of ticks over which Host.lag averages, and lagFactor the multiple
	// of it that lengthens the election timeout.
	lagSmoothing, lagFactor = 8, 6
)

func (t *Tuning) getTick() time.Duration       { return t.ElectionTimeout / ticksPerElection }
func (t *Tuning) getSlowTick() time.Duration   { return t.getTick() * slowTicks }
func (t *Tuning) getRetryDelay() time.Duration { return t.getTick() * retryTicks }

// getIdleHeartbeat is shorter for the catalog shard, because its leader runs the cluster's background work, and no
// write may come to show that it has stopped. An idle host wakes that often anyway.
func (t *Tuning) getIdleHeartbeat(shard kv.ShardID) time.Duration {
	if shard == kv.CatalogShard {
		return t.getSlowTick() - t.getTick()
	}
	return t.IdleHeartbeat
}

// getCandidacyDuration covers the two round trips and the two syncs of an election, if both are fast.
func (t *Tuning) getCandidacyDuration() time.Duration { return t.getTick() * 2 }

// getMinHedgeDelay is the part of writePipeline.getHedgeDelay that does not follow the network.
func (t *Tuning) getMinHedgeDelay() time.Duration { return t.getTick() / 5 }

// getPacedSyncInterval halves the syncs of a busy core with cells, and adds no measurable latency (journal/write-costs.md).
func (t *Tuning) getPacedSyncInterval() time.Duration { return t.getTick() / 6 }

// getMinHeartbeatInterval is under a tick, so that jitter does not make a heartbeat skip one.
func (t *Tuning) getMinHeartbeatInterval() time.Duration { return t.getTick() * 4 / 5 }

// getPiggybackInterval is shorter than the intervals at which ticks send the heartbeats of a healthy group.
func (t *Tuning) getPiggybackInterval() time.Duration { return t.getTick() * 6 / 5 }
