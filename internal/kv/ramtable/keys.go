package ramtable

import (
	"math/rand/v2"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// keyLogCapacity covers the creations of several seconds at the highest update rate of a shard.
	keyLogCapacity = 8192
	// keyScanStepBuckets bounds the time for which VisitKeys delays the writer to about 0.2 ms.
	keyScanStepBuckets = 256
)

// KeyCursor is a position in the sequence of keys that were added to one table.
type KeyCursor struct {
	// LogID is random, so a cursor of another table or of an earlier process never matches.
	LogID    uint64 `cbor:"1,keyasint"`
	Position uint64 `cbor:"2,keyasint"`
}

// keyLog holds the latest added keys. Like the rest of this file it ignores auxiliary zones, which no query
// reads and whose keys change with every update. It records nothing until a reader asks for it.
type keyLog struct {
	end KeyCursor
	// keys grows to keyLogCapacity, and is then a ring.
	keys []kv.Key
}

func (l *keyLog) add(key kv.Key) {
	if l.end.LogID == 0 || key.Zone().IsAuxiliary() {
		return
	}
	if len(l.keys) < keyLogCapacity {
		l.keys = append(l.keys, key)
	} else {
		l.keys[l.end.Position%keyLogCapacity] = key
	}
	l.end.Position++
}

// KeyChanges is the result of ListAddedKeys.
type KeyChanges struct {
	// Added lists the keys from the cursor to End, if IsComplete is set.
	Added      []kv.Key
	IsComplete bool
	End        KeyCursor
	// KeyCount is the number of keys in the table.
	KeyCount int
}

// ListAddedKeys returns the keys that were added after cursor. A reader that gets an incomplete
// result calls VisitKeys, and continues from End. ok is false unless the table is serving.
func (t *Table) ListAddedKeys(cursor KeyCursor) (changes KeyChanges, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isServing {
		return changes, false
	}
	log := &t.records.addedKeys
	if log.end.LogID == 0 {
		log.end.LogID = rand.Uint64() | 1
	}
	changes.End, changes.KeyCount = log.end, t.records.keyCount-t.records.auxiliaryCount
	changes.IsComplete = cursor.LogID == log.end.LogID && log.end.Position-cursor.Position <= uint64(len(log.keys))
	for position := cursor.Position; changes.IsComplete && position != log.end.Position; position++ {
		changes.Added = append(changes.Added, log.keys[position%keyLogCapacity])
	}
	return changes, true
}

// VisitKeys passes every key that is in the table throughout the call to visit, at least once and
// in batches. visit runs without the lock, and ends the scan by returning false.
func (t *Table) VisitKeys(visit func([]kv.Key) bool) {
	var scan keyScan
	for t.advanceKeyScan(&scan) {
		if !visit(scan.keys) {
			return
		}
	}
}

// ListKeys returns every key, also those of auxiliary zones, in no particular order. It blocks the writer meanwhile.
func (t *Table) ListKeys() []kv.Key {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	m, keys := &t.records, make([]kv.Key, 0, t.Len())
	keys = m.appendKeys(m.appendKeys(keys, m.previous.buckets), m.current.buckets)
	return slices.DeleteFunc(keys, m.isDead)
}

func (m *recordMap) appendKeys(keys []kv.Key, buckets []bucket) []kv.Key {
	m.visitEntries(buckets, func(key kv.Key, _ kv.Record) { keys = append(keys, key) })
	return keys
}

func (m *recordMap) visitEntries(buckets []bucket, visit func(kv.Key, kv.Record)) {
	var entry kv.KeyedRecord
	for index := range buckets {
		m.prefetchKeys(&buckets[min(index+migrationPrefetchDistance, len(buckets)-1)])
		for position, tag := range &buckets[index].tags {
			if tag != 0 {
				m.decodeEntry(cell{&buckets[index], position}.getLocation(), &entry)
				visit(entry.Key, entry.Record)
			}
		}
	}
}

// keyScan relies on a key keeping its bucket until a resize moves it from the previous index to the
// current one. It therefore reads the previous index first, and follows each further resize.
type keyScan struct {
	// generation is the value of recordMap.resizeCount while the index being read was the current one.
	generation, bucketIndex int
	keys                    []kv.Key
}

func (t *Table) advanceKeyScan(scan *keyScan) (hasKeys bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	buckets := t.records.takeBuckets(scan, keyScanStepBuckets)
	scan.keys = slices.DeleteFunc(t.records.appendKeys(scan.keys[:0], buckets), func(key kv.Key) bool { return key.Zone().IsAuxiliary() })
	return len(buckets) > 0
}

// takeBuckets returns the next buckets of scan, which are none at its end.
func (m *recordMap) takeBuckets(scan *keyScan, bucketCount int) []bucket {
	if scan.generation < m.resizeCount-1 {
		scan.generation, scan.bucketIndex = m.resizeCount-1, 0
	}
	if scan.generation == m.resizeCount-1 && scan.bucketIndex >= len(m.previous.buckets) {
		scan.generation, scan.bucketIndex = m.resizeCount, 0
	}
	buckets := m.current.buckets
	if scan.generation < m.resizeCount {
		buckets = m.previous.buckets
	}
	if scan.bucketIndex >= len(buckets) {
		return nil
	}
	buckets = buckets[scan.bucketIndex:min(scan.bucketIndex+bucketCount, len(buckets))]
	scan.bucketIndex += len(buckets)
	return buckets
}
