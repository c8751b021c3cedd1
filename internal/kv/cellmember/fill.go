package cellmember

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// A server fills minFills shards at once, or one for each pageSpacing of the round trip to their sources.
const (
	minFills    = 2
	pageSpacing = 4 * time.Millisecond
)

// Repair fills shard again, because a reader has found one of its records damaged.
func (m *Member) Repair(shard kv.ShardID) {
	if r, now := m.byShard[shard], m.options.Now(); r != nil && r.isExact() && now >= r.repairAt {
		r.repairAt = now + m.options.Tuning.RepairInterval
		r.startFill(r.asOf.Index, "a record is damaged")
		r.fill.PrefersDecoding = true
	}
}

// startFill drops the records, and keeps the invalidations: the member may have acknowledged them.
func (r *replica) startFill(base kv.Index, reason string) {
	m := r.member
	if r.isExact() {
		m.options.Logger.Warn("filling a shard again", "shard", r.log.Shard, "reason", reason, "as_of", r.asOf.Index, "base", base)
	}
	m.Counters.Fills.Add(1)
	r.table.Lock()
	r.table.Clear(m.newNonce())
	r.table.Unlock()
	r.fill, r.tombstones, r.tableID = m.fills.NewFill(r.log, base), nil, m.newNonce()
}

// advanceFills returns the time of the next request or timeout.
func (m *Member) advanceFills() (next time.Duration) {
	next = never
	load := 0
	for _, r := range m.replicas {
		load += r.getFillLoad()
	}
	for _, r := range m.replicas {
		if !r.isScanning() || !r.fill.IsRunning() && load >= m.options.Tuning.MaxFills {
			continue
		}
		if m.now >= r.fill.DueAt {
			load -= r.getFillLoad()
			r.fill.Advance(m.now, r.listGroups())
			load += r.getFillLoad()
		}
		next = min(next, r.fill.DueAt)
	}
	return next
}

// getFillLoad returns the part of Tuning.MaxFills that the replica uses. A page from a near source would wait in a queue
// with the reads of lookups, whereas one from a far source is mostly on its way.
func (r *replica) getFillLoad() int {
	if !r.isScanning() || !r.fill.IsRunning() {
		return 0
	}
	limit := r.member.options.Tuning.MaxFills
	return max(limit/max(int(r.fill.GetDistance()/pageSpacing), minFills), 1)
}

func (r *replica) listGroups() cellfill.Groups {
	options := &r.member.options
	groups := cellfill.Groups{Own: r.group, Home: options.GetHomeGroup(r.log.Shard)}
	if options.GetCellPlan != nil {
		groups.Cells = options.GetCellPlan(r.log.Shard).Groups
	}
	return groups
}

func (r *replica) isScanning() bool { return r.fill != nil && !r.fill.IsDone }

func (r *replica) handleFillReply(from kv.ServerID, reply *cellwire.FillReply) error {
	m := r.member
	m.raiseCatalogFloor(reply.CatalogFloor)
	fragments, err := r.fill.HandleReply(m.now, from, reply)
	m.Counters.FilledValues.Add(uint64(len(fragments)))
	r.changeRecords(fragments, func(record *kv.KeyedRecord) {
		// Whatever the stream has stored is newer.
		if record.Kind == kv.Fragment && r.table.Get(record.Key).Kind == kv.Absent {
			r.table.Put(record.Key, record.Record)
		}
	})
	r.publishView()
	return err
}

func (r *replica) maybeFinishFill() {
	if r.fill == nil || !r.fill.IsDone || r.asOf.Index < r.fill.End {
		return
	}
	r.table.Lock()
	defer r.table.Unlock()
	for _, key := range r.tombstones {
		if r.table.Get(key).Kind == kv.Tombstone {
			r.table.Delete(key)
		}
	}
	r.fill, r.tombstones = nil, nil
	r.member.options.Logger.Debug("filled", "shard", r.log.Shard, "keys", r.table.Len())
}

// serveFill answers another member of the cell. r is nil if the server lacks the shard.
func (m *Member) serveFill(from kv.ServerID, r *replica, request *cellwire.FillRequest) {
	var source *cellfill.Source
	if r != nil && r.isExact() {
		source = &cellfill.Source{
			Log: r.log, Table: r.table, TableID: r.tableID, Slot: m.options.Slot, Applied: r.asOf.Index,
			CatalogFloor: m.options.Tables.GetCatalogFloor(), PageBytes: m.options.Tuning.PageBytes,
		}
	}
	startedAt := m.options.Now()
	reply := cellfill.Serve(source, request)
	if getPause := m.options.GetBackgroundPause; getPause != nil {
		reply.Pause = getPause(m.options.Now() - startedAt)
	}
	m.outbox.Add(from, reply)
}
