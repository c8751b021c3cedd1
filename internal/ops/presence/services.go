package presence

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	servicePollInterval   = 250 * time.Millisecond
	serviceUpdateInterval = 100 * time.Millisecond
	// exchangePeriod is the time in which members that become eligible together learn each other's states.
	exchangePeriod = 1200 * time.Millisecond
	// maxServiceStateAge is the silence after which a member's services move.
	maxServiceStateAge = 2 * time.Second
	// A member is silent once its reply is older than silenceTimeout plus the duration of that call.
	silenceTimeout = 3 * servicePollInterval
)

// serviceStates holds the states of a member's services, and those that it has from the other members directly.
type serviceStates map[kv.ServerID][]singleton.State

var servicesMethod = transport.Method[struct{}, serviceStates]{Name: "presence.services", Roles: pki.AllRoles}

// ListRunningServices returns the state of each instance that runs on a reachable member of the metadata group.
func ListRunningServices(ctx context.Context, routes *kvclient.Routes) (running []singleton.State) {
	group, _ := routes.GetGroup(kv.CatalogShard)
	for slot, states := range callMetadataGroup(ctx, routes, servicesMethod, struct{}{}, listTimeout) {
		running = append(running, states[group.Servers[slot]]...)
	}
	return slices.DeleteFunc(running, func(state singleton.State) bool { return !state.IsRunning })
}

// Services runs background services on the members of the metadata group. The zero value of its unexported fields is valid.
type Services struct {
	Server   kv.ServerID
	Routes   *kvclient.Routes
	Services []*singleton.Service
	// IsLeader reports whether this server leads the metadata group.
	IsLeader func() bool
	// IsDemoted, unless nil, reports whether this server is much slower than the other members, which then run the services.
	IsDemoted func() bool

	// mutex guards the fields below.
	mutex         sync.Mutex
	replies       [kv.GroupSize]serviceReply
	isEligible    bool
	eligibleSince time.Time
}

type serviceReply struct {
	server     kv.ServerID
	states     serviceStates
	receivedAt time.Time
	duration   time.Duration
}

func (r *serviceReply) isOverdue(now time.Time) bool {
	return now.Sub(r.receivedAt) >= silenceTimeout+r.duration
}

// Run returns when ctx is done and every service has ended.
func (s *Services) Run(ctx context.Context, peer *transport.Peer) {
	transport.Handle(peer, servicesMethod, s.handlePoll)
	var pollers sync.WaitGroup
	for slot := range s.replies {
		pollers.Go(func() { s.pollMember(ctx, slot) })
	}
	for timeutil.Sleep(ctx, serviceUpdateInterval) == nil {
		view := s.buildView()
		for _, service := range s.Services {
			service.Update(ctx, view)
		}
	}
	pollers.Wait()
	for _, service := range s.Services {
		service.Wait()
	}
}

func (s *Services) pollMember(ctx context.Context, slot int) {
	for err := ctx.Err(); err == nil; err = timeutil.Sleep(ctx, servicePollInterval) {
		group, _ := s.Routes.GetGroup(kv.CatalogShard)
		if group.Servers[slot] == s.Server || !slices.Contains(group.Servers[:], s.Server) {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, maxServiceStateAge)
		startedAt := time.Now()
		states, err := kvclient.Call(callContext, s.Routes, group.Servers[slot], servicesMethod, struct{}{})
		cancel()
		if err == nil {
			s.mutex.Lock()
			s.replies[slot] = serviceReply{group.Servers[slot], states, time.Now(), time.Since(startedAt)}
			s.mutex.Unlock()
		}
	}
}

// mergeRepliesLocked returns the states from the members themselves, and those that they have passed on. A state is
// silent only if this server hears from a quorum, and no member of that quorum hears from the state's member.
func (s *Services) mergeRepliesLocked() (direct, indirect serviceStates) {
	direct, indirect = serviceStates{}, serviceStates{}
	now, heardCount := time.Now(), 1
	for _, reply := range s.replies {
		if !reply.isOverdue(now) {
			heardCount++
		}
	}
	for _, reply := range s.replies {
		if now.Sub(reply.receivedAt) >= maxServiceStateAge {
			continue
		}
		isSilent := reply.isOverdue(now) && heardCount >= kv.Quorum
		direct[reply.server] = markSilent(reply.states[reply.server], isSilent)
		for server, states := range reply.states {
			if !isHeard(indirect[server]) {
				indirect[server] = markSilent(states, isSilent || !isHeard(states))
			}
		}
	}
	return direct, indirect
}

func isHeard(states []singleton.State) bool { return len(states) > 0 && !states[0].IsSilent }

// markSilent returns a copy of states with that IsSilent.
func markSilent(states []singleton.State, isSilent bool) []singleton.State {
	states = slices.Clone(states)
	for index := range states {
		states[index].IsSilent = isSilent
	}
	return states
}

func (s *Services) handlePoll(context.Context, struct{}) (serviceStates, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	states, _ := s.mergeRepliesLocked()
	if s.isEligible {
		for _, service := range s.Services {
			states[s.Server] = append(states[s.Server], service.GetState())
		}
	}
	return states, nil
}

func (s *Services) buildView() singleton.View {
	group, _ := s.Routes.GetGroup(kv.CatalogShard)
	isLeader := s.IsLeader()
	view := singleton.View{Member: uint32(s.Server), IsPreferred: isLeader, IsEligible: isLeader}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(group.Servers[:], s.Server) {
		// The states that are passed on keep one broken link from starting a second instance.
		direct, known := s.mergeRepliesLocked()
		for server, states := range direct {
			known[server] = markSilent(states, !isHeard(known[server]))
		}
		delete(known, s.Server)
		view.Others = slices.Concat(slices.Collect(maps.Values(known))...)
		view.IsEligible = isLeader || 1+len(direct) >= kv.Quorum
		view.IsIsolated = !view.IsEligible
		if s.IsDemoted != nil && s.IsDemoted() && len(view.Others) > 0 {
			view.IsEligible = false
		}
	}
	if view.IsEligible && !s.isEligible {
		s.eligibleSince = time.Now()
	}
	s.isEligible, view.IsNew = view.IsEligible, time.Since(s.eligibleSince) < exchangePeriod
	return view
}
