package clusterstatus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
)

// replyTimeout is how long a poll waits after the last reply. Measuring from the last reply keeps it
// short when some servers are paused, and long enough when 1,000 handshakes share a few cores.
const replyTimeout = 700 * time.Millisecond

// replyTimeoutSteps divides replyTimeout into consecutive timers. A stall of the polling process then uses up only
// one of them, and does not make the servers look unreachable.
const replyTimeoutSteps = 28

// confirmationDelay exceeds the round trip between two sites.
const confirmationDelay = 150 * time.Millisecond

var errNoReply = errors.New("no reply in time")

// Report is one server's answer to a poll.
type Report struct {
	storagerpc.Status
	// traffic is polled only for a Status.
	traffic listener.Snapshot
	// cell is the whole report of a cell server.
	cell  CellReport
	pings siteprobe.Report
	err   error
}

// pollFunc asks one server.
type pollFunc func(ctx context.Context, server kv.ServerID) Report

func pollStorage(fleet Fleet) pollFunc {
	return func(ctx context.Context, server kv.ServerID) Report {
		status, err := fleet.GetServerStatus(ctx, server)
		return Report{Status: status, err: err}
	}
}

// pollWithTraffic makes both calls at once, so that they share one timeout.
func pollWithTraffic(fleet Fleet) pollFunc {
	return func(ctx context.Context, server kv.ServerID) Report {
		traffic := make(chan listener.Snapshot, 1)
		go func() {
			snapshot, _ := fleet.GetTraffic(ctx, server) // The other call reports an unreachable server.
			traffic <- snapshot
		}()
		report := pollStorage(fleet)(ctx, server)
		report.traffic = <-traffic
		return report
	}
}

// IsAvailable reports whether the server can hold shards.
func (r *Report) IsAvailable() bool {
	return r.err == nil && r.LookupDelay < storagerpc.FloodedLookupDelay && !r.IsDiskStalled
}

// pollServers asks the servers in parallel, and returns a report for each. It stops waiting once
// sufficientCount servers have replied.
func pollServers(ctx context.Context, poll pollFunc, servers []catalog.Server, sufficientCount int) map[kv.ServerID]*Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		server kv.ServerID
		Report
	}
	replies := make(chan reply, len(servers))
	reports := make(map[kv.ServerID]*Report, len(servers))
	for _, server := range servers {
		reports[server.ID] = &Report{err: errNoReply}
		go func() { replies <- reply{server.ID, poll(ctx, server.ID)} }()
	}
	for pendingCount, stepCount := len(servers), 0; pendingCount > 0 && stepCount < replyTimeoutSteps; {
		select {
		case received := <-replies:
			pendingCount, stepCount = pendingCount-1, 0
			if reports[received.server] = &received.Report; received.err == nil {
				if sufficientCount--; sufficientCount == 0 {
					return reports
				}
			}
		case <-time.After(replyTimeout / replyTimeoutSteps):
			stepCount++
		}
	}
	return reports
}

// View is the state of the cluster according to one poll of every server.
type View struct {
	State   *catalog.State
	Reports map[kv.ServerID]*Report
	// Shards is indexed by ShardID.
	Shards []ShardView
}

// ShardView combines what the servers say about one shard.
type ShardView struct {
	// Membership is the newest reported; zero if no member replied.
	Membership shard.Membership
	// Group is that of Membership, or the recorded one if that is newer.
	Group kv.Group
	// leader is the report of the leader with the highest term, or nil.
	leader *shard.ReplicaStatus
	// isServing says, by slot, whether the voter replied and answers reads.
	isServing     [kv.GroupSize]bool
	frozenServers []kv.ServerID
	// recordCount and stripeCount are the highest among the replicas.
	recordCount, stripeCount int
}

// CollectView polls every server of state.
func CollectView(ctx context.Context, fleet Fleet, state *catalog.State) *View {
	return newView(state, pollServers(ctx, pollStorage(fleet), state.Servers, len(state.Servers)))
}

func newView(state *catalog.State, reports map[kv.ServerID]*Report) *View {
	s := &View{State: state, Reports: reports, Shards: make([]ShardView, len(state.Groups))}
	s.visitReplicas(func(server *catalog.Server, replica *shard.ReplicaStatus, view *ShardView) {
		// An abandoned recovery can leave a replica with the version of the group that serves.
		if version := replica.Membership.Version; version > view.Membership.Version || version == view.Membership.Version && replica.Serving {
			view.Membership = replica.Membership
		}
		if replica.Leading && (view.leader == nil || replica.Term > view.leader.Term) {
			view.leader = replica
		}
		if replica.Phase == shard.Frozen {
			view.frozenServers = append(view.frozenServers, server.ID)
		}
		view.recordCount = max(view.recordCount, replica.RecordCount)
		view.stripeCount = max(view.stripeCount, replica.RecordCount-replica.AuxiliaryCount)
	})
	s.visitReplicas(func(server *catalog.Server, replica *shard.ReplicaStatus, view *ShardView) {
		if replica.Serving && replica.ID == view.Membership.Voters[server.Domain].ID {
			view.isServing[server.Domain] = true
		}
	})
	for id := range s.Shards {
		view := &s.Shards[id]
		if view.Group = state.Groups[id]; view.Membership.Version > 0 && view.Membership.Epoch >= view.Group.Epoch {
			view.Group = view.Membership.GetGroup()
		}
	}
	return s
}

func (s *View) visitReplicas(visit func(*catalog.Server, *shard.ReplicaStatus, *ShardView)) {
	for index := range s.State.Servers {
		server := &s.State.Servers[index]
		var replicas []shard.ReplicaStatus
		if reported := s.Reports[server.ID]; reported != nil {
			replicas = reported.Replicas
		}
		for position := range replicas {
			if replica := &replicas[position]; int(replica.Shard) < len(s.Shards) {
				visit(server, replica, &s.Shards[replica.Shard])
			}
		}
	}
}

// CountServing returns the number of members that answer reads.
func (v *ShardView) CountServing() (count int) {
	for _, isServing := range v.isServing {
		if isServing {
			count++
		}
	}
	return count
}

func (v *ShardView) isHealthy() bool {
	return v.CountServing() == kv.GroupSize && v.leader != nil && v.leader.CurrentCount == kv.GroupSize && !v.Membership.IsChanging()
}

// isLagging reports whether all members serve, but the shard has no leader that finds them current.
func (v *ShardView) isLagging() bool {
	return !v.isHealthy() && v.CountServing() == kv.GroupSize && !v.Membership.IsChanging()
}

// confirmLagging polls the members of the lagging shards again, and keeps the second view of each that is then
// healthy. A shard in good order lags for a round trip whenever its leader changes or resumes its heartbeats,
// and among many shards some always do.
func (s *View) confirmLagging(ctx context.Context, fleet Fleet) {
	isMember := map[kv.ServerID]bool{}
	for id := range s.Shards {
		if view := &s.Shards[id]; view.isLagging() {
			for _, server := range view.Group.Servers {
				isMember[server] = true
			}
		}
	}
	if len(isMember) == 0 || timeutil.Sleep(ctx, confirmationDelay) != nil {
		return
	}
	members := slices.DeleteFunc(slices.Clone(s.State.Servers), func(server catalog.Server) bool { return !isMember[server.ID] })
	for id, view := range newView(s.State, pollServers(ctx, pollStorage(fleet), members, len(members))).Shards {
		if s.Shards[id].isLagging() && view.isHealthy() {
			s.Shards[id] = view
		}
	}
}

// HasMember includes a learner and an outgoing member.
func (v *ShardView) HasMember(server kv.ServerID) bool {
	return slices.Contains(v.Group.Servers[:], server) || v.Membership.Learner.Server == server || v.Membership.Outgoing.Server == server
}

// ListNewGroups returns the groups whose epoch exceeds the recorded one.
func (s *View) ListNewGroups() map[kv.ShardID]kv.Group {
	groups := map[kv.ShardID]kv.Group{}
	for id, view := range s.Shards {
		if view.Group.Epoch > s.State.Groups[id].Epoch {
			groups[kv.ShardID(id)] = view.Group
		}
	}
	return groups
}

// PlanMoves returns the moves that remain after those in progress: the ones that a membership shows,
// and started. Servers that are draining or in dead give up their slots.
func (s *View) PlanMoves(planner *placement.Planner, dead map[kv.ServerID]bool, started []placement.Move) []placement.Move {
	servers := make([]placement.Server, len(s.State.Servers))
	for index, server := range s.State.Servers {
		report := s.Reports[server.ID]
		servers[index] = placement.Server{
			ID: server.ID, Domain: server.Domain, Replaces: server.Replaces,
			IsExcluded: server.IsDraining || dead[server.ID], IsFrozen: !report.IsAvailable(),
			IsFull: report.DiskPressure != shard.PressureNone || report.IsShortOfMemory,
		}
	}
	groups := make([]kv.Group, len(s.Shards))
	for id, view := range s.Shards {
		groups[id] = view.Group
	}
	for _, move := range started {
		groups[move.Shard].Servers[move.Slot] = move.To
	}
	for id, view := range s.Shards {
		if learner := view.Membership.Learner; learner.ID != 0 && view.Membership.ChangingSlot < kv.GroupSize {
			groups[id].Servers[view.Membership.ChangingSlot] = learner.Server
		}
	}
	// The slots of a replaced server wait for its replacement to start, unless that counts as dead, or another replacement runs.
	hasRunningReplacement := func(id kv.ServerID) bool {
		return slices.ContainsFunc(servers, func(other placement.Server) bool { return other.Replaces == id && !other.IsFrozen && !other.IsExcluded })
	}
	for _, replacement := range servers {
		if replacement.Replaces != 0 && replacement.IsFrozen && !replacement.IsExcluded && !hasRunningReplacement(replacement.Replaces) {
			if index := slices.IndexFunc(servers, func(server placement.Server) bool { return server.ID == replacement.Replaces }); index >= 0 {
				servers[index].IsExcluded, servers[index].IsFrozen = false, true
			}
		}
	}
	moves := planner.PlanMoves(servers, groups, s.State.GroupsPerServer)
	if !s.hasRecentEvacuation() {
		return moves
	}
	// An attack may still be under way, and a flapping server must not get its shards back only to lose them again.
	return slices.DeleteFunc(moves, func(move placement.Move) bool {
		from := s.State.FindServer(move.From)
		return from != nil && !from.IsDraining && !dead[move.From]
	})
}

func (s *View) hasRecentEvacuation() bool {
	for _, report := range s.Reports {
		if report.HasRecentEvacuation {
			return true
		}
	}
	return false
}

// IsDeactivated reports whether the deactivation of a retired cell group has committed in each of its shards, and no leader can activate it.
func (s *View) IsDeactivated(group catalog.CellGroup) bool {
	isConfirmed := map[kv.ShardID]bool{}
	s.visitReplicas(func(_ *catalog.Server, replica *shard.ReplicaStatus, _ *ShardView) {
		if group.HasShard(replica.Shard) && replica.HasDeactivated(group.Epoch, group.Since) {
			isConfirmed[replica.Shard] = true
		}
	})
	return len(isConfirmed) == group.CountShards()
}
