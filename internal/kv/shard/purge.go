package shard

import "github.com/stripedns/stripedns/internal/kv"

// PurgeZones deletes the records of the zones that are dead at catalog version, soon and whenever
// they arrive later. isDead must stay valid.
func (h *Host) PurgeZones(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	if h.err == nil {
		h.beginCall()
		h.purger.SetCatalog(version, isDead)
	}
}

func (h *Host) advancePurge() (isBusy bool) {
	return h.purger.Advance(func(zone kv.ZoneID) {
		h.raiseCatalogFloor(h.purger.GetCatalogVersion())
		for _, r := range h.replicas {
			if r.store.table.HasZone(zone) {
				h.disk.Reclaim(makeRecordRange(r.store.shard, kv.FirstKey(zone), kv.LastKey(zone)))
				r.store.changeTable(func() { r.store.table.DeleteZone(zone) })
			}
		}
	})
}

// keepLive removes the records of dead zones from updates.
func (s *replicaStore) keepLive(updates []kv.KeyedRecord) []kv.KeyedRecord {
	live := s.purger.KeepLive(updates)
	if len(live) < len(updates) {
		s.server.raiseCatalogFloor(s.purger.GetCatalogVersion())
	}
	return live
}
