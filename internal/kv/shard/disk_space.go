package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// DiskPressure says how close a disk is to being full. The members of a shard store the same amount,
// so they would all fill up and stop together. The leader prevents that by refusing writes first.
type DiskPressure uint8

// The values are part of the wire format.
const (
	// PressureNone refuses nothing.
	PressureNone DiskPressure = iota
	// PressureRefusesImports on any member makes the leader refuse loads.
	PressureRefusesImports
	// PressureRefusesGrowth on a quorum makes the leader refuse the updates that enlarge a value. What
	// remains is room for deletions, the catalog, the log and compaction.
	PressureRefusesGrowth
	// PressureRefusesUpdates on a quorum makes the leader refuse every update. Even a deletion adds a log entry, a journal
	// record and history, whose space only a compaction returns.
	PressureRefusesUpdates
	// PressureFull protects a member whose group still has room. It takes no log entries of data shards, as if they were lost,
	// and gives up its leaderships. It keeps answering lookups, and catches up once it has room. On a quorum it makes the leader refuse
	// every value except those of kv.ClassCleanup, and the members of listNeededVoters take the remaining entries.
	PressureFull
)

// ReportDiskPressure makes the next Flush tell the leaders of idle shards too that the disk's pressure has changed.
func (h *Host) ReportDiskPressure() { h.hasOtherInput = true }

// isFull reports whether the member must store no further writes. The catalog is exempt, because its deletions of zones make room.
func (s *replicaStore) isFull() bool {
	return s.shard != kv.CatalogShard && s.server.disk.GetPressure() == PressureFull
}

// trackFullDisk runs at each tick.
func (s *serverStore) trackFullDisk() {
	if s.disk.GetPressure() != PressureFull {
		s.fullSince = 0
	} else if s.fullSince == 0 {
		s.fullSince = s.env.now
	}
}

// hasUnusableDisk reports whether the disk is stalled, or has been full for as long. The groups then replace the server.
func (s *serverStore) hasUnusableDisk() bool {
	return s.isDiskStalled() || s.fullSince != 0 && s.env.now-s.fullSince >= stallSlowTicks*s.env.tuning.getSlowTick()
}

// findSuccessorOfFull returns the responsive voter that has applied the most among those whose disks are not full, or 0.
func (t *progressTracker) findSuccessorOfFull() (successor RaftID) {
	var applied kv.Index
	for _, voter := range t.store.Membership.Voters {
		if peer := t.getPeer(voter.ID); peer.DiskPressure != PressureFull && peer.Serving && t.isResponsive(peer) && peer.Applied >= applied {
			successor, applied = voter.ID, peer.Applied
		}
	}
	return successor
}

func getZone(write *kv.Write) kv.ZoneID {
	if len(write.Items) > 0 {
		return write.Items[0].Key.Zone()
	}
	return write.Key.Zone()
}

// updatePressure takes the last reports of the home group and of the cells. cells may be nil.
func (p *writePipeline) updatePressure(cells *cellGate) {
	p.quorumPressure, p.cellPressure, p.isCellShortOfMemory = p.progress.getQuorumPressure(), PressureNone, false
	if cells != nil {
		ofAnyMember, ofQuorum := cells.GetPressure(p.env.now)
		p.cellPressure, p.isCellShortOfMemory = DiskPressure(ofQuorum), ofAnyMember != cellwire.HasMemory
	}
}

// admitBySpace reports whether w, which makes changes, may be proposed. DiskFull is a statement about the group. A leader whose own
// disk is full therefore drops a write that the group has room for, and its sender resends it to the successor.
func (p *writePipeline) admitBySpace(w *write, changes []kv.Item) bool {
	switch class := w.Write.Class; {
	case !p.hasRoomForChanges(w.Write, changes):
		p.complete(w, DiskFull)
	case p.store.isFull() && class != kv.ClassCleanup && class != kv.ClassSystem:
		p.env.Counters.DroppedWrites.Add(1)
		p.release(w)
	default:
		return true
	}
	return false
}

// hasRoomForChanges reports whether the members admit write, which makes changes. The cells count only if they store one of those.
func (p *writePipeline) hasRoomForChanges(write *kv.Write, changes []kv.Item) bool {
	pressure := p.quorumPressure
	if p.cellPressure > pressure && slices.ContainsFunc(changes, func(change kv.Item) bool { return change.Key.IsInCells() }) {
		pressure = p.cellPressure
	}
	switch {
	case p.store.shard == kv.CatalogShard || write.Class == kv.ClassCleanup:
		return true
	case write.Class == kv.ClassSystem:
		return pressure < PressureFull || !storesValue(changes)
	case write.Class == kv.ClassImport:
		return p.progress.countUnderPressure(PressureRefusesImports) == 0 && !p.isCellShortOfMemory || !storesValue(changes)
	case pressure == PressureRefusesGrowth && write.Class == kv.ClassClient:
		return p.getGrowth(getZone(write), changes) <= 0
	default:
		return pressure < PressureRefusesUpdates
	}
}

func storesValue(changes []kv.Item) bool {
	return slices.ContainsFunc(changes, func(change kv.Item) bool { return len(change.Value) > 0 })
}

// listNeededVoters returns, while a quorum is full, the voters that take log entries nevertheless: the leader, those with room, and
// then those that have applied the most. Without them no leader could start its term, and no zone could be deleted.
func (t *progressTracker) listNeededVoters() (voters []RaftID) {
	if t.env.options.GetFormat() < kv.Format5 || t.getQuorumPressure() != PressureFull {
		return nil
	}
	var full []RaftID
	for _, voter := range t.store.Membership.Voters {
		switch peer := t.getPeer(voter.ID); {
		case peer.measureSilence(t.env.now) >= t.env.tuning.getSlowTick():
		case voter.ID == t.store.ID || peer.DiskPressure != PressureFull:
			voters = append(voters, voter.ID)
		default:
			full = append(full, voter.ID)
		}
	}
	slices.SortStableFunc(full, func(a, b RaftID) int { return cmp.Compare(t.getPeer(b).Applied, t.getPeer(a).Applied) })
	return append(voters, full...)[:kv.Quorum]
}

// hasRoomForLargeWrite admits one large write at a time under pressure. The writes in flight must fit between two levels.
func (p *writePipeline) hasRoomForLargeWrite() bool {
	return p.largeBytes == 0 || p.largeBytes < maxLargeBytes && max(p.quorumPressure, p.cellPressure) == PressureNone
}

// getQuorumPressure returns the lowest pressure that the fullest member of a live quorum has, or PressureNone without
// such a quorum. A minority with full disks takes no entries. The leader then protects each of the remaining members.
func (t *progressTracker) getQuorumPressure() DiskPressure {
	pressures := make([]DiskPressure, 0, kv.GroupSize)
	for _, voter := range t.store.Membership.Voters {
		if peer := t.getPeer(voter.ID); peer.measureSilence(t.env.now) < t.env.tuning.getSlowTick() {
			pressures = append(pressures, peer.DiskPressure)
		}
	}
	if len(pressures) < kv.Quorum {
		return PressureNone
	}
	slices.Sort(pressures)
	return pressures[kv.Quorum-1]
}

// measureSilence returns the time for which the member has owed a report. Unlike the time since its last contact, that is short in an idle group.
func (p *peerProgress) measureSilence(now time.Duration) time.Duration {
	if p.askedAt <= p.lastContactAt {
		return 0
	}
	if p.awaitedSince <= p.lastContactAt {
		p.awaitedSince = p.askedAt
	}
	return now - p.awaitedSince
}

// getGrowth returns the number of bytes that changes add to the values of zone.
func (p *writePipeline) getGrowth(zone kv.ZoneID, changes []kv.Item) (growth int) {
	for _, change := range changes {
		if change.Key.Zone() == zone {
			_, size := p.GetVersion(change.Key)
			growth += len(change.Value) - size
		}
	}
	return growth
}
