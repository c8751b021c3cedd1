package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const (
	// maxPollInterval is the interval of an idle controller's status polls with the default DeadTimeout.
	maxPollInterval = time.Minute
	// pollIntervalPerServer bounds the controller's polls to 500 a second in any fleet.
	pollIntervalPerServer = 2 * time.Millisecond
	// maxMovesPerReceiver bounds the rebuild traffic into one server.
	maxMovesPerReceiver = 4
	// serversPerMove bounds the concurrent moves of a large fleet.
	serversPerMove = 10
	// joinTimeout is how long a receiver may take to become a learner before the move is planned anew.
	joinTimeout  = 30 * time.Second
	adoptTimeout = 2 * time.Second
)

// mover records groups and moves slots.
type mover struct {
	fleet   Fleet
	catalog *catalog.Catalog
	options Options
	observations
}

// observations is what a controller remembers. A new controller starts without any, which only
// restarts the timeouts.
type observations struct {
	collectedAt           time.Time
	polledServers         []catalog.Server
	polledGroupsPerServer int
	// hasBacklog says that the last poll found work that is not finished.
	hasBacklog bool
	// quorumErr names a shard of which the last poll reached no quorum, and which this controller therefore cannot move.
	quorumErr        error
	unavailableSince map[kv.ServerID]time.Time
	started          map[kv.ShardID]startedMove
	isSuspended      bool
	planner          placement.Planner
}

type startedMove struct {
	placement.Move
	startedAt time.Time
}

// isStuck reports whether the receiver has rebuilt no record within joinTimeout. Such a move causes no traffic, so it leaves the budget to others.
func (m startedMove) isStuck(s *clusterstatus.View, now time.Time) bool {
	report := s.Reports[m.To]
	hasProgress := func(replica shard.ReplicaStatus) bool { return replica.Shard == m.Shard && replica.RebuiltCount > 0 }
	return now.Sub(m.startedAt) > joinTimeout && report != nil && !slices.ContainsFunc(report.Replicas, hasProgress)
}

func (m *mover) runStep(ctx context.Context, state *catalog.State, now time.Time) error {
	if now.Sub(m.collectedAt) < m.getPollInterval(state) {
		return nil
	}
	s := clusterstatus.CollectView(ctx, m.fleet, state)
	m.collectedAt, m.polledServers, m.polledGroupsPerServer = now, state.Servers, state.GroupsPerServer
	if m.started == nil {
		m.started = map[kv.ShardID]startedMove{}
	}
	m.forgetFinishedMoves(s, now)
	var started []placement.Move
	for _, move := range m.started {
		started = append(started, move.Move)
	}
	moves := s.PlanMoves(&m.planner, m.findDeadServers(s, now), started)
	m.quorumErr = checkQuorums(s)
	m.hasBacklog = len(moves)+len(m.started) > 0 || isWaitingForServer(s) || m.quorumErr != nil
	for _, move := range m.selectMoves(s, moves, now) {
		m.options.Logger.Info("moving a slot", "shard", move.Shard, "from", move.From, "to", move.To)
		m.started[move.Shard] = startedMove{move, now}
	}
	m.requestAdoptions(ctx, s)
	if groups := s.ListNewGroups(); len(groups) > 0 {
		return m.catalog.RecordGroups(ctx, groups)
	}
	return nil
}

func checkQuorums(s *clusterstatus.View) error {
	for id := range s.Shards {
		if count := s.Shards[id].CountServing(); count < kv.Quorum {
			return fmt.Errorf("%d serving members of shard %d respond, expected at least %d", count, id, kv.Quorum)
		}
	}
	return nil
}

func (m *mover) getPollInterval(state *catalog.State) time.Duration {
	shortest := pollIntervalPerServer * time.Duration(len(state.Servers))
	if m.hasBacklog || state.GroupsPerServer != m.polledGroupsPerServer || !slices.Equal(state.Servers, m.polledServers) {
		return shortest
	}
	return max(shortest, min(cmp.Or(m.options.DeadTimeout/10, maxPollInterval), maxPollInterval))
}

// isWaitingForServer reports whether a server that was never given a slot has yet to start, or
// whether a membership change is under way.
func isWaitingForServer(s *clusterstatus.View) bool {
	isMember := map[kv.ServerID]bool{}
	for _, view := range s.Shards {
		if view.Membership.IsChanging() {
			return true
		}
		for _, server := range view.Group.Servers {
			isMember[server] = true
		}
	}
	return slices.ContainsFunc(s.State.Servers, func(server catalog.Server) bool {
		return !isMember[server.ID] && !server.IsDraining && !s.Reports[server.ID].IsAvailable()
	})
}

func (m *mover) forgetFinishedMoves(s *clusterstatus.View, now time.Time) {
	maps.DeleteFunc(m.started, func(id kv.ShardID, move startedMove) bool {
		view := &s.Shards[id]
		if view.Group.Servers[move.Slot] == move.To {
			return view.Membership.Outgoing.ID == 0 // Another member may already be the next learner.
		}
		return view.Membership.Learner.Server != move.To && now.Sub(move.startedAt) > joinTimeout
	})
}

// findDeadServers returns the servers whose slots move because they stay unavailable. It returns none
// if over a quarter of the fleet is unavailable, and none of a domain that has lost over half of its
// servers: such a failure is likely a partition or an attack, and moving would overload the rest.
func (m *mover) findDeadServers(s *clusterstatus.View, now time.Time) map[kv.ServerID]bool {
	previous := m.unavailableSince
	m.unavailableSince = map[kv.ServerID]time.Time{}
	var domainSizes, unavailableCounts [kv.GroupSize]int
	for _, server := range s.State.Servers {
		domainSizes[server.Domain]++
		if !s.Reports[server.ID].IsAvailable() {
			unavailableCounts[server.Domain]++
			m.unavailableSince[server.ID] = cmp.Or(previous[server.ID], now)
		}
	}
	if isSuspended := 4*len(m.unavailableSince) > len(s.State.Servers); isSuspended != m.isSuspended {
		m.isSuspended = isSuspended
		m.options.Logger.Warn("automatic moves", "suspended", isSuspended, "unavailable", len(m.unavailableSince),
			"servers", len(s.State.Servers))
	}
	if m.isSuspended {
		// The timeouts start again when the fleet is back, so that late servers are not evacuated at once.
		m.unavailableSince = nil
	}
	dead := map[kv.ServerID]bool{}
	for id, since := range m.unavailableSince {
		domain := s.State.FindServer(id).Domain
		dead[id] = m.options.DeadTimeout > 0 && now.Sub(since) >= m.options.DeadTimeout && 2*unavailableCounts[domain] <= domainSizes[domain]
	}
	return dead
}

// selectMoves returns the moves to start now: most degraded shard first, one per shard, within the limits.
func (m *mover) selectMoves(s *clusterstatus.View, moves []placement.Move, now time.Time) (selected []placement.Move) {
	budget := max(maxMovesPerReceiver, len(s.State.Servers)/serversPerMove)
	isMoving, receivedCounts := map[kv.ShardID]bool{}, map[kv.ServerID]int{}
	for id, move := range m.started {
		isMoving[id] = true
		receivedCounts[move.To]++
		if !move.isStuck(s, now) {
			budget--
		}
	}
	slices.SortStableFunc(moves, func(a, b placement.Move) int {
		return cmp.Compare(s.Shards[a.Shard].CountServing(), s.Shards[b.Shard].CountServing())
	})
	for _, move := range moves {
		view := &s.Shards[move.Shard]
		canMove := view.CountServing() >= kv.Quorum && !view.Membership.IsChanging()
		if canMove && len(selected) < budget && !isMoving[move.Shard] && receivedCounts[move.To] < maxMovesPerReceiver {
			isMoving[move.Shard] = true
			receivedCounts[move.To]++
			selected = append(selected, move)
		}
	}
	return selected
}

// requestAdoptions asks each receiver that is not yet a member. The request is repeated because a
// server ignores it while it holds an outdated replica of the shard, as after a long absence.
func (m *mover) requestAdoptions(ctx context.Context, s *clusterstatus.View) {
	ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for id, move := range m.started {
		view := &s.Shards[id]
		if view.HasMember(move.To) || view.Membership.IsChanging() || s.Reports[move.To] == nil || !s.Reports[move.To].IsAvailable() {
			continue
		}
		calls.Go(func() {
			request := storagerpc.AdoptRequest{Shard: id, Group: view.Group, HasQuorum: view.CountServing() >= kv.Quorum}
			if err := m.fleet.Adopt(ctx, move.To, request); err != nil {
				m.options.Logger.Warn("cannot start moving a slot", "shard", id, "to", move.To, "error", err)
			}
		})
	}
	calls.Wait()
}
