package ramtable

import "github.com/stripedns/stripedns/internal/kv"

// recordScanStepBuckets is about 100 keys, so that a scan ends soon after its visitor has had enough.
const recordScanStepBuckets = 16

// ScanCursor is a position in a scan of one table's records. The zero value is the start.
type ScanCursor struct {
	ResizeCount, BucketIndex int
}

// ScanRecords passes the next few records of the keys that cells hold to visit, and advances cursor. A whole scan visits every key
// that is in the table throughout at least once, in no particular order. The cursor is invalid after Clear. Only the writer may call it.
func (t *Table) ScanRecords(cursor *ScanCursor, visit func(kv.Key, kv.Record)) (hasMore bool) {
	scan := keyScan{generation: cursor.ResizeCount, bucketIndex: cursor.BucketIndex}
	buckets := t.records.takeBuckets(&scan, recordScanStepBuckets)
	for index := range buckets {
		t.records.prefetchKeys(&buckets[index])
	}
	t.records.visitEntries(buckets, func(key kv.Key, record kv.Record) {
		if t.records.isScanned(key, record) {
			visit(key, record)
		}
	})
	*cursor = ScanCursor{ResizeCount: scan.generation, BucketIndex: scan.bucketIndex}
	return len(buckets) > 0
}

// Reserve sizes the index for keyCount keys, and keeps it from shrinking until the next call. The caller holds the lock.
func (t *Table) Reserve(keyCount int) {
	t.records.reservedCount = keyCount
	t.records.maybeStartResize()
}

// The hashes of all keys are divided into BinCount ranges, which are the same in every table of the core.
const (
	binShift = 52
	BinCount = 1 << (64 - binShift)
)

// GetBin returns the range in which VisitBins finds key.
func GetBin(key kv.Key) int { return int(mixKey(key, 0) >> binShift) }

// VisitBins passes each record that ScanRecords would, and whose bin is at least first and below end, exactly once to visit.
// It returns false if the table was cleared, and so has other hashes. Only the writer may call it.
func (t *Table) VisitBins(first, end int, visit func(kv.Key, kv.Record)) (ok bool) {
	m := &t.records
	if m.hashSeed != 0 {
		return false
	}
	for _, x := range []*index{&m.previous, &m.current} {
		start, last := x.getHomeBucket(uint64(first)<<binShift), x.getHomeBucket(uint64(end)<<binShift-1)
		count := min(last-start+1, len(x.buckets))
		for count < len(x.buckets) && x.buckets[(start+count-1)%len(x.buckets)].overflowCount > 0 {
			count++
		}
		wrappedCount := max(start+count-len(x.buckets), 0)
		for _, buckets := range [][]bucket{x.buckets[start : start+count-wrappedCount], x.buckets[:wrappedCount]} {
			m.visitEntries(buckets, func(key kv.Key, record kv.Record) {
				if bin := GetBin(key); bin >= first && bin < end && m.isScanned(key, record) {
					visit(key, record)
				}
			})
		}
	}
	return true
}

func (m *recordMap) isScanned(key kv.Key, record kv.Record) bool {
	return record.HasValue() && !key.Zone().IsAuxiliary() && !m.isDead(key)
}
