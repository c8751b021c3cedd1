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
	if hasMore = t.records.advanceKeyScan(&scan, recordScanStepBuckets); hasMore {
		for _, key := range scan.keys {
			if record := t.records.get(key); record.HasValue() {
				visit(key, record)
			}
		}
	}
	*cursor = ScanCursor{ResizeCount: scan.generation, BucketIndex: scan.bucketIndex}
	return hasMore
}
