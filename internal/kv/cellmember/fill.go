package cellmember

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// reserveFactor bounds the index that a source can make a table allocate, relative to the keys that it has sent.
const reserveFactor = 64

// catchUp brings the member past the entries up to base, which its leader no longer has. It keeps every record if it can.
func (r *replica) catchUp(base kv.Index) {
	since := r.asOf.Index
	if r.fill != nil {
		since = r.fill.Since
	}
	if since == 0 || !r.member.hasFormat(kv.Format5) {
		r.startFill(base, "it has fallen behind its leader's buffer")
		return
	}
	r.member.options.Logger.Debug("filling the changes of a shard", "shard", r.log.Shard, "since", since, "base", base)
	r.member.Counters.PartialFills.Add(1)
	r.setFill(since, base)
}

// startFill drops the records, and keeps the invalidations: the member may have acknowledged them.
func (r *replica) startFill(base kv.Index, reason string) {
	m := r.member
	if r.isExact() || r.isFillPartial() {
		m.options.Logger.Warn("filling a shard again", "shard", r.log.Shard, "reason", reason, "as_of", r.asOf.Index, "base", base)
	}
	r.table.Lock()
	r.table.Clear(m.newNonce())
	r.table.Unlock()
	r.tombstones = nil
	r.setFill(0, base)
}

func (r *replica) setFill(since, base kv.Index) {
	m := r.member
	m.Counters.Fills.Add(1)
	r.fill, r.fillBase, r.tableID, r.checker = m.fills.NewFill(r.log, since, base), base, m.newNonce(), checker{}
}

func (r *replica) isFillPartial() bool { return r.fill != nil && r.fill.Since != 0 }

// advanceFills returns the time of the next request or timeout.
func (m *Member) advanceFills() (next time.Duration) {
	if next = m.advanceChecks(); m.memory.pressure == cellwire.RefusesGrowth {
		return next
	}
	load := 0
	m.fills.CoreScanCount, m.fills.LacksQuorum = 0, false
	for _, r := range m.replicas {
		m.fills.LacksQuorum = m.fills.LacksQuorum || r.isScanning() && r.fill.LacksQuorum
		if load += r.getFillLoad(); r.fill != nil && r.fill.IsCopyingCore() {
			m.fills.CoreScanCount++
		}
	}
	for _, r := range m.replicas {
		if !r.isScanning() || !r.fill.IsRunning() && load >= m.options.Tuning.MaxFills {
			continue
		}
		if m.now >= r.fill.DueAt {
			load -= r.getFillLoad()
			r.fill.Advance(m.now, r.listGroups())
			r.replaceFailedFill()
			load += r.getFillLoad()
		}
		next = min(next, r.fill.DueAt)
	}
	return next
}

// getFillLoad returns the part of Tuning.MaxFills that the replica uses.
func (r *replica) getFillLoad() int {
	if !r.isScanning() || !r.fill.IsRunning() {
		return 0
	}
	limit := r.member.options.Tuning.MaxFills
	return max(limit/cellfill.GetParallelism(r.fill.GetDistance()), 1)
}

func (r *replica) listGroups() cellfill.Groups {
	options := &r.member.options
	groups := cellfill.Groups{Own: r.group, Home: options.GetHomeGroup(r.log.Shard)}
	if options.GetCellPlan != nil {
		for _, group := range options.GetCellPlan(r.log.Shard).Groups {
			if r.member.isForeign(group.Servers[options.Slot]) {
				groups.Foreign = append(groups.Foreign, group)
			} else {
				groups.Cells = append(groups.Cells, group)
			}
		}
	}
	return groups
}

func (r *replica) isScanning() bool { return r.fill != nil && !r.fill.IsDone }

func (r *replica) handleFillReply(from kv.ServerID, reply *cellwire.FillReply) error {
	m := r.member
	if !m.isForeign(from) {
		m.raiseCatalogFloor(reply.CatalogFloor)
	}
	if r.fill == nil {
		return r.handleCheckReply(from, reply)
	}
	fragments, err := r.fill.HandleReply(m.now, from, reply)
	if len(fragments) > 0 {
		r.table.Lock()
		r.table.Reserve(int(min(reply.KeyCount, uint64(reserveFactor*(r.table.Len()+len(fragments))))))
		r.table.Unlock()
	}
	var batch prefetch.Batch
	for index := range fragments {
		r.table.PrefetchIndex(fragments[index].Key, &batch)
	}
	batch.Flush()
	m.Counters.FilledValues.Add(uint64(len(fragments)))
	r.changeRecords(fragments, func(record *kv.KeyedRecord) {
		// Whatever the stream has stored is newer.
		if r.table.Get(record.Key).Version < record.Version {
			r.putDuringFill(record)
			r.fill.RecordStored(record)
		}
	})
	r.replaceFailedFill()
	r.publishView()
	return err
}

// putDuringFill keeps a tombstone until the fill ends, because a page may still bring the deleted value.
func (r *replica) putDuringFill(record *kv.KeyedRecord) {
	if r.table.Put(record.Key, record.Record); record.Kind == kv.Tombstone {
		r.tombstones = append(r.tombstones, record.Key)
	}
}

// replaceFailedFill drops the records of a fill that cannot end or cannot be verified. It reports whether it has.
func (r *replica) replaceFailedFill() bool {
	m, err := r.member, r.fill.Err
	if err == nil {
		return false
	}
	if r.isFillPartial() {
		r.startFill(r.asOf.Index, err.Error())
		return true
	}
	level := slog.LevelInfo
	if errors.Is(err, cellfill.ErrDigestMismatch) {
		level = slog.LevelWarn
		m.Counters.MismatchedFills.Add(1)
	}
	m.options.Logger.Log(context.Background(), level, "discarding a fill from another cell", "shard", r.log.Shard, "source", r.fill.GetForeignSource(), "error", err)
	r.startFill(r.asOf.Index, "")
	r.fill.AvoidsForeignCells = true
	return true
}

func (r *replica) maybeFinishFill() {
	if r.fill == nil || !r.fill.IsDone || r.asOf.Index < r.fill.End {
		return
	}
	if r.fill.Verify(); r.replaceFailedFill() {
		return
	}
	if r.fill.GetForeignSource() != 0 {
		r.member.Counters.VerifiedFills.Add(1)
	}
	r.table.Lock()
	defer r.table.Unlock()
	var deleted []kv.KeyedRecord
	for _, key := range r.tombstones {
		if record := r.table.Get(key); record.Kind == kv.Tombstone {
			deleted = append(deleted, kv.KeyedRecord{Key: key, Record: record})
			r.table.Delete(key)
		}
	}
	slices.SortStableFunc(deleted, func(a, b kv.KeyedRecord) int { return cmp.Compare(a.Version, b.Version) })
	r.deletions.Add(cmp.Or(r.fill.Since, r.fillBase), r.asOf.Index, deleted, r.table.Len())
	r.table.Reserve(0)
	r.fill, r.tombstones = nil, nil
	r.member.options.Logger.Debug("filled", "shard", r.log.Shard, "keys", r.table.Len())
}

// serveFill answers another member of the cell. r is nil if the server lacks the shard.
func (m *Member) serveFill(from kv.ServerID, r *replica, request *cellwire.FillRequest) {
	var source *cellfill.Source
	if r != nil && r.isExact() {
		source = &cellfill.Source{
			Log: r.log, Table: r.table, Deletions: &r.deletions, TableID: r.tableID, Slot: m.options.Slot, Applied: r.asOf.Index,
			CatalogFloor: m.options.Tables.GetCatalogFloor(), PageBytes: m.options.Tuning.PageBytes,
		}
	}
	startedAt := m.options.Now()
	reply := cellfill.Serve(source, request)
	m.fills.PaceReply(m.now, request, reply, m.getBackgroundPause(m.options.Now()-startedAt))
	m.outbox.Add(from, reply)
}
