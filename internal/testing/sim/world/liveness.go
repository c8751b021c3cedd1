package world

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// convergenceTimeout is the time, in election timeouts, that a healed cluster has to converge.
const convergenceTimeout = 600

// Heal ends every fault and starts every server.
func (w *World) Heal() {
	w.Tracef("== heal")
	w.Network.Heal()
	w.Network.Conditions = Conditions{Delay: w.Network.Conditions.Delay}
	for _, server := range w.Servers {
		server.OnDiskStep, server.Disk.Pressure = nil, shard.PressureNone
		server.IsCatalogFrozen = false
		server.healLeaseClock()
		server.process.Resume()
		server.Start()
	}
	for _, server := range w.CellServers {
		server.IsCatalogFrozen, server.DropsPayloads = false, false
		server.healLeaseClock()
		server.process.Resume()
		server.Start()
	}
	for _, frontEnd := range w.FrontEnds {
		frontEnd.IsMapFrozen = false
		frontEnd.process.Resume()
	}
	for _, cell := range w.Cells {
		cell.DropsCoreReads = false
	}
	w.finishReplacements()
	w.DistributeTopology()
}

// AwaitConvergence runs until every shard has 5 current members that hold only intact fragments,
// and no other server holds any of its data, and every listed group of a cell serves the same state. A timeout is a violation.
func (w *World) AwaitConvergence() {
	interval := w.Config.Tuning.ElectionTimeout / 2
	for deadline := w.Now() + convergenceTimeout*w.Config.Tuning.ElectionTimeout; w.err == nil; w.RunFor(interval) {
		position := slices.IndexFunc(w.Shards, func(id kv.ShardID) bool { return w.checkConverged(id) != nil })
		if position < 0 {
			return
		}
		w.confirmServersAwaitingLostDisks()
		if id := w.Shards[position]; w.Now() >= deadline {
			w.Fail(fmt.Errorf("%w: shard %d: %w%s", ErrLiveness, id, w.checkConverged(id), w.DescribeShard(id)))
		}
	}
}

// confirmServersAwaitingLostDisks is the operator, who ends the one wait that a healed cluster cannot
// end: a shard has no leader, and a rebooted member waits, directly or through another, only for servers that
// started without their Raft IDs. A cluster that has lost no disk gets no help.
func (w *World) confirmServersAwaitingLostDisks() {
	if w.IsOperatorAbsent || !slices.ContainsFunc(w.Servers, func(server *Server) bool { return server.wasRestored }) {
		return
	}
	for _, id := range w.Shards {
		if slices.ContainsFunc(w.Servers, func(server *Server) bool { status, _ := server.GetStatus(id); return status.Leading }) {
			continue
		}
		m := w.GetMembership(id)
		members := append(m.Voters[:], m.Learner, m.Outgoing)
		isMember := func(server kv.ServerID) bool {
			replica := w.GetServer(server).GetStored().Replicas[id]
			return replica != nil && slices.ContainsFunc(members, func(member shard.Member) bool {
				return member.Server == server && (member.ID == replica.ID || member.ID == w.GetServer(server).startIDs[id])
			})
		}
		// awaitsOnly reports whether server waits, and only for servers for which isBlocked holds.
		awaitsOnly := func(server kv.ServerID, isBlocked func(kv.ServerID) bool) bool {
			status, _ := w.GetServer(server).GetStatus(id)
			return len(status.AwaitedServers) > 0 && !slices.ContainsFunc(status.AwaitedServers, func(s kv.ServerID) bool { return !isBlocked(s) })
		}
		hasLostID := func(server kv.ServerID) bool { return !isMember(server) }
		// The vote floor can come from a restored member that waits for a lost disk, and that nobody may confirm.
		isBlocked := func(server kv.ServerID) bool { return hasLostID(server) || awaitsOnly(server, hasLostID) }
		for _, server := range w.Servers {
			if awaitsOnly(server.ID, isBlocked) && server.ConfirmNotRestored() {
				w.Count("confirmations after a reboot and a lost disk", server.GetNode())
			}
			// A confirmation does not waive a running member with a longer log, so the operator restarts the restored one with --stale.
			isServer := func(awaited kv.ServerID) bool { return awaited == server.ID }
			if server.hasUndetectedRestore() && awaitsOnly(server.ID, hasLostID) &&
				slices.ContainsFunc(w.Servers, func(other *Server) bool { return awaitsOnly(other.ID, isServer) }) {
				w.Count("restarts of a restored server with --stale", server.GetNode())
				server.Crash()
				server.isStale = true
				server.Start()
			}
		}
	}
}

func (w *World) checkConverged(id kv.ShardID) error {
	var leader shard.ReplicaStatus
	for _, server := range w.Servers {
		if status, _ := server.GetStatus(id); status.Leading && status.Term > leader.Term {
			leader = status
		}
	}
	if leader.CurrentCount < kv.GroupSize || leader.Membership.IsChanging() {
		return fmt.Errorf("no leader counts %d current members", kv.GroupSize)
	}
	for _, server := range w.Servers {
		if err := server.checkConverged(id, &leader); err != nil {
			return fmt.Errorf("server %d %w", server.ID, err)
		}
	}
	return w.checkCellsConverged(id, &leader)
}

func (s *Server) checkConverged(id kv.ShardID, leader *shard.ReplicaStatus) error {
	status, isMember := s.GetStatus(id)
	if leader.Membership.Voters[s.Slot].Server != s.ID {
		page, err := shard.ReadPage(s.Disk.NewSnapshot(), id, kv.Key{}, kv.MaxKey, 1)
		if err != nil || isMember || len(page.Records) > 0 {
			return fmt.Errorf("keeps a replica or %d bytes of records, but is no member", len(page.Records))
		}
		return nil
	}
	switch {
	case !status.Serving || status.Applied != leader.Applied:
		return fmt.Errorf("does not serve index %d", leader.Applied)
	case status.UnreducedCount > 0:
		return fmt.Errorf("keeps %d full copies or tombstones", status.UnreducedCount)
	case status.RecordCount != leader.RecordCount:
		return fmt.Errorf("has %d records, the leader %d", status.RecordCount, leader.RecordCount)
	case s.hasDeadRecords(id):
		return errors.New("keeps records of a dead zone")
	case s.isDamaged(id):
		return fmt.Errorf("has unrepaired data in slot %d", s.Slot)
	}
	return nil
}

// hasDeadRecords ignores the retained log, whose entries a purge does not rewrite.
func (s *Server) hasDeadRecords(id kv.ShardID) bool {
	for first := (kv.Key{}); ; {
		page, err := shard.ReadPage(s.Disk.NewSnapshot(), id, first, kv.MaxKey, 1)
		if err != nil {
			return true
		}
		records, err := page.Records.Unpack()
		if err != nil || slices.ContainsFunc(records, func(record kv.KeyedRecord) bool { return s.world.isPurged(record.Key) }) {
			return true
		}
		if page.Last == kv.MaxKey {
			return false
		}
		first = page.Last.Next()
	}
}

// CheckQuiescent verifies that a converged cluster stops syncing and sends at most idle heartbeats.
// The scrub must be off, because its pages would count as messages.
func (w *World) CheckQuiescent() {
	tuning := w.Config.Tuning
	window := 4 * tuning.ElectionTimeout
	// Each heartbeat takes a request and a response for each follower.
	limit := uint64(len(w.Shards)*2*(kv.GroupSize-1)) * uint64(window/tuning.IdleHeartbeat+1)
	if w.Config.Evacuates {
		// The window holds up to 2 rounds of the failure detector, with a ping and a pong from each server to each partner.
		limit += uint64(2 * 2 * w.countPartnerPairs())
	}
	var messageCount uint64
	for deadline := w.Now() + convergenceTimeout*tuning.ElectionTimeout; w.Now() < deadline && w.err == nil; {
		before := w.Counts["peer messages"]
		w.RunFor(window)
		if messageCount = w.Counts["peer messages"] - before; messageCount <= limit {
			w.Counts["quiescent clusters"]++
			return
		}
	}
	w.Fail(fmt.Errorf("%w: the idle cluster sends %d messages in %v, limit %d", ErrLiveness, messageCount,
		window.Round(time.Millisecond), limit))
}

// countPartnerPairs returns the number of ordered pairs of servers that share a shard.
func (w *World) countPartnerPairs() int {
	pairs := map[[2]kv.ServerID]bool{}
	for _, id := range w.Shards {
		voters := w.GetMembership(id).Voters
		for index, first := range voters {
			for _, second := range voters[:index] {
				pairs[[2]kv.ServerID{second.Server, first.Server}] = true
			}
		}
	}
	return 2 * len(pairs)
}

// DescribeShard returns a line with the state of each server's replica of shard id.
func (w *World) DescribeShard(id kv.ShardID) (text string) {
	for _, server := range w.Servers {
		if s, found := server.GetStatus(id); found {
			text += fmt.Sprintf("\n  server %d: %s ID %x term %d leader %d applied %d striped %d serving %t, membership %d: %x",
				server.ID, s.Phase, s.ID, s.Term, s.Leader, s.Applied, s.Striped, s.Serving, s.Membership.Version,
				append(s.Membership.Voters[:], s.Membership.Learner, s.Membership.Outgoing))
		}
	}
	return text + w.describeCells(id)
}
