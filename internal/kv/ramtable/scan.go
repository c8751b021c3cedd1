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
		if record.HasValue() && !key.Zone().IsAuxiliary() && !t.records.isDead(key) {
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
