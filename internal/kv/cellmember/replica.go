package cellmember

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// keysPerLock bounds how long the member holds a table's lock: about 0.1 ms.
const keysPerLock = 256

// replica is the server's member of one shard.
type replica struct {
	member *Member
	log    cellwire.Log
	// groups lists the server's groups in its catalog, and group is the newest.
	groups []kv.Group
	group  kv.Group
	// listed holds the generation of every group that the replica has had.
	listed []kv.Generation
	table  *ramtable.Table
	// nonce identifies this start. isFenced says that asOf has passed an entry that was proposed after it.
	nonce    uint64
	isFenced bool

	// held is a range of the highest known term whose every invalidation is in the table.
	held cellwire.Range
	// waiting holds the messages from the first that publishes a catalog version which the server lacks.
	waiting []invalidate
	// asOf is the last entry of the stream, or zero before the first. active lists the server's generations at that entry.
	asOf   kv.Position
	active []kv.Generation
	// fill is nil unless the table lacks values from before the stream. tombstones lists the keys that were deleted meanwhile.
	fill       *cellfill.Fill
	fillBase   kv.Index
	tombstones []kv.Key
	deletions  cellfill.Deletions
	// tableID changes with each fill.
	tableID uint64

	checker
	reporter
}

func newReplica(m *Member, log cellwire.Log) *replica {
	r := &replica{member: m, log: log, table: m.options.Tables.CreateInCell(log.Shard), nonce: m.newNonce()}
	r.table.MarkDamaged(log.DamagedAt)
	return r
}

func (r *replica) setGroups(groups []kv.Group) {
	r.groups, r.group = groups, slices.MaxFunc(groups, func(a, b kv.Group) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, group := range groups {
		if !slices.Contains(r.listed, group.Epoch) {
			r.listed = append(r.listed, group.Epoch)
			r.publishView()
		}
	}
}

// followLog reports whether a leader's message is of the newest known history. A newer one starts the replica again.
func (r *replica) followLog(log cellwire.Log) bool {
	if log.DamagedAt > r.log.DamagedAt {
		groups := r.groups
		*r = *newReplica(r.member, log)
		r.setGroups(groups)
	}
	return log == r.log
}

func (r *replica) isExact() bool { return r.asOf.Index != 0 && r.fill == nil }

func (r *replica) handleInvalidate(from kv.ServerID, message *cellwire.Invalidate, entries []cellwire.Invalidation) {
	if message.Term < r.held.Term {
		return
	}
	for index := range entries {
		// The entries of earlier terms become stable with the first of the leader's own, so its term costs them no delay.
		r.addInvalidation(kv.Position{Term: message.Term, Index: entries[index].Index}, &entries[index])
	}
	switch held := &r.held; {
	case message.Term > held.Term || message.After > held.Last:
		*held = message.Range
	case message.Last >= held.After:
		held.After, held.Last = min(held.After, message.After), max(held.Last, message.Last)
	}
	if len(entries) > 0 {
		r.recordPending(r.member.now, kv.Position{Term: message.Term, Index: entries[len(entries)-1].Index}, r.asOf)
	}
	r.requestReport(from, message.SentAt)
}

func (r *replica) addInvalidation(position kv.Position, entry *cellwire.Invalidation) {
	m := r.member
	m.raiseCatalogFloor(entry.CatalogVersion)
	for digests := range slices.Chunk(entry.Keys, keysPerLock) {
		r.table.Lock()
		for _, digest := range digests {
			r.table.Invalidate(digest, position)
		}
		r.table.Unlock()
	}
	for _, generation := range entry.Ending {
		r.table.Lock()
		r.table.InvalidateGeneration(generation, position)
		r.table.Unlock()
	}
	m.Counters.Invalidations.Add(uint64(len(entry.Keys)))
}

func (r *replica) handleValues(from kv.ServerID, message *cellwire.Values) error {
	records, err := unpackFragments(message.Records)
	if err != nil {
		return err
	}
	r.requestReport(from, message.SentAt)
	if r.asOf.Index < message.Floor && message.After == message.Last.Index {
		r.catchUp(message.Last.Index)
	} else if message.After > r.asOf.Index || r.asOf.Index == 0 {
		return nil
	}
	if message.Last.Index > r.asOf.Index {
		r.member.raiseCatalogFloor(message.CatalogVersion)
		records = slices.DeleteFunc(records, func(record kv.KeyedRecord) bool { return record.Version <= r.asOf.Index })
		if r.fill == nil {
			r.deletions.Add(r.asOf.Index, message.Last.Index, records, r.table.Len())
		}
		r.applyRecords(records)
		r.asOf, r.active = message.Last, message.Active
		r.expirePending(r.asOf)
	}
	r.isFenced = r.isFenced || message.Fence == r.nonce
	r.publishView()
	return nil
}

// unpackFragments accepts only fragments and tombstones of keys that cells hold.
func unpackFragments(packed pagemerge.Packed) ([]kv.KeyedRecord, error) {
	records, err := packed.Unpack()
	for _, record := range records {
		if record.Kind != kv.Fragment && record.Kind != kv.Tombstone || !record.Key.IsInCells() {
			return nil, fmt.Errorf("%w: key %s with a record of kind %d", cellwire.ErrMalformed, record.Key, record.Kind)
		}
	}
	return records, err
}

// applyRecords lets lookups see some records before the view that includes them. That is safe, because each is stable.
func (r *replica) applyRecords(records []kv.KeyedRecord) {
	r.member.Counters.Values.Add(uint64(len(records)))
	r.changeRecords(records, func(record *kv.KeyedRecord) {
		switch {
		case r.fill != nil:
			r.fill.RecordStreamed(r.table, record)
			r.putDuringFill(record)
		case record.Kind == kv.Fragment:
			r.table.Put(record.Key, record.Record)
		default:
			r.table.DeleteAt(record.Key, record.Version)
		}
	})
}

// changeRecords calls change for each record of a live zone, with the table locked.
func (r *replica) changeRecords(records []kv.KeyedRecord, change func(*kv.KeyedRecord)) {
	for part := range slices.Chunk(r.member.keepLive(records), keysPerLock) {
		r.table.Lock()
		for index := range part {
			change(&part[index])
		}
		r.table.Unlock()
	}
}

// publishView leaves the view of a partial fill where the table was exact. The member thus serves like any that lags, and no invalidation ends.
func (r *replica) publishView() {
	if r.maybeFinishFill(); r.isFillPartial() {
		return
	}
	served := r.active
	if isUnlisted := func(generation kv.Generation) bool { return !slices.Contains(r.listed, generation) }; slices.ContainsFunc(served, isUnlisted) {
		served = slices.DeleteFunc(slices.Clone(served), isUnlisted)
	}
	r.table.Lock()
	defer r.table.Unlock()
	r.table.SetCellView(r.asOf, served, r.isExact() && r.isFenced)
}
