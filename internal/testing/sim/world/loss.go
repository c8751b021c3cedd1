package world

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
)

// SlotSet is a set of slots, or of failure domains, as a bit mask.
type SlotSet uint8

// With returns the set with slot added.
func (s SlotSet) With(slot kv.Slot) SlotSet { return s | 1<<slot }

// Contains reports whether slot is in the set.
func (s SlotSet) Contains(slot kv.Slot) bool { return s.With(slot) == s }

// Count returns the number of slots.
func (s SlotSet) Count() int { return bits.OnesCount8(uint8(s)) }

// loss is data that one member of a shard has lost. Until it is restored, the member counts as one
// of the kv.ParityFragments failures that the shard tolerates.
type loss struct {
	shard      kv.ShardID
	slot       kv.Slot
	isRestored func() bool
	// isDamaged, if set, reports that a corrupt record is still visible to the server.
	isDamaged func() bool
}

// GetLostSlots returns the slots of shard id whose disk loss or corruption is not repaired yet.
func (w *World) GetLostSlots(id kv.ShardID) (slots SlotSet) {
	w.losses = slices.DeleteFunc(w.losses, func(l *loss) bool { return l.shard == id && l.isRestored() })
	for _, l := range w.losses {
		if l.shard == id {
			slots = slots.With(l.slot)
		}
	}
	return slots
}

// CanLoseDisk reports whether the promises cover the loss of the server's disk now.
func (s *Server) CanLoseDisk() bool {
	w := s.world
	for _, id := range w.Shards {
		// Any shard counts, because the server may be about to join it.
		if w.GetLostSlots(id).With(s.Slot).Count() > kv.ParityFragments {
			return false
		}
	}
	return true
}

// GetMembership returns the newest membership of shard id on any disk.
func (w *World) GetMembership(id kv.ShardID) (newest shard.Membership) {
	for _, server := range w.Servers {
		if replica := server.GetStored().Replicas[id]; replica != nil && replica.Membership.Version > newest.Version {
			newest = replica.Membership
		}
	}
	return newest
}

// isRemoved reports whether every intact voter of shard id has durably applied a membership
// of at least version without raftID. A raftID of 0 stands for a retired member, which may be the
// last to know that version is committed.
func (w *World) isRemoved(id kv.ShardID, raftID shard.RaftID, version kv.Index) bool {
	intactCount := 0
	for _, voter := range w.GetMembership(id).Voters {
		replica := w.GetServer(voter.Server).GetStored().Replicas[id]
		if replica == nil || replica.ID != voter.ID {
			continue
		}
		m := &replica.Membership
		isVoter := slices.ContainsFunc(m.Voters[:], func(member shard.Member) bool { return member.ID == raftID })
		if m.Version < version || (raftID != 0 && (isVoter || m.Learner.ID == raftID || m.Outgoing.ID == raftID)) {
			return false
		}
		intactCount++
	}
	return intactCount >= kv.Quorum
}

// Backup is a copy of a server's data directory. The zero value is an empty directory.
type Backup struct {
	image  memdisk.Image
	stored shard.StoredState
}

// GetImage returns the content of the directory.
func (b *Backup) GetImage() memdisk.Image { return b.image }

// getRaftID returns 0 if the backup is not that of a member of shard id.
func (b *Backup) getRaftID(id kv.ShardID) shard.RaftID {
	if replica := b.stored.Replicas[id]; replica != nil {
		return replica.ID
	}
	return 0
}

func (b *Backup) hasRaftID() bool {
	for _, replica := range b.stored.Replicas {
		if replica.ID != 0 {
			return true
		}
	}
	return false
}

func (b *Backup) hasVoterID() bool {
	for _, replica := range b.stored.Replicas {
		if replica.ID != 0 && replica.ID != replica.Membership.Learner.ID {
			return true
		}
	}
	return false
}

// TakeBackup copies what a power loss would leave of the data directory.
func (s *Server) TakeBackup() *Backup {
	image, _ := s.Disk.GetSynced()
	return &Backup{slices.Clone(image), *s.GetStored()}
}

// Restoration says how a backup is restored.
type Restoration uint8

const (
	// DirectoryOnly keeps the marker, which detects the restore.
	DirectoryOnly Restoration = iota
	// MachineWithStale restores the marker too, and passes --stale.
	MachineWithStale
	// MachineWithoutStale restores the marker too, so only the runtime marker or the peers can detect the restore.
	MachineWithoutStale
)

// CanRestore reports whether backup is older than the disk, and the promises cover its restoration.
func (s *Server) CanRestore(backup *Backup) bool {
	old, marker := backup.stored.Marker, s.Disk.Marker
	return s.CanLoseDisk() && (old.Incarnation != marker.Incarnation || old.Counter < marker.Counter)
}

// Restore crashes the server and replaces its data directory by backup.
func (s *Server) Restore(backup *Backup, restoration Restoration) {
	w := s.world
	s.Crash()
	// A disk with any Raft ID asks its peers about a rollback, and their answer costs it the IDs of all shards.
	hasRaftID := backup.hasRaftID()
	for _, id := range w.Shards {
		added := &loss{shard: id, slot: s.Slot, isRestored: func() bool { return true }}
		if replica := s.GetStored().Replicas[id]; replica != nil {
			raftID, version := replica.ID, replica.Membership.Version
			added.isRestored = func() bool { return w.isRemoved(id, raftID, version) }
		}
		if oldID := backup.getRaftID(id); hasRaftID {
			isRemoved := added.isRestored
			isUnretired := func() bool { return s.GetStored().Marker.Incarnation == backup.stored.Marker.Incarnation }
			// A restore that the start did not detect leaves a witness of the old membership, even on a former member.
			isWitness := func() bool { return oldID != 0 && s.startIDs[id] == oldID && !w.isRemoved(id, oldID, 0) }
			added.isRestored = func() bool { return !isUnretired() && !isWitness() && isRemoved() && !s.hasRetiredMember(id) }
		}
		w.losses = append(w.losses, added)
	}
	s.Disk.Restore(backup.image)
	s.wasRestored = true
	if restoration != DirectoryOnly {
		s.Disk.Marker, s.isStale = backup.stored.Marker, restoration == MachineWithStale
	}
	// A reboot can take the marker back too, and then it does not detect an old directory.
	if restoration != MachineWithStale {
		s.restoredIncarnation = backup.stored.Marker.Incarnation
	}
	w.Tracef("node %d: == restored the disk to %+v, restoration %d", s.ID, backup.stored.Marker, restoration)
}

// hasRetiredMember reports whether shard id lists a Raft ID that the server has given up. A server
// can take an ID before it detects its restore, which then costs that ID too.
func (s *Server) hasRetiredMember(id kv.ShardID) bool {
	m, replica := s.world.GetMembership(id), s.GetStored().Replicas[id]
	return m.Voters[s.Slot].Server == s.ID && (replica == nil || replica.ID != m.Voters[s.Slot].ID)
}

// Corrupt damages the server's record of key, in RAM or on disk. It returns false if the server has
// no such value, or if the shard tolerates no further failure.
func (s *Server) Corrupt(key kv.Key, isOnDisk bool) bool {
	w, id, intact := s.world, key.Shard(s.world.GetShardCount()), s.GetRecord(key)
	isPending := slices.ContainsFunc(w.losses, func(l *loss) bool { return l.shard == id && l.slot == s.Slot })
	if !intact.HasValue() || isPending || w.GetLostSlots(id).With(s.Slot).Count() > kv.ParityFragments {
		return false
	}
	// A cell can keep its copy of a corrupt fragment after the core's repair.
	if len(w.Cells) > 0 && w.corruptedSlots[keyVersion{key, intact.Version}].With(s.Slot).Count() > kv.ParityFragments {
		return false
	}
	intact.Data = bytes.Clone(intact.Data)
	if isOnDisk {
		// The disk may still have an older record, while the log holds this one.
		page, _ := shard.ReadPage(s.Disk.NewSnapshot(), id, key, key, 1)
		if records, _ := page.Records.Unpack(); len(records) == 0 || records[0].Version != intact.Version || !s.Disk.Corrupt(key[:]) {
			return false
		}
	} else {
		s.corruptTable(key, w.Random.IntN)
	}
	w.corruptedSlots[keyVersion{key, intact.Version}] |= 1 << s.Slot
	s.trackCorruption(id, key, intact)
	w.Tracef("node %d: == corrupted key %s kind %d version %d, on disk: %t", s.ID, key, intact.Kind, intact.Version, isOnDisk)
	return true
}

type keyVersion struct {
	key     kv.Key
	version kv.Index
}

func (m *machine) corruptTable(key kv.Key, chooseOffset func(size int) int) {
	damaged, table := m.GetRecord(key), m.tables.Get(key.Shard(m.world.GetShardCount()))
	damaged.Data = bytes.Clone(damaged.Data)
	damaged.Data[chooseOffset(len(damaged.Data))] ^= 0xff
	table.Lock()
	table.Put(key, damaged)
	table.Unlock()
}

// Corrupt damages the server's fragment of key. It returns false if it has none, or if that value tolerates no further damage.
func (s *CellServer) Corrupt(key kv.Key) bool { return s.CorruptByte(key, s.world.Random.IntN) }

// CorruptByte is Corrupt for the byte at the offset that chooseOffset returns for the size of the fragment.
func (s *CellServer) CorruptByte(key kv.Key, chooseOffset func(size int) int) bool {
	w, record := s.world, s.GetRecord(key)
	slots := w.corruptedSlots[keyVersion{key, record.Version}].With(s.Slot)
	if len(record.Data) == 0 || slots.Count() > kv.ParityFragments {
		return false
	}
	w.corruptedSlots[keyVersion{key, record.Version}] = slots
	s.corruptTable(key, chooseOffset)
	w.Tracef("node %d: == corrupted key %s version %d", s.ID, key, record.Version)
	return true
}

func (s *Server) trackCorruption(id kv.ShardID, key kv.Key, intact kv.Record) {
	isCorrupt := func(record kv.Record) bool {
		expected := intact.Data
		if record.Kind == kv.Fragment && intact.Kind == kv.Full {
			expected = erasure.AppendFragment(nil, expected, key.FragmentIndex(s.Slot))
		}
		return record.Version == intact.Version && record.Kind >= intact.Kind && !bytes.Equal(record.Data, expected)
	}
	isDamaged := func() bool {
		page, _ := shard.ReadPage(s.Disk.NewSnapshot(), id, key, key, 1)
		records, _ := page.Records.Unpack()
		return isCorrupt(s.GetRecord(key)) || (len(records) > 0 && isCorrupt(records[0].Record))
	}
	s.world.losses = append(s.world.losses, &loss{shard: id, slot: s.Slot, isDamaged: isDamaged, isRestored: func() bool {
		replica := s.GetStored().Replicas[id]
		return s.Disk.IsSynced() && !isDamaged() && (replica == nil || !isCorrupt(replica.Records[key]))
	}})
}

// isDamaged reports whether a corrupt record of the server's slot in shard id awaits repair.
func (s *Server) isDamaged(id kv.ShardID) bool {
	return slices.ContainsFunc(s.world.losses, func(l *loss) bool {
		return l.shard == id && l.slot == s.Slot && l.isDamaged != nil && l.isDamaged()
	})
}

// UnmountDataDirectory crashes the server and leaves it an empty data directory. remount crashes it
// again and brings the directory back.
func (s *Server) UnmountDataDirectory() (remount func()) {
	s.Crash()
	backup := s.TakeBackup()
	s.Disk.Restore(nil)
	s.wasRestored = true
	return func() {
		s.Crash()
		s.Disk.Restore(backup.image)
	}
}
