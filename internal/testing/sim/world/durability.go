package world

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// storedMember is a member's synced state of a shard, with every record up to its applied index.
type storedMember struct {
	*shard.StoredReplica
	server *Server
}

// isLearner reports whether the member may still lack a key that was written during its rebuild.
func (h *storedMember) isLearner() bool { return h.Membership.Learner.ID == h.ID }

// confirm records that a client has seen version of key, so that it must never be lost or hidden.
func (w *World) confirm(key kv.Key, version kv.Index) {
	if version > w.confirmed[key] {
		if last := &w.lastConfirmed[key.Shard(w.GetShardCount())]; key.IsInCells() && version > w.confirmed[*last] {
			*last = key
		}
		w.confirmed[key] = version
		w.checkVisible(key)
	}
}

// checkVisible verifies that no group of any epoch has a quorum of members that would answer a read
// of key from before its confirmed version. A front end with any map could be reading from them.
func (w *World) checkVisible(key kv.Key) {
	id, version := key.Shard(w.GetShardCount()), w.confirmed[key]
	w.checkVisibleInCells(id, key, version)
	for _, group := range w.groups[id] {
		var stale []kv.ServerID
		for _, member := range group.Servers {
			if table := w.GetServer(member).tables.Get(id); table != nil {
				if reply, ok := table.Read(key, nil); ok && reply.Epoch <= group.Epoch && reply.AsOf < version {
					stale = append(stale, member)
				}
			}
		}
		if len(stale) >= kv.Quorum {
			w.Fail(fmt.Errorf("%w: servers %v of epoch %d serve key %s from before version %d", ErrStaleQuorum, stale, group.Epoch, key, version))
		}
	}
}

// ListConfirmedKeys returns, in order, the keys of live zones of which a client has seen a version.
func (w *World) ListConfirmedKeys() []kv.Key {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(w.confirmed), kv.Key.Compare), w.isPurged)
}

func (w *World) isPurged(key kv.Key) bool {
	return key.Zone() != kv.CatalogZone && w.purge.isDead(key.Zone())
}

// CheckDurability verifies, on the synced content of the disks, that the members agree, and that
// each confirmed version or a newer one survives a power loss of all servers together with the loss
// of any kv.ParityFragments failure domains. Unrepaired losses count among those domains.
func (w *World) CheckDurability() {
	replicas := make([][]storedMember, len(w.Config.Groups))
	lostSlots := make([]SlotSet, len(w.Config.Groups))
	for _, id := range w.Shards {
		lostSlots[id] = w.GetLostSlots(id)
		for _, server := range w.Servers {
			replica := server.GetStored().Replicas[id]
			if replica != nil && replica.Phase == shard.Following && !lostSlots[id].Contains(server.Slot) {
				replicas[id] = append(replicas[id], storedMember{replica, server})
			}
		}
	}
	for _, key := range w.ListConfirmedKeys() {
		id := key.Shard(w.GetShardCount())
		w.checkVisible(key)
		err := checkAgreement(key, replicas[id])
		if err == nil {
			err = checkRecoverable(key, w.confirmed[key], replicas[id], lostSlots[id])
		}
		if err != nil {
			w.Fail(fmt.Errorf("%w: shard %d key %s: %w%s", ErrDurability, id, key, err, describeReplicas(key, replicas[id])))
			return
		}
	}
	w.Counts["durability checks"]++
}

// checkAgreement verifies that a value which one member has kept is held by every member that has
// applied it and no more than that member.
func checkAgreement(key kv.Key, replicas []storedMember) error {
	for _, ahead := range replicas {
		kept := ahead.Records[key]
		for _, behind := range replicas {
			if kept.HasValue() && !ahead.isLearner() && !behind.isLearner() && kept.Version <= behind.Applied && behind.Applied <= ahead.Applied {
				if record := behind.Records[key]; record.Version != kept.Version && record.Version <= ahead.Applied {
					return fmt.Errorf("servers %d and %d disagree", ahead.server.ID, behind.server.ID)
				}
			}
		}
	}
	return nil
}

func checkRecoverable(key kv.Key, version kv.Index, replicas []storedMember, lostSlots SlotSet) error {
	// complete holds the slots that suffice alone, fragments the slots with a fragment of each version.
	var complete SlotSet
	fragments := map[kv.Index]SlotSet{}
	for _, h := range replicas {
		record, slot := h.Records[key], h.server.Slot
		isLogged := slices.ContainsFunc(h.Logged, func(write kv.KeyedRecord) bool { return write.Key == key && write.Version == version })
		switch {
		case isLogged, record.Kind == kv.Absent && h.Applied > version && !h.isLearner(), record.Kind == kv.Tombstone && record.Version > version:
			// checkAgreement has verified that an absent key was deleted.
			complete = complete.With(slot)
		case record.Version < version:
		case record.Kind == kv.Fragment:
			fragments[record.Version] = fragments[record.Version].With(slot)
		default:
			if _, err := erasure.Open(key, record.Version, record.Data); err == nil {
				complete = complete.With(slot)
			}
		}
	}
	for fragmentVersion := range fragments {
		fragments[fragmentVersion] &^= findCorruptSlots(key, fragmentVersion, replicas)
	}
	for failed := range SlotSet(1 << kv.GroupSize) {
		if failed.Count() != kv.ParityFragments || failed&lostSlots != lostSlots {
			continue
		}
		isRecoverable := complete&^failed != 0
		for _, slots := range fragments {
			isRecoverable = isRecoverable || (slots&^failed).Count() >= kv.DataFragments
		}
		if !isRecoverable {
			return fmt.Errorf("version %d does not survive the loss of the slots %05b, of which %05b are lost already", version, failed, lostSlots)
		}
	}
	return nil
}

// findCorruptSlots returns every slot if version cannot be decoded.
func findCorruptSlots(key kv.Key, version kv.Index, replicas []storedMember) (slots SlotSet) {
	var records [kv.GroupSize]kv.Record
	for _, h := range replicas {
		if record := h.Records[key]; record.Version == version {
			records[h.server.Slot] = record
		}
	}
	_, corrupt, err := erasure.Recover(key, version, records)
	if err != nil {
		return 1<<kv.GroupSize - 1
	}
	for _, slot := range corrupt {
		slots = slots.With(slot)
	}
	return slots
}

func describeReplicas(key kv.Key, replicas []storedMember) (text string) {
	for _, h := range replicas {
		record := h.Records[key]
		text += fmt.Sprintf("\n  server %d: applied %d, record kind %d version %d", h.server.ID, h.Applied, record.Kind, record.Version)
	}
	return text
}
