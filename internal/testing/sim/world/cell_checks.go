package world

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// ErrCellDiverges means that a member of a cell serves a state that its shard has not had.
var ErrCellDiverges = errors.New("cell diverges from the core")

// anyCellKey is a key that cells hold and no client writes.
var anyCellKey = kv.FirstKey(1)

// Read returns the reply that the server would give now.
func (s *CellServer) Read(id kv.ShardID, key kv.Key, generation kv.Generation) (kv.Reply, bool) {
	if table := s.tables.Get(id); table != nil && s.IsUp() {
		return table.ReadInCell(key, generation, nil)
	}
	return kv.Reply{}, false
}

// CountServing returns the number of members of group that answer reads of shard id.
func (w *World) CountServing(id kv.ShardID, group kv.Group) int {
	return len(w.listAnswering(id, anyCellKey, group, func(*kv.Reply) bool { return true }))
}

// listAnswering returns the members of group that would give a reply for key that isSelected and is not pending.
func (w *World) listAnswering(id kv.ShardID, key kv.Key, group kv.Group, isSelected func(*kv.Reply) bool) (members []kv.ServerID) {
	for _, member := range group.Servers {
		if reply, ok := w.FindCellServer(member).Read(id, key, group.Epoch); ok && !reply.IsPending && isSelected(&reply) {
			members = append(members, member)
		}
	}
	return members
}

// checkVisibleInCells is checkVisible for every generation that has ever been listed.
func (w *World) checkVisibleInCells(id kv.ShardID, key kv.Key, version kv.Index) {
	for _, group := range w.generations[id] {
		if stale := w.listAnswering(id, key, group, func(reply *kv.Reply) bool { return reply.AsOf < version }); len(stale) >= kv.Quorum {
			w.Fail(fmt.Errorf("%w: servers %v of generation %d serve key %s from before version %d", ErrStaleQuorum, stale, group.Epoch, key, version))
		}
	}
}

// checkLastConfirmed finds the stale quorum that the server completes when it starts to serve, however briefly that lasts.
func (s *CellServer) checkLastConfirmed() {
	w := s.world
	for id, key := range w.lastConfirmed {
		id := kv.ShardID(id)
		for _, group := range s.groups[id] {
			if reply, ok := s.Read(id, key, group.Epoch); ok && reply.AsOf < w.confirmed[key] && !w.isPurged(key) {
				w.checkVisibleInCells(id, key, w.confirmed[key])
			}
		}
	}
}

// checkPublished verifies that no generation hides an acknowledged publication of version in shard id.
func (w *World) checkPublished(id kv.ShardID, version kv.CatalogVersion) {
	for _, group := range w.generations[id] {
		w.Counts["publications checked in cells"]++
		isStale := func(reply *kv.Reply) bool { return reply.CatalogVersion < version }
		if stale := w.listAnswering(id, anyCellKey, group, isStale); len(stale) >= kv.Quorum {
			w.Fail(fmt.Errorf("%w: servers %v of generation %d serve shard %d from before catalog version %d", ErrStaleQuorum, stale, group.Epoch,
				id, version))
		}
	}
}

// checkCellReply compares what a cell's member replies for key with the home members that have applied at least as much.
// A reader uses such a reply without a write-back, so its version counts as seen by a client.
func (w *World) checkCellReply(server kv.ServerID, key kv.Key, reply *kv.Reply) {
	if w.isPurged(key) || reply.MayBeLost {
		return
	}
	if reply.IsPending && reply.AbsentSince > reply.AsOf {
		// The member withholds a record that is ahead of its view, which only a partial fill may store.
		isFilling := func(status cellmember.ShardStatus) bool {
			return status.Shard == key.Shard(w.GetShardCount()) && status.State == cellmember.Filling
		}
		if slices.ContainsFunc(w.FindCellServer(server).member.GetStatus(), isFilling) {
			return
		}
	}
	w.confirm(key, reply.Version)
	for _, home := range w.Servers {
		table := home.tables.Get(key.Shard(w.GetShardCount()))
		if table == nil {
			continue
		}
		expected, ok := table.Read(key, nil)
		if !ok || expected.Kind == kv.Absent || expected.Version > reply.AsOf || expected.Applied < reply.AsOf {
			continue
		}
		if expected.HasValue() && reply.Version != expected.Version || !expected.HasValue() && (reply.HasValue() || reply.AbsentSince < expected.Version) {
			w.Fail(fmt.Errorf("%w: as of index %d, server %d has version %d of key %s, absent since %d, but server %d has kind %d and version %d",
				ErrCellDiverges, reply.AsOf, server, reply.Version, key, reply.AbsentSince, home.ID, expected.Kind, expected.Version))
		}
	}
}

// checkCellsConverged requires that each member of each listed group serves the state of leader, and that no other server
// of a cell keeps the shard. The shard has converged in the core.
func (w *World) checkCellsConverged(id kv.ShardID, leader *shard.ReplicaStatus) error {
	if len(w.Cells) == 0 {
		return nil
	}
	if leader.Applied != leader.LastIndex {
		return fmt.Errorf("the leader has applied index %d of %d", leader.Applied, leader.LastIndex)
	}
	for _, group := range w.generations[id] {
		if !slices.Contains(w.ListCellGroups(id), group) {
			if count := w.CountServing(id, group); count > 0 {
				return fmt.Errorf("%d servers serve the former generation %d", count, group.Epoch)
			}
			continue
		}
		for slot, member := range group.Servers {
			if err := w.FindCellServer(member).checkEqual(id, group.Epoch, w.GetServer(leader.Membership.Voters[slot].Server)); err != nil {
				return fmt.Errorf("server %d of generation %d %w", member, group.Epoch, err)
			}
		}
	}
	for _, server := range w.CellServers {
		if _, isMember := w.getTopology().listGroupsOf(server.ID)[id]; !isMember && server.tables.Get(id) != nil && server.tables.Get(id).Len() > 0 {
			return fmt.Errorf("server %d keeps records, but is in no group", server.ID)
		}
	}
	return nil
}

func (w *World) describeCells(id kv.ShardID) (text string) {
	if len(w.Cells) > 0 {
		text = fmt.Sprintf("\n  plan %+v", w.getTopology().getPlan(id))
	}
	for _, server := range w.CellServers {
		if server.IsUp() {
			statuses := slices.DeleteFunc(server.member.GetStatus(), func(status cellmember.ShardStatus) bool { return status.Shard != id })
			text += fmt.Sprintf("\n  server %d: topology %d, %+v", server.ID, server.topology.version, statuses)
		}
	}
	return text
}

// IsLocked reports whether the core holds a lock with a new value for key, as its hint shows. No sweep finds an abandoned one
// that lacks a participant record.
func (w *World) IsLocked(key kv.Key) bool {
	return w.Config.IsUndecided != nil && slices.ContainsFunc(w.Servers, func(home *Server) bool {
		_, hasStatusKey, _ := transaction.SplitHint(erasure.GetHint(new(home.GetRecord(key))))
		return hasStatusKey
	})
}

// checkEqual compares the server's replies for shard id with those of home, which is the member of the same slot in the core.
func (s *CellServer) checkEqual(id kv.ShardID, generation kv.Generation, home *Server) error {
	status, _ := home.GetStatus(id)
	if reply, ok := s.Read(id, anyCellKey, generation); !ok || reply.CatalogVersion < status.CatalogVersion {
		return fmt.Errorf("does not serve catalog version %d", status.CatalogVersion)
	}
	keys := slices.DeleteFunc(home.tables.Get(id).ListKeys(), func(key kv.Key) bool { return !key.IsInCells() })
	if count := s.tables.Get(id).Len(); count != len(keys) {
		return fmt.Errorf("has %d records, expected %d", count, len(keys))
	}
	// The order of a table's keys differs between runs.
	slices.SortFunc(keys, kv.Key.Compare)
	for _, key := range append(keys, anyCellKey) {
		expected, _ := home.tables.Get(id).Read(key, nil)
		// A fill can copy a corrupt fragment of the core, and the scrub may not have reached it.
		mayBeCorrupt := s.world.corruptedSlots[keyVersion{key, expected.Version}].Contains(s.Slot)
		switch actual, _ := s.Read(id, key, generation); {
		case actual.IsPlaceholder() && s.world.IsLocked(key) && actual.Version == expected.Version && actual.AsOf == expected.AsOf:
		case actual.IsPending || actual.AsOf != expected.AsOf:
			return fmt.Errorf("serves key %s as of index %d, expected %d; pending: %t", key, actual.AsOf, expected.AsOf, actual.IsPending)
		case actual.Kind != expected.Kind || actual.Version != expected.Version || !mayBeCorrupt && !bytes.Equal(actual.Data, expected.Data):
			return fmt.Errorf("has another record of key %s than server %d: version %d, expected %d", key, home.ID, actual.Version, expected.Version)
		case actual.MayBeLost != expected.MayBeLost:
			return fmt.Errorf("replies with MayBeLost = %t, expected %t", actual.MayBeLost, expected.MayBeLost)
		}
	}
	return nil
}
