package ramtable

import (
	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
)

// Full copies and tombstones are short-lived and fragments are long-lived. Separate arenas keep the
// reduction of full copies from moving fragments.
const (
	fullArena = iota
	fragmentArena
	arenaCount
)

const (
	// minGarbageSize keeps small arenas from being compacted on every write.
	minGarbageSize = 16 << 10
	// fragmentGarbageDivisor bounds the garbage among fragments, relative to their live size.
	fragmentGarbageDivisor = 12
	// A compaction moves every fragment, so by that bound alone each update would move 12. The tables of a
	// large fleet are small, and may have half their size in garbage, up to maxExtraFragmentGarbageSize.
	maxExtraFragmentGarbageSize = 512 << 10
	// Full copies may have their live size in garbage, and extraGarbageFactor times more within
	// maxExtraGarbageSize. An import then reduces most of them before a compaction moves them.
	extraGarbageFactor, maxExtraGarbageSize = 3, 4 << 20
	// compactionSpeed is the bytes scanned per byte appended or discarded. It exceeds
	// fragmentGarbageDivisor, so a compaction ends before the next one is due.
	compactionSpeed = 16
	// compactionPrefetchSize is the part of an arena, about 30 entries, whose index buckets a compaction loads together.
	compactionPrefetchSize = 2 << 10
	// The index is resized to targetLoadPercent when its load leaves these bounds.
	minLoadPercent, targetLoadPercent, maxLoadPercent = 25, 60, 87
	// migrationSpeed is the buckets rehashed per write. The new index must not fill up meanwhile:
	// shrinking from B buckets leaves 1.6 B free cells, and lasts B/migrationSpeed writes.
	migrationSpeed = 8
	// migrationPrefetchDistance is how many buckets ahead a resize prefetches the keys to rehash.
	migrationPrefetchDistance = 2
)

// recordMap maps keys to records. No operation on one key does work in proportion to the map's
// size: resizing and compaction advance a little with each write. It is not synchronized.
type recordMap struct {
	arenas [arenaCount]arena
	// hashSeed differs from that of any table whose scan fills this one. Keys in the order of their hashes would all fall
	// into the first buckets of an index that is still small, and take quadratic time.
	hashSeed uint64
	// A key is in exactly one of current and previous. previous is empty unless a resize is running,
	// which has emptied its first migratedCount buckets.
	current, previous index
	migratedCount     int
	auxiliaryCount    int
	resizeCount       int
	addedKeys         keyLog
	keyCount          int
	reservedCount     int
	fullCount         int
	zoneKeyCounts     map[kv.ZoneID]int
	// deadZones counts the keys that are left of each deleted zone, and deadKeyCount is their sum.
	// They are part of keyCount but cannot be found, and a compaction drops them.
	deadZones    map[kv.ZoneID]int
	deadKeyCount int
	// needsSweep marks the arenas whose compaction must start again. isSweeping lasts until it has ended.
	needsSweep [arenaCount]bool
	isSweeping bool
}

func (m *recordMap) decodeEntry(l location, entry *kv.KeyedRecord) {
	m.arenas[l.getArenaIndex()].decodeEntry(l.getOffset(), entry)
}

// findCell returns the matching cell and the index that holds it, or a nil index.
func (m *recordMap) findCell(hash uint64, isMatch func(location) bool) (cell, *index) {
	if c, ok := m.current.find(hash, isMatch); ok {
		return c, &m.current
	}
	if c, ok := m.previous.find(hash, isMatch); ok {
		return c, &m.previous
	}
	return cell{}, nil
}

func (m *recordMap) findKey(key kv.Key, entry *kv.KeyedRecord) (cell, *index) {
	return m.findCell(m.hashKey(key), func(l location) bool {
		m.decodeEntry(l, entry)
		return entry.Key == key
	})
}

func (m *recordMap) get(key kv.Key) kv.Record {
	var entry kv.KeyedRecord
	if _, owner := m.findKey(key, &entry); owner == nil || m.isDead(key) {
		return kv.Record{}
	}
	return entry.Record
}

// put requires that record is not Absent and that its Data does not alias an arena.
func (m *recordMap) put(key kv.Key, record kv.Record) {
	arenaIndex := fragmentArena
	if record.Kind != kv.Fragment {
		arenaIndex = fullArena
		m.fullCount++
	}
	offset := m.arenas[arenaIndex].appendEntry(key, record)
	appendedSize := m.arenas[arenaIndex].end - offset
	var entry kv.KeyedRecord
	if c, owner := m.findKey(key, &entry); owner != nil {
		replaced := c.getLocation()
		c.setLocation(makeLocation(arenaIndex, offset))
		m.discardEntry(replaced)
	} else {
		m.countKey(key, 1)
		m.addedKeys.add(key)
		m.maybeStartResize()
		m.current.insert(m.hashKey(key), makeLocation(arenaIndex, offset))
	}
	m.advanceCompaction(arenaIndex, appendedSize*compactionSpeed)
	m.advanceResize(migrationSpeed)
}

func (m *recordMap) delete(key kv.Key) {
	var entry kv.KeyedRecord
	if c, owner := m.findKey(key, &entry); owner != nil {
		deleted := c.getLocation()
		owner.remove(m.hashKey(key), c)
		m.countKey(key, -1)
		m.discardEntry(deleted)
		m.maybeStartResize()
		m.advanceResize(migrationSpeed)
	}
}

func (m *recordMap) countKey(key kv.Key, delta int) {
	if m.zoneKeyCounts == nil {
		m.zoneKeyCounts = make(map[kv.ZoneID]int)
	}
	m.keyCount += delta
	if key.Zone().IsAuxiliary() {
		m.auxiliaryCount += delta
	}
	counts := m.zoneKeyCounts
	if m.isDead(key) {
		counts = m.deadZones
		m.deadKeyCount += delta
	}
	counts[key.Zone()] += delta
	if delta < 0 && counts[key.Zone()] == 0 {
		delete(counts, key.Zone())
	}
}

func (m *recordMap) isDead(key kv.Key) bool { return m.deadKeyCount > 0 && m.deadZones[key.Zone()] > 0 }

func (m *recordMap) deleteZone(zone kv.ZoneID) {
	count := m.zoneKeyCounts[zone]
	if count == 0 {
		return
	}
	if delete(m.zoneKeyCounts, zone); m.deadZones == nil {
		m.deadZones = make(map[kv.ZoneID]int)
	}
	m.deadZones[zone] = count
	m.deadKeyCount += count
	m.isSweeping, m.needsSweep[fullArena] = true, true
	if m.deadKeyCount*fragmentGarbageDivisor >= m.keyCount {
		m.needsSweep[fragmentArena] = true
	}
}

// advanceSweep starts the compactions and resizes that deleteZone calls for. Table.Unlock advances them.
func (m *recordMap) advanceSweep() {
	m.maybeStartResize()
	m.isSweeping = m.isResizing()
	for arenaIndex := range m.arenas {
		a := &m.arenas[arenaIndex]
		if m.needsSweep[arenaIndex] && !a.isCompacting {
			m.needsSweep[arenaIndex] = false
			a.startCompaction()
		}
		m.isSweeping = m.isSweeping || a.isCompacting
	}
}

// discardEntry turns an entry that no cell refers to into garbage.
func (m *recordMap) discardEntry(l location) {
	if l.getArenaIndex() == fullArena {
		m.fullCount--
	}
	size := m.arenas[l.getArenaIndex()].discardEntry(l.getOffset())
	m.advanceCompaction(l.getArenaIndex(), size*compactionSpeed)
}

// getGarbageLimit returns the size of the garbage above which a compaction starts.
func getGarbageLimit(arenaIndex, liveSize int) int {
	if arenaIndex == fragmentArena {
		return liveSize/fragmentGarbageDivisor + min(liveSize/2, maxExtraFragmentGarbageSize)
	}
	return liveSize + min(extraGarbageFactor*liveSize, maxExtraGarbageSize)
}

// advanceCompaction scans about scanSize bytes of an arena, if it has enough garbage.
func (m *recordMap) advanceCompaction(arenaIndex, scanSize int) {
	a := &m.arenas[arenaIndex]
	if !a.isCompacting && a.end-a.liveSize > max(minGarbageSize, getGarbageLimit(arenaIndex, a.liveSize)) {
		a.startCompaction()
	}
	m.compactArena(arenaIndex, scanSize)
}

// compactArena advances a running compaction, and deletes the keys of deadZones that it passes.
func (m *recordMap) compactArena(arenaIndex, scanSize int) {
	for a := &m.arenas[arenaIndex]; a.isCompacting && scanSize > 0; scanSize -= compactionPrefetchSize {
		partSize := min(scanSize, compactionPrefetchSize)
		m.prefetchBuckets(a, partSize)
		m.compactPart(arenaIndex, partSize)
	}
}

// prefetchBuckets overlaps the cache misses of the entries that the next scanSize bytes of a compaction move.
func (m *recordMap) prefetchBuckets(a *arena, scanSize int) {
	var entry kv.KeyedRecord
	for offset, limit := a.readOffset, min(a.readOffset+scanSize, a.end); offset < limit; {
		if offset += a.decodeEntry(offset, &entry); entry.Kind != kv.Absent && len(m.current.buckets) > 0 {
			prefetch.Value(&m.current.buckets[m.current.getHomeBucket(m.hashKey(entry.Key))])
		}
	}
}

func (m *recordMap) compactPart(arenaIndex, scanSize int) {
	m.arenas[arenaIndex].compact(scanSize, func(key kv.Key, from, to int) bool {
		isDead := m.isDead(key)
		if from == to && !isDead {
			return true
		}
		hash, source := m.hashKey(key), makeLocation(arenaIndex, from)
		c, owner := m.findCell(hash, func(l location) bool { return l == source })
		if owner == nil {
			// The key's bytes were corrupted in memory. A read of it returns Absent.
			return true
		}
		if !isDead {
			c.setLocation(makeLocation(arenaIndex, to))
			return true
		}
		owner.remove(hash, c)
		m.countKey(key, -1)
		if arenaIndex == fullArena {
			m.fullCount--
		}
		return false
	})
}

func (m *recordMap) maybeStartResize() {
	capacity, keyCount := len(m.current.buckets)*bucketCapacity, max(m.keyCount, m.reservedCount)
	isTooFull := keyCount*100 > capacity*maxLoadPercent
	isTooEmpty := keyCount*100 < capacity*minLoadPercent && len(m.current.buckets) > migrationSpeed
	if (isTooFull || isTooEmpty) && !m.isResizing() {
		// The lower bound leaves room for the writes that arrive during the resize.
		bucketCount := max(keyCount*100/(targetLoadPercent*bucketCapacity), len(m.current.buckets)/migrationSpeed) + 1
		m.previous, m.current, m.migratedCount = m.current, makeIndex(bucketCount), 0
		m.resizeCount++
	}
}

func (m *recordMap) isResizing() bool { return len(m.previous.buckets) > 0 }

// advanceResize rehashes up to bucketCount buckets of a running resize.
func (m *recordMap) advanceResize(bucketCount int) {
	if !m.isResizing() {
		return
	}
	var entry kv.KeyedRecord
	for limit := min(m.migratedCount+bucketCount, len(m.previous.buckets)); m.migratedCount < limit; m.migratedCount++ {
		if ahead := m.migratedCount + migrationPrefetchDistance; ahead < len(m.previous.buckets) {
			m.prefetchKeys(&m.previous.buckets[ahead])
		}
		b := &m.previous.buckets[m.migratedCount]
		for position, tag := range &b.tags {
			if tag != 0 {
				l := cell{b, position}.getLocation()
				m.decodeEntry(l, &entry)
				m.current.insert(m.hashKey(entry.Key), l)
			}
		}
		// overflowCount stays, so that probes still reach the buckets after this one.
		clear(b.tags[:])
	}
	if m.migratedCount == len(m.previous.buckets) {
		m.previous.free()
		m.previous = index{}
	}
}

func (m *recordMap) prefetchKeys(b *bucket) {
	for position, tag := range &b.tags {
		if l := (cell{b, position}).getLocation(); tag != 0 {
			prefetch.Bytes(m.arenas[l.getArenaIndex()].bytes[l.getOffset():][:keyHashSize])
		}
	}
}

// collapseHugePages needs no lock.
func (m *recordMap) collapseHugePages() {
	// The arena of full copies is left out: it shrinks too often to repay the copying.
	m.arenas[fragmentArena].collapseHugePage(m.arenas[fragmentArena].end)
	if !m.isResizing() {
		// Every probe reads the index, so a huge page for its last extent is worth up to half of one.
		m.current.collapseHugePage(min(len(m.current.buckets)*bucketSize+hugePageSize/2, len(m.current.bytes)))
	}
}

func (m *recordMap) getMemorySize() int {
	return m.arenas[fullArena].end + m.arenas[fragmentArena].end + (len(m.current.buckets)+len(m.previous.buckets))*bucketSize
}

func (m *recordMap) free() {
	for i := range m.arenas {
		m.arenas[i].free()
	}
	m.current.free()
	m.previous.free()
	*m = recordMap{}
}
