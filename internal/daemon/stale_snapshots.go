package daemon

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// A stale answer must be of one instant, although the groups of a cell can be cut off at different times, and the catalog can be newer
// than the tables. While a table has its lease, the server therefore keeps recording its position under an ID that stands for the cell's
// serving groups that are not revoked. A revocation is announced for a whole lease before it ends. So each value of a snapshot has
// committed before any of those groups has ended, and each change until that end has made its key pending (journal/stale-snapshots.md).

// staleSnapshot is the server's record of one snapshot.
type staleSnapshot struct {
	id kv.SnapshotID
	// state is the catalog of its last recording, and expiry the end of that lease on the clock of bootclock.
	state  *catalog.State
	expiry time.Duration
	// shardCount is the number of the server's tables in that recording.
	shardCount int
}

// snapshotRecorder records the snapshots of one server. Only one goroutine may call record and clear.
type snapshotRecorder struct {
	server kv.ServerID
	tables *ramtable.Tables
	maxAge time.Duration
	now    func() time.Duration
	// getRemainingTime is that of a generation's lease.
	getRemainingTime func(kv.Generation) time.Duration
	// isCurrent reports whether state is still the server's catalog, and has every revocation of which a witness has told it.
	isCurrent func(state *catalog.State) bool

	// snapshots starts with the newest. The slice is immutable.
	snapshots atomic.Pointer[[]staleSnapshot]
}

func (r *snapshotRecorder) listSnapshots() []staleSnapshot {
	if snapshots := r.snapshots.Load(); snapshots != nil {
		return *snapshots
	}
	return nil
}

func (r *snapshotRecorder) clear() { r.snapshots.Store(nil) }

// record extends the snapshot of state by what the server's tables have received, if they have a lease.
func (r *snapshotRecorder) record(state *catalog.State) {
	cell, _ := state.FindCellServer(r.server)
	if cell == nil || !slices.ContainsFunc(cell.ListGroups(catalog.CellServing), func(group catalog.CellGroup) bool { return group.HasMember(r.server) }) {
		// The server or its cell was drained.
		r.clear()
		return
	}
	groups := slices.DeleteFunc(cell.ListGroups(catalog.CellServing), func(group catalog.CellGroup) bool {
		return slices.ContainsFunc(state.CellLeases.Revoked, func(revoked kv.Group) bool { return revoked.Epoch == group.Epoch })
	})
	recorded, now := staleSnapshot{id: makeSnapshotID(groups), state: state}, r.now()
	for _, group := range groups {
		if !group.HasMember(r.server) {
			continue
		}
		isCurrent := func() bool { return r.getRemainingTime(group.Epoch) > 0 && r.isCurrent(state) }
		for shard := range group.VisitShards {
			if table := r.tables.Get(shard); table != nil && table.RecordSnapshot(recorded.id, group.Epoch, isCurrent) {
				recorded.expiry, recorded.shardCount = max(recorded.expiry, now+r.getRemainingTime(group.Epoch)), recorded.shardCount+1
			}
		}
	}
	if recorded.shardCount == 0 {
		return
	}
	snapshots := []staleSnapshot{recorded}
	for _, earlier := range r.listSnapshots() {
		if earlier.id == recorded.id {
			// The lease can end between two tables.
			snapshots[0].shardCount = max(recorded.shardCount, earlier.shardCount)
		} else if len(snapshots) < ramtable.MaxSnapshots {
			snapshots = append(snapshots, earlier)
		}
	}
	r.snapshots.Store(&snapshots)
}

func makeSnapshotID(groups []catalog.CellGroup) kv.SnapshotID {
	var encoded []byte
	for _, group := range groups {
		for _, field := range [...]uint64{uint64(group.Epoch), uint64(group.First), uint64(group.Last)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
	}
	return kv.SnapshotID(crc32.ChecksumIEEE(encoded)) | kv.StaleFlag
}

// allowsRead is ramtable.Tables.AllowsStaleRead.
func (r *snapshotRecorder) allowsRead(id kv.SnapshotID, zone kv.ZoneID) bool {
	for _, snapshot := range r.listSnapshots() {
		if snapshot.id == id {
			return r.now()-snapshot.expiry < r.maxAge && snapshot.hasZone(zone)
		}
	}
	return false
}

// hasZone is false for a zone whose import has ended after the snapshot. The proposal of a zone follows its last record.
func (s *staleSnapshot) hasZone(id kv.ZoneID) bool {
	if id == kv.ProbeZone || s.state.FindZoneByID(id) != nil {
		return true
	}
	return slices.ContainsFunc(s.state.ListPendingChanges(), func(change *catalog.PendingChange) bool { return change.Zone != nil && change.Zone.ID == id })
}

// checkZones fails once the snapshot has lost a zone that a current site may serve. state is the server's present catalog.
func (s *staleSnapshot) checkZones(state *catalog.State, now time.Duration, hasExpired func(kv.ZoneID) bool) error {
	if changes := state.ListPendingChanges(); len(changes) > 0 {
		return fmt.Errorf("zone %s gets no stale answers: only the core knows the outcome of its pending change", changes[0].Name)
	}
	for served := range state.VisitZones {
		switch {
		case !s.hasZone(served.ID):
			return fmt.Errorf("zone %s gets no stale answers: it was imported after the last lease", served.Name)
		case hasExpired(served.ID):
			return fmt.Errorf("zone %s gets no stale answers: %w", served.Name, catalog.ErrZoneExpired)
		case served.Signing != nil && now-s.expiry > time.Duration(served.Signing.Policy.ValiditySeconds)*time.Second/2:
			// Each signature had at least that much left.
			return fmt.Errorf("the stale answers of zone %s are older than half of its signature validity", served.Name)
		}
	}
	return nil
}

// getRemainingLease returns the time until the last recorded lease expires, which is negative afterwards.
func (r *snapshotRecorder) getRemainingLease() (remaining time.Duration) {
	remaining = -r.maxAge
	for _, snapshot := range r.listSnapshots() {
		remaining = max(remaining, snapshot.expiry-r.now())
	}
	return remaining
}

// chooseSnapshot returns the newest of those with the most shards that are younger than maxAge, or the zero value.
// A return that was interrupted leaves a newer one with only some shards.
func (r *snapshotRecorder) chooseSnapshot() (best staleSnapshot) {
	for _, snapshot := range r.listSnapshots() {
		if snapshot.shardCount > best.shardCount && r.now()-snapshot.expiry < r.maxAge {
			best = snapshot
		}
	}
	return best
}
