package ramtable

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// MaxSnapshots is the number of snapshots that a table keeps. The servers of a cell can differ by a few when it is cut off.
const MaxSnapshots = 4

// snapshot holds no records. It consists of the keys that have not changed above index, and are not pending.
type snapshot struct {
	id         kv.SnapshotID
	generation kv.Generation
	index      kv.Index
}

// RecordSnapshot makes the present records the table's part of snapshot id, and reports whether it has. The table must serve generation,
// and isCurrent must return true, which is called after the last of those records has arrived. Any goroutine may call it.
func (t *Table) RecordSnapshot(id kv.SnapshotID, generation kv.Generation, isCurrent func() bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.cell
	if _, isEnding := c.ending[generation]; isEnding || !t.isServing || !slices.Contains(c.active, generation) || !isCurrent() {
		return false
	}
	c.snapshots = slices.DeleteFunc(c.snapshots, func(s snapshot) bool { return s.id == id })
	c.snapshots = slices.Insert(c.snapshots[:min(len(c.snapshots), MaxSnapshots-1)], 0, snapshot{id, generation, c.asOf.Index})
	return true
}

// readSnapshotLocked is ReadInCell for a stale read.
func (t *Table) readSnapshotLocked(key kv.Key, id kv.SnapshotID, reply *kv.Reply) (ok bool) {
	position := slices.IndexFunc(t.cell.snapshots, func(s snapshot) bool { return s.id == id })
	if position < 0 {
		return false
	}
	s := &t.cell.snapshots[position]
	t.readInCellLocked(key, s.generation, reply)
	reply.IsPending = reply.IsPending || max(reply.Version, reply.AbsentSince) > s.index
	return t.cell.allowsStaleRead(id, key.Zone())
}

// dropSnapshots precedes a planned deactivation of generation. No lease delays that, so the rest of the cell may not know of it.
func (c *cellState) dropSnapshots(generation kv.Generation) {
	c.snapshots = slices.DeleteFunc(c.snapshots, func(s snapshot) bool { return s.generation == generation })
}
