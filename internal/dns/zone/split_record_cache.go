package zone

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

// The table of a SplitRecordCache doubles within these bounds, and is at most half full. At the upper one it takes 128 MiB.
const (
	minSplitRecordSlots = 1 << 8
	maxSplitRecordSlots = 1 << 22
)

// SplitRecordCache holds the split split records that a process has met, so that a name below one takes a single
// round of reads. SplitRecords are permanent, so it needs no invalidation. When it is full it starts again, and each
// split record then costs one more read. The zero value is ready, and reads take no lock.
//
// Like a kv.Key, an entry is identified by a long hash of its zone and name, so a search touches one cache line.
type SplitRecordCache struct {
	table atomic.Pointer[splitRecordTable]
	// mutex orders the writers, and guards count.
	mutex sync.Mutex
	count int
}

// splitRecordTable uses linear probing.
type splitRecordTable struct {
	slots []splitRecordSlot
}

// splitRecordSlot is written once. Its other fields are valid if firstHash is not 0.
type splitRecordSlot struct {
	firstHash   atomic.Uint64
	secondHash  uint64
	splitRecord SplitRecord
}

var splitRecordSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// hashSplitRecord never returns 0.
func hashSplitRecord(seedIndex int, zone kv.ZoneID, name []byte) uint64 {
	return (maphash.Bytes(splitRecordSeeds[seedIndex], name) + uint64(zone)*0x9e3779b97f4a7c15) | 1<<63
}

// Clear removes every split record, so that lookups read them again.
func (c *SplitRecordCache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table.Store(nil)
}

// IsEmpty reports whether the cache has no split record.
func (c *SplitRecordCache) IsEmpty() bool { return c.table.Load() == nil }

// Find returns the split record of name, which does not exist if it is unknown. It does not allocate.
func (c *SplitRecordCache) Find(zone kv.ZoneID, name []byte) SplitRecord {
	table := c.table.Load()
	if table == nil {
		return SplitRecord{}
	}
	hash := hashSplitRecord(0, zone, name)
	for position := hash; ; position++ {
		switch slot := table.getSlot(position); slot.firstHash.Load() {
		case 0:
			return SplitRecord{}
		case hash:
			if slot.secondHash == hashSplitRecord(1, zone, name) {
				return slot.splitRecord
			}
		}
	}
}

// Add records a split record that a read has shown to be committed.
func (c *SplitRecordCache) Add(zone kv.ZoneID, name []byte, splitRecord SplitRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Find(zone, name).Exists {
		return
	}
	table := c.table.Load()
	if table == nil || c.count == maxSplitRecordSlots/2 {
		table, c.count = &splitRecordTable{slots: make([]splitRecordSlot, minSplitRecordSlots)}, 0
	} else if previous := table; c.count == len(previous.slots)/2 {
		table = &splitRecordTable{slots: make([]splitRecordSlot, 2*len(previous.slots))}
		for index := range previous.slots {
			if slot := &previous.slots[index]; slot.firstHash.Load() != 0 {
				table.insert(slot.firstHash.Load(), slot.secondHash, slot.splitRecord)
			}
		}
	}
	c.count++
	table.insert(hashSplitRecord(0, zone, name), hashSplitRecord(1, zone, name), splitRecord)
	c.table.Store(table)
}

func (t *splitRecordTable) getSlot(position uint64) *splitRecordSlot {
	return &t.slots[position&uint64(len(t.slots)-1)]
}

func (t *splitRecordTable) insert(firstHash, secondHash uint64, splitRecord SplitRecord) {
	position := firstHash
	for t.getSlot(position).firstHash.Load() != 0 {
		position++
	}
	slot := t.getSlot(position)
	slot.secondHash, slot.splitRecord = secondHash, splitRecord
	slot.firstHash.Store(firstHash)
}
