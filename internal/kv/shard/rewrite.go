package shard

import (
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A running server holds in memory everything that its disk holds, and that state is never behind what it has told
// its peers. A damaged block of the database therefore need not cost any record or Raft ID: the server writes a new
// database from memory, and opens that as after a restart of the process.

// Rewrite writes the host's whole state to the empty target and syncs it, without changing any marker. It may be called
// after Flush has failed, and only Close may follow it.
func (h *Host) Rewrite(target Disk) error {
	target.Set([]byte{prefixServer}, encode(&h.state))
	h.raiseDiskFormat(h.options.GetFormat())
	h.saveFormat(target)
	h.rollbackDetector.unsaved = slices.Collect(maps.Keys(h.rollbackDetector.records))
	h.rollbackDetector.save(target)
	for shard, membership := range h.formerMemberships {
		target.Set(makeShardKey(prefixFormerMembership, shard), encode(&membership))
	}
	for _, store := range h.replicaStores {
		if err := store.rewrite(target); err != nil {
			return err
		}
	}
	if err := target.Commit(); err != nil {
		return err
	}
	return target.Sync(Marker{IsProvisional: true})
}

func (s *replicaStore) rewrite(target Disk) error {
	target.Set(makeShardKey(prefixReplica, s.shard), encode(&s.replicaState))
	if s.damagedAt != 0 {
		target.Set(makeShardKey(prefixDamage, s.shard), encode(&s.damagedAt))
	}
	s.receipts.savedFloor = 0
	for _, bucket := range s.receipts.buckets {
		bucket.unsaved = bucket.sorted
	}
	s.receipts.save(target, s.shard)

	disk := shardDisk{Disk: target, shard: s.shard, scratch: &scratch{}}
	log := raftLog{disk: disk}
	log.clear(s.log.start.Index, s.log.start.Term)
	log.store(s.log.entries)

	// Keys in order spare the database most compactions.
	keys, records := s.table.ListKeys(), recordStore{disk: disk}
	slices.SortFunc(keys, kv.Key.Compare)
	for _, key := range keys {
		if records.writeRecord(key, s.table.Get(key)); target.GetBatchSize() >= maxBatchSize {
			if err := target.Commit(); err != nil {
				return err
			}
		}
	}
	return nil
}
