package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
)

// Most of the storage loop's time during an import goes into the table, and each replica has its own. A large
// committed entry therefore waits until the end of the flush, when the replicas apply theirs in parallel.
// Anything else that advances Applied first applies the waiting entries.

// postponeEntry reports whether entry is left to applyLargeEntries.
func (s *replicaStore) postponeEntry(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) < s.env.tuning.ParallelEntrySize {
		return false
	}
	s.postponed = append(s.postponed, entry)
	return true
}

func (s *replicaStore) applyPostponed() {
	for _, entry := range s.postponed {
		s.applyCommand(kv.Index(entry.GetIndex()), entry.GetData())
	}
	s.postponed = nil
}

// applyLargeEntries applies the postponed entries. The next flush acknowledges and reports them.
func (h *Host) applyLargeEntries() (hasMoreWork bool) {
	var stores []*replicaStore
	for _, r := range h.active {
		if len(r.store.postponed) > 0 {
			stores, r.hasInput = append(stores, r.store), true
		}
	}
	if len(stores) > 1 {
		h.options.RunAll(len(stores), func(index int) { stores[index].applyPostponedLocally() })
	}
	for _, store := range stores {
		store.applyPostponed()
	}
	return len(stores) > 0
}

// applyPostponedLocally stops at the first entry that would change any state outside the replica.
func (s *replicaStore) applyPostponedLocally() {
	var entry decodedEntry
	for ; len(s.postponed) > 0; s.postponed = s.postponed[1:] {
		index := kv.Index(s.postponed[0].GetIndex())
		requireNoError(entry.decode(index, s.postponed[0].GetData()))
		if !entry.isDeferred || index < s.highestVersion || entry.Pin != 0 || len(entry.Attachment) > 0 ||
			entry.Result.CatalogVersion > s.CatalogVersion || !s.areStoredAndLive(entry.records) {
			return
		}
		s.applyDecoded(index, &entry)
	}
}

// areStoredAndLive reports whether storing records would leave the purger unchanged.
func (s *recordStore) areStoredAndLive(records []kv.KeyedRecord) bool {
	for len(records) > 0 {
		zone := records[0].Key.Zone()
		if !s.purger.IsZoneStored(zone) || s.purger.IsZoneDead(zone) {
			return false
		}
		next := slices.IndexFunc(records, func(record kv.KeyedRecord) bool { return record.Key.Zone() != zone })
		if next < 0 {
			break
		}
		records = records[next:]
	}
	return true
}
