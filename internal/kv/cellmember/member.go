// Package cellmember runs one cell server's members of all its shards. A member holds its fragment of every value in RAM, and the
// invalidations of the values that are about to change. It has no disk: after a start it is filled again (package cellfill).
//
// A Member has no goroutine, clock or socket. Its owner calls Receive as input arrives, and then Flush. Package cellloop drives it
// on a real machine, and the simulator drives it from a seed. Lookups do not pass through it: they read the tables that it fills.
//
// # Invariants
//
//   - A report names only invalidations that the table already shows to lookups, and a catalog version that its replies already carry.
//   - The values follow the stable entries of the log, and a fill closes any gap. An invalidation ends only when they have passed its position.
//   - A table serves only a view at which it was exact, and that has passed the fence of this start. It may acknowledge before either.
//   - It serves only generations that the catalog has given this start. A leader with an older catalog may still list an ended one as active.
//   - Timers affect only availability.
package cellmember

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/zonepurge"
)

// Options holds a Member's identity and its connections to the world. No callback may block.
type Options struct {
	Server kv.ServerID
	// Slot is the index of the server's failure domain in its cell.
	Slot   kv.Slot
	Tables *ramtable.Tables
	// Groups holds, by shard, the cell groups that the server is a member of. A shard has several while its members change.
	Groups map[kv.ShardID][]kv.Group
	// GetHomeGroup returns the newest known group of a shard in the core.
	GetHomeGroup func(kv.ShardID) kv.Group
	// GetCellPlan, unless nil, returns the groups of a shard in all cells, which can fill each other.
	GetCellPlan func(kv.ShardID) kv.CellPlan
	// GetFormat returns the cluster's format.
	GetFormat func() kv.Format
	// IsForeign, unless nil, selects the servers of other realms. The caller passes Receive only their cellwire.IsFillPayload.
	IsForeign func(kv.ServerID) bool
	// IsLoaded is that of cellfill.Environment.
	IsLoaded func() bool
	// Send hands payload to the network, which may lose, delay, duplicate or reorder it. It must not retain payload.
	Send func(to kv.ServerID, payload []byte)
	// Now returns the time since any fixed instant in the past.
	Now func() time.Duration
	// Random draws the nonces of the fences, so it must differ at each start.
	Random *rand.Rand
	Logger *slog.Logger
	// OnAttachment, unless nil, receives the Data of each kv.WritePublish, possibly more than once.
	OnAttachment func([]byte)
	// OnCatalogVersion, unless nil, is called when replies begin to carry a newer catalog version.
	OnCatalogVersion func(kv.CatalogVersion)
	// FetchCatalog, unless nil, asks the server to get a catalog version at once, and to pass it to PurgeZones. A publication then waits for that.
	FetchCatalog func(kv.CatalogVersion)
	// GetBackgroundPause, unless nil, returns the pause after background work of that duration. It is 0 while no lookups wait.
	GetBackgroundPause func(workDuration time.Duration) time.Duration
	// MeasureMemory, unless nil, returns the server's pressure.
	MeasureMemory func() cellwire.MemoryPressure

	Tuning Tuning
}

// Tuning holds timers and limits. They affect speed and availability, never safety.
type Tuning struct {
	// ReportInterval is the silence after which a member that waits for its leader reports to the whole home group.
	ReportInterval time.Duration
	// FillTimeout is the first wait for a page of a fill.
	FillTimeout time.Duration
	// ScrubPause is the wait between two pages of the scrub. It is positive.
	ScrubPause time.Duration
	// MaxFills is the most shards that are filled at once from distant sources, each with one page in flight.
	MaxFills int
	// PageBytes ends a page that this member serves to another.
	PageBytes int
}

// GetDefaultTuning returns the production timers and limits.
func GetDefaultTuning() Tuning {
	return Tuning{
		ReportInterval: 250 * time.Millisecond, FillTimeout: time.Second, ScrubPause: 30 * time.Second, MaxFills: 32, PageBytes: pagemerge.PageBytes / 2,
	}
}

// Counters holds a Member's totals. Any goroutine may read them.
type Counters struct {
	// Invalidations and Values count keys.
	Invalidations, Values atomic.Uint64
	// Fills counts the fills that have started, PartialFills those that have kept the table, and FilledValues the values that they have stored.
	Fills, PartialFills, FilledValues atomic.Uint64
	// VerifiedFills counts the fills from foreign cells that have matched the core's digest, and MismatchedFills those that have not.
	VerifiedFills, MismatchedFills atomic.Uint64
	// RepairedValues counts the damaged fragments that a read or a page of the scrub has revealed.
	ScrubPages, RepairedValues atomic.Uint64
}

// Member is one cell server's part of the cluster. It is not safe for concurrent use, except for Counters.
type Member struct {
	Counters Counters

	options Options
	now     time.Duration
	// replicas is in the order of the fills. That is the same in a whole group, which can therefore serve its first shards early.
	// It differs between cells, so that each fills other shards from the core, and then the rest from the other cells.
	replicas []*replica
	byShard  map[kv.ShardID]*replica
	outbox   cellwire.Outbox
	fills    cellfill.Environment
	scrubber scrubber
	memory   memoryGuard
	purger   zonepurge.Purger
	// sweepAt is the earliest time of the next step of a sweep.
	sweepAt time.Duration
}

// New returns a member with empty tables, which serve nothing.
func New(options Options) *Member {
	m := &Member{options: options, byShard: map[kv.ShardID]*replica{}}
	m.fills = cellfill.Environment{
		Slot: options.Slot, Outbox: &m.outbox, Random: options.Random, Timeout: options.Tuning.FillTimeout, PageBytes: options.Tuning.PageBytes,
		IsLoaded: options.IsLoaded,
	}
	m.SetGroups(options.Groups)
	return m
}

// SetGroups replaces Options.Groups. It drops the tables of the shards that groups lacks.
func (m *Member) SetGroups(groups map[kv.ShardID][]kv.Group) {
	for shard := range m.byShard {
		if _, isKept := groups[shard]; !isKept {
			m.options.Tables.Drop(shard)
			delete(m.byShard, shard)
		}
	}
	m.replicas = nil
	for _, shard := range slices.Sorted(maps.Keys(groups)) {
		if m.byShard[shard] == nil {
			m.byShard[shard] = newReplica(m, cellwire.Log{Shard: shard})
		}
		m.byShard[shard].setGroups(groups[shard])
		m.replicas = append(m.replicas, m.byShard[shard])
	}
	getRank := func(r *replica) uint64 { return rand.NewPCG(uint64(r.group.Epoch), uint64(r.log.Shard)).Uint64() }
	slices.SortStableFunc(m.replicas, func(a, b *replica) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// Close stops serving and releases the tables.
func (m *Member) Close() { m.SetGroups(nil) }

// Receive handles a payload from a server of the core or of the cell, and may retain it. It fails only if the payload is malformed.
func (m *Member) Receive(from kv.ServerID, payload []byte) error {
	messages, err := cellwire.Decode(payload)
	m.now = m.options.Now()
	m.memory.uncheckedBytes += len(payload)
	for _, message := range messages {
		if err := m.handleMessage(from, message); err != nil {
			return fmt.Errorf("shard %d: %w", message.GetLog().Shard, err)
		}
	}
	return err
}

func (m *Member) handleMessage(from kv.ServerID, message cellwire.Message) error {
	r := m.byShard[message.GetLog().Shard]
	switch message := message.(type) {
	case *cellwire.FillRequest:
		m.serveFill(from, r, message)
	case *cellwire.FillReply:
		if r != nil {
			return r.handleFillReply(from, message)
		}
	case *cellwire.Invalidate:
		if r == nil {
			// The catalog has dropped this server's generation, whose deactivation needs its reports.
			m.outbox.Add(from, &cellwire.Held{Log: message.Log, Range: message.Range, Echo: message.SentAt})
		} else if r.followLog(message.Log) {
			return r.receiveInvalidate(from, message)
		}
	case *cellwire.Values:
		if r != nil && r.followLog(message.Log) {
			return r.handleValues(from, message)
		}
	}
	return nil
}

// Flush runs the timers that are due and sends the messages. It returns the time by which it must be called again, even without input.
func (m *Member) Flush() (next time.Duration) {
	m.now = m.options.Now()
	next = min(m.checkMemory(), m.advanceFills())
	hasMoreWork := m.purger.Advance(m.purgeZone)
	next = min(next, m.advanceSweep())
	for _, r := range m.replicas {
		next = min(next, r.sendReport())
	}
	if m.outbox.Flush(m.options.Send); hasMoreWork {
		return m.now
	}
	return next
}

// advanceSweep frees a part of the memory of purged zones, and returns the time of the next step. All servers of all cells purge
// a zone at once, so a read finds no member with spare time.
func (m *Member) advanceSweep() (next time.Duration) {
	if m.now < m.sweepAt {
		return m.sweepAt
	}
	startedAt := m.options.Now()
	if !slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.table.Sweep() }) {
		return never
	}
	endedAt := m.options.Now()
	m.sweepAt = endedAt + m.getBackgroundPause(endedAt-startedAt)
	return m.sweepAt
}

func (m *Member) getBackgroundPause(workDuration time.Duration) time.Duration {
	if m.options.GetBackgroundPause == nil {
		return 0
	}
	return m.options.GetBackgroundPause(workDuration)
}

// PurgeZones deletes the records of the zones that are dead at catalog version, soon and whenever they arrive later. isDead must stay valid.
// It also applies the publications that have waited for version.
func (m *Member) PurgeZones(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	m.purger.SetCatalog(version, isDead)
	m.now = m.options.Now()
	for _, r := range m.replicas {
		r.applyInvalidates()
	}
}

func (m *Member) purgeZone(zone kv.ZoneID) {
	m.raiseCatalogFloor(m.purger.GetCatalogVersion())
	for _, r := range m.replicas {
		r.table.Lock()
		r.table.DeleteZone(zone)
		r.table.Unlock()
	}
}

// keepLive removes the records of dead zones, and notes the zones of the others.
func (m *Member) keepLive(records []kv.KeyedRecord) []kv.KeyedRecord {
	live := m.purger.KeepLive(records)
	if len(live) < len(records) {
		m.raiseCatalogFloor(m.purger.GetCatalogVersion())
	}
	for index := range live {
		if zone := live[index].Key.Zone(); index == 0 || zone != live[index-1].Key.Zone() {
			m.purger.AddStoredZone(zone)
		}
	}
	return live
}

func (m *Member) raiseCatalogFloor(version kv.CatalogVersion) {
	if version > m.options.Tables.GetCatalogFloor() {
		if m.options.Tables.RaiseCatalogFloor(version); m.options.OnCatalogVersion != nil {
			m.options.OnCatalogVersion(version)
		}
	}
}

func (m *Member) isForeign(server kv.ServerID) bool {
	return m.options.IsForeign != nil && m.options.IsForeign(server)
}

func (m *Member) hasFormat(format kv.Format) bool { return m.options.GetFormat() >= format }

func (m *Member) newNonce() uint64 { return m.options.Random.Uint64() | 1 }
