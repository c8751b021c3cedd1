package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/zonepurge"
)

// reductionsPerStep bounds how long a reduction holds a table's lock: about 0.1 ms.
const reductionsPerStep = 128

// versionedKey names one write of one key.
type versionedKey struct {
	version kv.Index
	key     kv.Key
}

// stripedAt says that the records up to index may be reduced from graceEnd on.
type stripedAt struct {
	index    kv.Index
	graceEnd time.Duration
}

// recordStore is a replica's data. Every change goes to the table and to the disk's batch together,
// except for the entries in deferred.
type recordStore struct {
	disk   shardDisk
	table  *ramtable.Table
	slot   kv.Slot
	purger *zonepurge.Purger
	// highestVersion is at least the version of every record.
	highestVersion kv.Index
	// unreduced lists every full copy and tombstone, and may list superseded ones. In version
	// order it is both the queue for reduction and the change feed for a member that catches up.
	unreduced  []versionedKey
	isUnsorted bool
	// addedCount is the number of them that this flush has added.
	addedCount int
	// deferred lists, in order, the retained log entries whose records may be missing from the disk.
	deferred []kv.Index
	// reducible is the Striped of a grace period ago, and inGrace lists its later values in order.
	reducible kv.Index
	inGrace   []stripedAt
}

func (s *recordStore) loadRecords() error {
	s.table.Lock()
	defer s.table.Unlock()
	return scanRecords(s.disk, s.disk.shard, kv.Key{}, kv.MaxKey, func(key kv.Key, record kv.Record) bool {
		s.putInMemoryLocked(key, record)
		return true
	})
}

func (s *recordStore) putInMemoryLocked(key kv.Key, record kv.Record) {
	s.table.Put(key, record)
	s.purger.AddStoredZone(key.Zone())
	s.highestVersion = max(s.highestVersion, record.Version)
	if record.Kind != kv.Fragment {
		count := len(s.unreduced)
		s.isUnsorted = s.isUnsorted || (count > 0 && s.unreduced[count-1].version > record.Version)
		s.unreduced = append(s.unreduced, versionedKey{record.Version, key})
		s.addedCount++
	}
}

// putLocked stores record, or deletes the key if it is Absent.
func (s *recordStore) putLocked(key kv.Key, record kv.Record) {
	if s.writeRecord(key, record); record.Kind == kv.Absent {
		s.table.Delete(key)
	} else {
		s.putInMemoryLocked(key, record)
	}
}

// writeRecord is the part of putLocked that changes the disk's batch.
func (s *recordStore) writeRecord(key kv.Key, record kv.Record) {
	d := s.disk
	d.keyBuffer = append(appendShardKey(d.keyBuffer[:0], prefixRecord, d.shard), key[:]...)
	if record.Kind == kv.Absent {
		d.Delete(d.keyBuffer)
		return
	}
	d.valueBuffer = pagemerge.AppendRecord(d.valueBuffer[:0], record)
	d.Set(d.keyBuffer, d.valueBuffer)
}

// putNewerLocked stores the records, except over newer ones from an unfinished catch-up.
func (s *recordStore) putNewerLocked(updates []kv.KeyedRecord) {
	for _, update := range updates {
		if update.Version >= s.highestVersion || update.Version >= s.table.Get(update.Key).Version {
			s.putLocked(update.Key, update.Record)
		}
	}
}

// getFragment returns this member's fragment of a full copy, valid until the next call.
func (s *recordStore) getFragment(key kv.Key, full kv.Record) kv.Record {
	d := s.disk
	d.fragmentBuffer = erasure.AppendFragment(d.fragmentBuffer[:0], full.Data, key.FragmentIndex(s.slot))
	return kv.Record{Kind: kv.Fragment, Version: full.Version, Data: d.fragmentBuffer}
}

func (s *recordStore) getUnreduced() []versionedKey {
	if s.isUnsorted {
		slices.SortStableFunc(s.unreduced, func(a, b versionedKey) int { return cmp.Compare(a.version, b.version) })
		s.isUnsorted = false
	}
	return s.unreduced
}

func (s *replicaStore) raiseStriped(index kv.Index) {
	if index > s.Striped {
		s.Striped, s.isUnsaved = index, true
	}
}

// isStripingUrgent reports whether anything waits for Striped to advance. Nothing does after a
// catalog publication or a pin, which reach every shard and so must not keep the fleet awake.
func (s *replicaStore) isStripingUrgent() bool {
	return len(s.unreduced) > 0 || s.Membership.IsChanging()
}

func (s *replicaStore) tickReduction() (isBusy bool) {
	striped := min(s.Striped, s.Applied)
	if save := s.env.options.SaveCatalog; s.shard == kv.CatalogShard && save != nil && len(s.unreduced) > 0 {
		// After the loss of three disks, the two remaining fragments of a record cannot be decoded.
		striped = min(striped, save(striped))
	}
	s.advanceGrace(s.env.now, s.env.tuning.ReductionGrace, striped)
	return s.reducible < striped && s.isStripingUrgent()
}

// advanceGrace makes striped reducible after a grace period, and bounds unreduced. It runs at every
// tick, so that the reductions come in small parts and delay no write or lookup for long.
func (s *recordStore) advanceGrace(now, grace time.Duration, striped kv.Index) {
	for ; len(s.inGrace) > 0 && now >= s.inGrace[0].graceEnd; s.inGrace = s.inGrace[1:] {
		s.reducible = s.inGrace[0].index
	}
	if count := len(s.inGrace); striped > s.reducible && (count == 0 || striped > s.inGrace[count-1].index) {
		s.inGrace = append(s.inGrace, stripedAt{striped, now + grace})
	}
	if len(s.unreduced) > 2*s.table.FullCount()+2*s.table.Len()+reductionsPerStep {
		// A member is away and a few keys are written over and over.
		s.unreduced = slices.DeleteFunc(s.unreduced, func(write versionedKey) bool { return s.table.Get(write.key).Version != write.version })
	}
}

// getReducedIndex returns an index up to which no full copy or tombstone is left.
func (s *recordStore) getReducedIndex() kv.Index {
	if list := s.getUnreduced(); len(list) > 0 {
		return min(s.reducible, list[0].version-1)
	}
	return s.reducible
}

// hasReducible is false while a page is being verified: a dropped tombstone would let the page
// bring its key back.
func (r *replica) hasReducible() bool { return !r.scan.isRunning() && r.store.isOldestReducible() }

func (s *recordStore) isOldestReducible() bool {
	return s.reducible > 0 && len(s.unreduced) > 0 && s.getUnreduced()[0].version <= s.reducible
}

// reduce reduces count records, if so many are reducible. It uses only s, and reads the purger.
func (s *recordStore) reduce(count int) {
	for ; count > 0 && s.isOldestReducible(); count -= reductionsPerStep {
		s.runReductionStep(min(count, reductionsPerStep))
	}
}

func (s *recordStore) runReductionStep(limit int) {
	var buckets prefetch.Batch
	for _, write := range s.unreduced[:min(len(s.unreduced), limit)] {
		if write.version > s.reducible {
			break
		}
		s.table.PrefetchIndex(write.key, &buckets)
	}
	buckets.Flush()
	s.table.Lock()
	defer s.table.Unlock()
	for count := 0; count < limit && s.isOldestReducible(); count++ {
		write := s.unreduced[0]
		s.unreduced = s.unreduced[1:]
		switch record := s.table.Get(write.key); {
		case record.Version != write.version:
		case record.Kind == kv.Full:
			s.putLocked(write.key, s.getFragment(write.key, record))
		case record.Kind == kv.Tombstone:
			s.putLocked(write.key, kv.Record{})
		}
	}
	if len(s.unreduced) == 0 {
		s.unreduced = nil
	}
}
