package ramtable

import "github.com/stripedns/stripedns/internal/kv"

// absenceBucketCount is the number of key ranges with a floor of their own. With one floor, a busy shard would drop
// tombstones more often than a front end of a large fleet reads it, and no absence would be old enough to be stable.
const absenceBucketCount = 128

// absenceFloors bounds the versions of the tombstones that a table no longer has, for kv.Reply.AbsentSince.
type absenceFloors struct {
	// common applies to every key.
	common kv.Index
	// The last bucket has the keys of the auxiliary zones, which are deleted far more often than names.
	buckets [absenceBucketCount + 1]kv.Index
	// isUnknown says that the table has changed other than by applying the log, so common must rise to its next view.
	isUnknown bool
}

func (f *absenceFloors) getBucket(key kv.Key) *kv.Index {
	if key.Zone().IsAuxiliary() {
		return &f.buckets[absenceBucketCount]
	}
	return &f.buckets[key[kv.KeySize-1]%absenceBucketCount]
}

func (f *absenceFloors) getFloor(key kv.Key, applied kv.Index) kv.Index {
	if f.isUnknown {
		return applied
	}
	return max(f.common, *f.getBucket(key))
}

// recordRemoval is called when the table drops record.
func (f *absenceFloors) recordRemoval(key kv.Key, record kv.Record) {
	switch record.Kind {
	case kv.Absent:
	case kv.Tombstone:
		bucket := f.getBucket(key)
		*bucket = max(*bucket, record.Version)
	case kv.Full, kv.Fragment:
		f.isUnknown = true
	}
}

// recordView is called when the table publishes its state at applied.
func (f *absenceFloors) recordView(applied kv.Index, wasServing bool) {
	if f.isUnknown || !wasServing {
		f.common, f.isUnknown = applied, false
	}
}

// SkipEntries says that the next SetView passes log entries that the table has not applied one by one. They may
// have created and deleted any key. The caller holds the lock.
func (t *Table) SkipEntries() { t.absences.isUnknown = true }
