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
	servicePollInterval   = 500 * time.Millisecond
	serviceUpdateInterval = 100 * time.Millisecond
	// exchangePeriod is the time in which members that become eligible together learn each other's states.
	exchangePeriod = 2 * (servicePollInterval + serviceUpdateInterval)
	// maxServiceStateAge is the silence after which a member's services move.
	maxServiceStateAge = 2 * time.Second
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
		states, err := kvclient.Call(callContext, s.Routes, group.Servers[slot], servicesMethod, struct{}{})
		cancel()
		if err == nil {
			s.mutex.Lock()
			s.replies[slot] = serviceReply{group.Servers[slot], states, time.Now()}
			s.mutex.Unlock()
		}
	}
}

// mergeRepliesLocked returns the states from the members themselves, and those that they have passed on.
func (s *Services) mergeRepliesLocked() (direct, indirect serviceStates) {
	direct, indirect = serviceStates{}, serviceStates{}
	for _, reply := range s.replies {
		if time.Since(reply.receivedAt) < maxServiceStateAge {
			direct[reply.server] = reply.states[reply.server]
			maps.Copy(indirect, reply.states)
		}
	}
	return direct, indirect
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
		maps.Copy(known, direct)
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
