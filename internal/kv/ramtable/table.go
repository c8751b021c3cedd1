package ramtable

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
)

// The maintenance work of one critical section, which bounds a reader's wait to about 100 microseconds.
const (
	compactionStepSize = 32 << 10
	resizeStepBuckets  = 64
	// sweepSteps is the number of critical sections of one Sweep.
	sweepSteps = 4
)

// Table holds one member's records of one shard. One goroutine, the writer, changes it between Lock
// and Unlock; readers see all of those changes or none. Any goroutine may call Read and WriteBack.
type Table struct {
	catalogFloor *atomic.Uint64
	damageFilter *atomic.Pointer[DamageFilter]
	damagedAt    atomic.Uint64

	// mutex guards the fields below. The writer reads records and view without it.
	mutex      sync.RWMutex
	records    recordMap
	view       kv.View
	isServing  bool
	writeBacks writeBackSet
	absences   absenceFloors
	// cell is nil in the core.
	cell *cellState
}

// Lock begins a critical section of the writer. Readers wait, so it should last under a millisecond.
func (t *Table) Lock() { t.mutex.Lock() }

// Unlock advances any compaction or resize by one step, and ends the critical section.
func (t *Table) Unlock() {
	for arenaIndex := range arenaCount {
		t.records.advanceCompaction(arenaIndex, compactionStepSize)
	}
	t.records.advanceResize(resizeStepBuckets)
	t.mutex.Unlock()
	t.records.collapseHugePages()
}

// Put stores a copy of record; an Absent record deletes key. The caller holds the lock.
func (t *Table) Put(key kv.Key, record kv.Record) {
	if record.Kind == kv.Absent {
		t.Delete(key)
		return
	}
	for arenaIndex := range arenaCount {
		// The put may move the arena.
		if t.records.arenas[arenaIndex].contains(record.Data) {
			record.Data = bytes.Clone(record.Data)
		}
	}
	t.records.put(key, record)
}

// Delete removes key. The caller holds the lock.
func (t *Table) Delete(key kv.Key) {
	t.absences.recordRemoval(key, t.records.get(key))
	t.records.delete(key)
}

// HasZone reports whether the table has a key of zone. Only the writer may call it.
func (t *Table) HasZone(zone kv.ZoneID) bool { return t.records.zoneKeyCounts[zone] > 0 }

// DeleteZone removes every key of zone, in constant time. The zone must get no further keys. Its
// memory returns with Sweep, or with a later compaction if it is a small part of the table.
// The caller holds the lock.
func (t *Table) DeleteZone(zone kv.ZoneID) { t.records.deleteZone(zone) }

// Sweep does a bounded part of the work that DeleteZone has left, and reports whether any remains.
// Only the writer may call it, without the lock.
func (t *Table) Sweep() (hasMoreWork bool) {
	if !t.records.isSweeping {
		return false
	}
	for range sweepSteps {
		t.Lock()
		t.records.advanceSweep()
		t.Unlock()
	}
	return t.records.isSweeping
}

// SetView sets the state that replies report and whether there are replies at all, and expires
// the write-backs at or below view.AsOf. The caller holds the lock.
func (t *Table) SetView(view kv.View, isServing bool) {
	t.absences.recordView(view.AsOf, t.isServing)
	t.view, t.isServing = view, isServing
	t.writeBacks.expire(view.AsOf)
}

// Get returns the stored record and ignores write-backs. Only the writer may call it, with or
// without the lock. Data is valid until the next Put, Delete, Sweep or Unlock.
func (t *Table) Get(key kv.Key) kv.Record { return t.records.get(key) }

// Len returns the number of keys, tombstones included. Only the writer may call it.
func (t *Table) Len() int { return t.records.keyCount - t.records.deadKeyCount }

// GetLiveSize returns the bytes of all records and their keys. Only the writer may call it.
func (t *Table) GetLiveSize() int {
	return t.records.arenas[fullArena].liveSize + t.records.arenas[fragmentArena].liveSize
}

// AuxiliaryCount returns the number of keys that hold no DNS names, such as journal records. Only the writer may call it.
func (t *Table) AuxiliaryCount() int { return t.records.auxiliaryCount }

// FullCount returns the number of full copies and tombstones. Only the writer may call it.
func (t *Table) FullCount() int { return t.records.fullCount }

// Read returns this member's reply for key, with Data copied into buffer[:0], which grows if it is
// too small. ok is false unless the table is serving in the core.
func (t *Table) Read(key kv.Key, buffer []byte) (reply kv.Reply, ok bool) {
	t.mutex.RLock()
	if ok = t.isServing && t.cell == nil; ok {
		t.readLocked(key, &reply)
		reply.Data = append(buffer[:0], reply.Data...)
	}
	t.mutex.RUnlock()
	return reply, ok
}

// PrefetchIndex adds the index bucket of key to batch. A reader with several keys calls it for all
// and flushes batch, then does the same with PrefetchEntry, so that the cache misses overlap.
func (t *Table) PrefetchIndex(key kv.Key, batch *prefetch.Batch) {
	t.mutex.RLock()
	if x := &t.records.current; len(x.buckets) > 0 {
		prefetch.AddValue(batch, &x.buckets[x.getHomeBucket(t.records.hashKey(key))])
	}
	t.mutex.RUnlock()
}

// PrefetchEntry adds the record of key to batch.
func (t *Table) PrefetchEntry(key kv.Key, batch *prefetch.Batch) {
	t.mutex.RLock()
	t.records.current.find(t.records.hashKey(key), func(l location) bool {
		a := &t.records.arenas[l.getArenaIndex()]
		// The entry's own size is in the memory to be loaded, so the mean size estimates it.
		entry, size := a.bytes[l.getOffset():], max(a.liveSize/t.records.keyCount, typicalEntrySize)
		batch.AddBytes(entry[:min(size, maxPrefetchSize, len(entry))])
		return true
	})
	t.mutex.RUnlock()
}

// readLocked fills reply, whose Data aliases the table.
func (t *Table) readLocked(key kv.Key, reply *kv.Reply) {
	switch {
	case t.IsDamaged(key.Zone()):
		reply.View, reply.Record, reply.MayBeLost = t.view, kv.Record{}, true
	case t.writeBacks.maxAsOf > t.view.AsOf && t.writeBacks.replies[key].AsOf > t.view.AsOf:
		*reply = t.writeBacks.replies[key]
	default:
		reply.View, reply.Record, reply.MayBeLost = t.view, t.records.get(key), false
	}
	reply.Applied, reply.AbsentSince = t.view.AsOf, 0
	if reply.Kind == kv.Absent {
		reply.AbsentSince = t.absences.getFloor(key, t.view.AsOf)
	}
	reply.CatalogVersion = max(reply.CatalogVersion, t.view.CatalogVersion, kv.CatalogVersion(t.catalogFloor.Load()))
}

// WriteBack makes the table serve a copy of reply for key until it has applied reply.AsOf, and
// returns the view that a Read of key now reports. ok is false if the table is not serving, if
// reply is neither a full copy nor a tombstone, or if the write-backs are at their memory limit.
func (t *Table) WriteBack(key kv.Key, reply kv.Reply) (view kv.View, ok bool) {
	if reply.Kind != kv.Full && reply.Kind != kv.Tombstone {
		return kv.View{}, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isServing || t.cell != nil || reply.AsOf > t.view.AsOf && !t.writeBacks.add(key, reply) {
		return kv.View{}, false
	}
	t.readLocked(key, &reply)
	return reply.View, true
}

func (t *Table) free() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.records.free()
	t.isServing, t.writeBacks = false, writeBackSet{}
}
