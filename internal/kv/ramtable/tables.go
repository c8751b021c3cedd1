// Package ramtable holds a server's records in RAM, one Table per shard.
//
// A table is pointer-free and, once large, off the Go heap. A key costs its data, about 17 bytes
// in an arena, and 7 to 11 bytes in the index.
package ramtable

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

// Tables is the set of a server's tables. It is safe for concurrent use.
type Tables struct {
	// HasLease, if set before CreateInCell, is called after each read of a record. Unless it returns true, the read fails.
	HasLease func(kv.Generation) bool
	// AllowsStaleRead takes the place of HasLease for the read of a snapshot. Table.RecordSnapshot needs it.
	AllowsStaleRead func(kv.SnapshotID, kv.ZoneID) bool

	catalogFloor atomic.Uint64
	damageFilter atomic.Pointer[DamageFilter]
	// byShard is immutable once stored; mutex serializes its replacement.
	byShard atomic.Pointer[[]*Table]
	mutex   sync.Mutex
}

// NewTables returns an empty set.
func NewTables() *Tables {
	tables := &Tables{}
	tables.byShard.Store(new([]*Table))
	return tables
}

// Get returns the table of shard, or nil if the server does not hold it.
func (s *Tables) Get(shard kv.ShardID) *Table {
	if tables := *s.byShard.Load(); int(shard) < len(tables) {
		return tables[shard]
	}
	return nil
}

// Create returns a new, empty table for shard that is not serving. It drops any existing one.
func (s *Tables) Create(shard kv.ShardID) *Table { return s.create(shard, nil) }

// CreateInCell is Create for a member of a cell. Its table answers only ReadInCell.
func (s *Tables) CreateInCell(shard kv.ShardID) *Table {
	return s.create(shard, &cellState{hasLease: s.HasLease, allowsStaleRead: s.AllowsStaleRead, ending: map[kv.Generation]kv.Position{}})
}

func (s *Tables) create(shard kv.ShardID, cell *cellState) *Table {
	table := &Table{catalogFloor: &s.catalogFloor, damageFilter: &s.damageFilter, cell: cell}
	s.replace(shard, table)
	return table
}

// Drop frees the table of shard, if any. Its writer must be the caller or have stopped.
// Readers that still refer to the table find it not serving.
func (s *Tables) Drop(shard kv.ShardID) { s.replace(shard, nil) }

func (s *Tables) replace(shard kv.ShardID, table *Table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables := slices.Clone(*s.byShard.Load())
	tables = append(tables, make([]*Table, max(0, int(shard)+1-len(tables)))...)
	if previous := tables[shard]; previous != nil {
		previous.free()
	}
	tables[shard] = table
	s.byShard.Store(&tables)
}

// RaiseCatalogFloor makes the CatalogVersion of every later reply at least version.
func (s *Tables) RaiseCatalogFloor(version kv.CatalogVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalogFloor.Store(max(s.catalogFloor.Load(), uint64(version)))
}

// GetCatalogFloor returns the highest argument of RaiseCatalogFloor.
func (s *Tables) GetCatalogFloor() kv.CatalogVersion { return kv.CatalogVersion(s.catalogFloor.Load()) }

// Usage sums the contents of all tables.
type Usage struct {
	KeyCount int
	// MemoryBytes is the size of the arenas, indexes and write-backs.
	MemoryBytes int
}

// GetUsage may be called from any goroutine that holds no table's lock.
func (s *Tables) GetUsage() Usage {
	var usage Usage
	for _, table := range *s.byShard.Load() {
		if table != nil {
			table.mutex.RLock()
			usage.KeyCount += table.Len()
			usage.MemoryBytes += table.records.getMemorySize() + table.writeBacks.size
			table.mutex.RUnlock()
		}
	}
	return usage
}
