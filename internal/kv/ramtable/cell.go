package ramtable

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxPendingKeys bounds the memory of one table's invalidations to about 20 MB. Beyond it every key counts as pending.
const maxPendingKeys = 1 << 18

// cellState is what the table of a cell's member holds besides its records.
type cellState struct {
	// hasLease is nil in a cell without leases.
	hasLease func(kv.Generation) bool
	// allowsStaleRead is Tables.AllowsStaleRead, and snapshots starts with the newest.
	allowsStaleRead func(kv.SnapshotID, kv.ZoneID) bool
	snapshots       []snapshot
	// asOf is the position of the last stable entry that the records reflect.
	asOf kv.Position
	// active lists the member's generations that are active at asOf.
	active []kv.Generation
	// pending holds the highest invalidation of each key. One at or below asOf has no effect.
	pending map[kv.KeyDigest]kv.Position
	// arrivals lists the changes of pending in order, so that they expire without a scan.
	arrivals []invalidation
	// allKeys is an invalidation of every key, and ending holds one for each generation that is being deactivated.
	allKeys kv.Position
	ending  map[kv.Generation]kv.Position
}

type invalidation struct {
	digest   kv.KeyDigest
	position kv.Position
}

func (c *cellState) isPending(key kv.Key, generation kv.Generation) bool {
	return c.allKeys.Compare(c.asOf) > 0 ||
		len(c.pending) > 0 && c.pending[key.GetDigest()].Compare(c.asOf) > 0 ||
		len(c.ending) > 0 && c.ending[generation].Compare(c.asOf) > 0
}

// ReadInCell is Read for a member of a cell. ok is false unless the table is serving, and generation is active in it and has a lease, or is
// the kv.SnapshotID of one of its snapshots. The Epoch of the reply is generation, and its record is a Fragment or Absent.
func (t *Table) ReadInCell(key kv.Key, generation kv.Generation, buffer []byte) (reply kv.Reply, ok bool) {
	t.mutex.RLock()
	switch {
	case !t.isServing || t.cell == nil || !key.IsInCells():
	case generation&kv.StaleFlag != 0:
		ok = t.readSnapshotLocked(key, generation, &reply)
	case slices.Contains(t.cell.active, generation):
		t.readInCellLocked(key, generation, &reply)
		ok = t.cell.hasLease == nil || t.cell.hasLease(generation)
	}
	reply.Epoch, reply.Data = generation, append(buffer[:0], reply.Data...)
	t.mutex.RUnlock()
	return reply, ok
}

func (t *Table) readInCellLocked(key kv.Key, generation kv.Generation, reply *kv.Reply) {
	t.readLocked(key, reply)
	reply.IsPending = reply.IsPlaceholder() || t.cell.isPending(key, generation)
	if reply.Version > reply.AsOf {
		// The member has changed the key after its view, as a partial fill does.
		reply.Record, reply.AbsentSince, reply.IsPending = kv.Record{}, reply.Version, true
	}
}

// Invalidate makes the keys of digest pending until the table has reached position. The caller holds the lock.
func (t *Table) Invalidate(digest kv.KeyDigest, position kv.Position) {
	c := t.cell
	if position.Compare(c.asOf) <= 0 || position.Compare(c.allKeys) <= 0 || position.Compare(c.pending[digest]) <= 0 {
		return
	}
	if c.pending == nil {
		c.pending = map[kv.KeyDigest]kv.Position{}
	}
	c.pending[digest], c.arrivals = position, append(c.arrivals, invalidation{digest, position})
	if len(c.arrivals) > maxPendingKeys {
		highest := slices.MaxFunc(c.arrivals, func(a, b invalidation) int { return a.position.Compare(b.position) })
		c.allKeys, c.pending, c.arrivals = highest.position, nil, nil
	}
}

// InvalidateGeneration makes every key pending for the readers of generation until the table has reached position.
// The caller holds the lock.
func (t *Table) InvalidateGeneration(generation kv.Generation, position kv.Position) {
	t.cell.dropSnapshots(generation)
	if c := t.cell; position.Compare(c.asOf) > 0 && position.Compare(c.ending[generation]) > 0 {
		c.ending[generation] = position
	}
}

// SetCellView is SetView for a member of a cell, whose replies carry the catalog floor. It retains active, and expires the
// invalidations at or below asOf.
func (t *Table) SetCellView(asOf kv.Position, active []kv.Generation, isServing bool) {
	t.SetView(kv.View{AsOf: asOf.Index}, isServing)
	c := t.cell
	c.asOf, c.active = asOf, active
	for ; len(c.arrivals) > 0 && c.arrivals[0].position.Compare(asOf) <= 0; c.arrivals = c.arrivals[1:] {
		if expired := c.arrivals[0]; c.pending[expired.digest] == expired.position {
			delete(c.pending, expired.digest)
		}
	}
	if len(c.arrivals) == 0 {
		// A map keeps the size of its largest burst, such as an import.
		c.pending, c.arrivals = nil, nil
	}
	for generation, position := range c.ending {
		if position.Compare(asOf) <= 0 {
			delete(c.ending, generation)
		}
	}
}

// PendingCount returns the number of keys that were invalidated one by one, and are still pending. Only the writer may call it.
func (t *Table) PendingCount() int { return len(t.cell.pending) }

// DeleteAt removes key, whose deletion has version, and keeps no tombstone. The caller holds the lock.
func (t *Table) DeleteAt(key kv.Key, version kv.Index) {
	t.absences.recordRemoval(key, kv.Record{Kind: kv.Tombstone, Version: version})
	t.records.delete(key)
}

// Clear removes every record and stops serving. It keeps the invalidations. hashSeed is random. The caller holds the lock.
func (t *Table) Clear(hashSeed uint64) {
	t.records.free()
	t.records.hashSeed, t.isServing = hashSeed, false
}
