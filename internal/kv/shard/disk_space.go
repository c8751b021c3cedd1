package shard

import (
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
	// and gives up its leaderships. It keeps answering lookups, and catches up once it has room.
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
	p.quorumPressure, p.isCellShortOfMemory = p.progress.getQuorumPressure(), false
	if p.store.isFull() {
		p.quorumPressure = PressureFull
	}
	if cells != nil {
		ofAnyMember, ofQuorum := cells.GetPressure(p.env.now)
		p.quorumPressure, p.isCellShortOfMemory = max(p.quorumPressure, DiskPressure(ofQuorum)), ofAnyMember != cellwire.HasMemory
	}
}

// hasRoomForChanges reports whether the disks of the members admit write, which makes changes.
func (p *writePipeline) hasRoomForChanges(write *kv.Write, changes []kv.Item) bool {
	switch {
	case p.store.shard == kv.CatalogShard || write.Class == kv.ClassCleanup || write.Class == kv.ClassSystem:
		return true
	case write.Class == kv.ClassImport:
		return p.progress.countUnderPressure(PressureRefusesImports) == 0 && !p.isCellShortOfMemory ||
			!slices.ContainsFunc(changes, func(change kv.Item) bool { return len(change.Value) > 0 })
	case p.quorumPressure == PressureRefusesGrowth && write.Class == kv.ClassClient:
		return p.getGrowth(getZone(write), changes) <= 0
	default:
		return p.quorumPressure < PressureRefusesUpdates
	}
}

// hasRoomForLargeWrite admits one large write at a time under pressure. The writes in flight must fit between two levels.
func (p *writePipeline) hasRoomForLargeWrite() bool {
	return p.largeBytes == 0 || p.largeBytes < maxLargeBytes && p.quorumPressure == PressureNone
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
