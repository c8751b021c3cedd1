package celllease

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

const (
	// catalogDelay is the time of one read or change of the catalog in the core.
	catalogDelay = 20 * time.Millisecond
	// coreSite is the site of the core. Each cell's site is its number.
	coreSite = 0
)

// fleet runs a node on each server, and a catalog. It stands for the leaders of the shards, whose entries wait for every listed group that is
// not suspended, and that is slow or has no quorum in reach of the core.
type fleet struct {
	*event.Scheduler
	t       *testing.T
	tuning  Tuning
	plan    Plan
	servers []*testServer
	// roundTrips holds that of each site to the core. Messages between cells pass the core's site.
	roundTrips []time.Duration
	cutOff     map[int]bool
	slow       map[Members]bool
	// blockedSince holds the generations for which entries wait.
	blockedSince map[kv.Generation]time.Duration
	// longestBlock is the longest such wait so far.
	longestBlock time.Duration
	// revokerID leads the catalog, and leaderID the other shards. isLeaderCutOff drops the messages between the two.
	revokerID, leaderID kv.ServerID
	isLeaderCutOff      bool
	format              kv.Format
}

type testServer struct {
	*fleet
	id      kv.ServerID
	site    int
	node    *Node
	process *event.Process
	flushID int
	// receivedCount counts its messages.
	receivedCount int
}

// newFleet starts a core of coreSize servers, and a cell of cellSize at each of roundTrips.
func newFleet(t *testing.T, coreSize, cellSize int, roundTrips ...time.Duration) *fleet {
	f := &fleet{
		Scheduler: event.NewScheduler(1), t: t, tuning: GetDefaultTuning(), roundTrips: append([]time.Duration{0}, roundTrips...),
		plan: Plan{CatalogVersion: 1, Metadata: Members{1, 2, 3, 4, 5}}, cutOff: map[int]bool{}, slow: map[Members]bool{},
		blockedSince: map[kv.Generation]time.Duration{}, revokerID: 1, leaderID: 2, format: kv.LatestFormat,
	}
	addServer := func(site int) kv.ServerID {
		f.servers = append(f.servers, &testServer{fleet: f, id: kv.ServerID(len(f.servers) + 1), site: site})
		return kv.ServerID(len(f.servers))
	}
	for range coreSize {
		f.plan.Core = append(f.plan.Core, addServer(coreSite))
	}
	for index := range len(roundTrips) * cellSize / kv.GroupSize {
		f.plan.MaxGeneration++
		group := Group{Group: kv.Group{Epoch: f.plan.MaxGeneration}, Cell: 1 + index*kv.GroupSize/cellSize, MayWitness: true}
		for slot := range group.Servers {
			group.Servers[slot] = addServer(group.Cell)
		}
		f.plan.Groups = append(f.plan.Groups, group)
	}
	for _, s := range f.servers {
		s.start()
	}
	f.watchGates()
	f.runFor(12 * time.Second)
	return f
}

func (f *fleet) runFor(duration time.Duration) {
	for deadline, hasEvent := f.Now()+duration, true; hasEvent; {
		hasEvent = f.Step(deadline)
	}
}

// runUntil returns the time that passed before isDone.
func (f *fleet) runUntil(timeout time.Duration, isDone func() bool) time.Duration {
	f.t.Helper()
	startedAt := f.Now()
	for !isDone() {
		require.Less(f.t, f.Now()-startedAt, timeout, "the condition does not hold within the timeout")
		f.runFor(10 * time.Millisecond)
	}
	return f.Now() - startedAt
}

func (f *fleet) getServer(id kv.ServerID) *testServer { return f.servers[id-1] }

func (s *testServer) isInReach() bool {
	return !s.cutOff[s.site] && !s.cutOff[coreSite] && !s.process.IsKilled() && !s.process.IsPaused()
}

func (f *fleet) watchGates() {
	var overdue []kv.Generation
	blockedSince := map[kv.Generation]time.Duration{}
	for _, group := range f.plan.Groups {
		inReach := slices.DeleteFunc(slices.Clone(group.Servers[:]), func(id kv.ServerID) bool { return !f.getServer(id).isInReach() })
		if len(inReach) >= kv.Quorum && !f.slow[group.Servers] || f.plan.IsSuspended(group.Servers) && !f.plan.isRevoked(group.Epoch) {
			continue
		}
		since, isKnown := f.blockedSince[group.Epoch]
		if !isKnown {
			since = f.Now()
		}
		blockedSince[group.Epoch], f.longestBlock = since, max(f.longestBlock, f.Now()-since)
		if f.Now()-since >= f.tuning.GateTimeout {
			overdue = append(overdue, group.Epoch)
		}
	}
	f.blockedSince = blockedSince
	leader := f.getServer(f.leaderID)
	leader.process.Run(func() { leader.node.ReportGates(overdue) })
	f.After(f.tuning.GetTickInterval(), f.watchGates)
}

// applyChange does what the catalog does, and checks that no ended generation has a lease.
func (f *fleet) applyChange(change *Change) {
	next, ended := f.plan.Apply(change)
	if next.Version == f.plan.Version {
		return
	}
	f.plan.State, f.plan.CatalogVersion, f.plan.Groups = next, next.Version, slices.Clone(f.plan.Groups)
	for _, generation := range ended {
		group := f.plan.findGroup(generation)
		require.Zero(f.t, f.countLeases(*group), "generation %d has ended", generation)
		f.plan.MaxGeneration++
		group.Epoch = f.plan.MaxGeneration
	}
}

func (f *fleet) countLeases(group Group) (count int) {
	for _, id := range group.Servers {
		if f.getServer(id).node.GetExpiry(group.Epoch) > f.Now() {
			count++
		}
	}
	return count
}

// isServing reports whether each group of the cell at site is listed and has a quorum with leases.
func (f *fleet) isServing(site int) bool {
	return !slices.ContainsFunc(f.plan.Groups, func(group Group) bool {
		return group.Cell == site && (f.plan.IsSuspended(group.Servers) || f.countLeases(group) < kv.Quorum)
	})
}

// requireNoLapse requires that every running server of a cell has held its lease all the time, except at the given sites.
func (f *fleet) requireNoLapse(exceptedSites ...int) {
	f.t.Helper()
	for _, group := range f.plan.Groups {
		for _, id := range group.Servers {
			if s := f.getServer(id); !slices.Contains(exceptedSites, s.site) && !s.process.IsPaused() && !s.process.IsKilled() {
				require.Zero(f.t, s.node.Counters.Lapses.Load(), "lapses of server %d", id)
				require.Greater(f.t, s.node.GetExpiry(group.Epoch), f.Now(), "expiry at server %d", id)
			}
		}
	}
}

func (s *testServer) start() {
	s.process = s.NewProcess()
	options := Options{
		Server: s.id, Send: s.send, Now: s.Now, Random: rand.New(rand.NewPCG(s.Random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler), Tuning: s.tuning,
		OnCatalogVersion: func(kv.CatalogVersion) { s.readCatalog(s.node.SetPlan) },
		GetFormat:        func() kv.Format { return s.format },
		Submit: func(change *Change) {
			s.After(catalogDelay, func() { s.applyChange(change) })
			s.process.After(catalogDelay, func() { s.readCatalog(s.node.SetPlan) })
		},
	}
	if s.site == coreSite {
		options.IsRevoker = func() bool { return s.id == s.revokerID }
	}
	s.node = New(options)
	s.node.SetPlan(s.plan)
	s.readCatalog(s.node.ConfirmPlan)
	s.flush()
}

func (s *testServer) readCatalog(install func(Plan)) {
	s.process.After(catalogDelay+s.roundTrips[s.site], func() {
		if s.site == coreSite || s.isInReach() && s.getServer(s.revokerID).isInReach() {
			install(s.plan)
			s.flush()
		}
	})
}

func (s *testServer) flush() {
	s.flushID++
	if next, id := s.node.Flush(), s.flushID; next != never {
		s.process.After(next-s.Now(), func() {
			if id == s.flushID {
				s.flush()
			}
		})
	}
}

func (s *testServer) send(to kv.ServerID, payload []byte) {
	if s.isLeaderCutOff && (s.id == s.leaderID && to == s.revokerID || s.id == s.revokerID && to == s.leaderID) {
		return
	}
	receiver, delay := s.getServer(to), time.Millisecond
	if receiver.site != s.site {
		delay += min(s.roundTrips[s.site]+s.roundTrips[receiver.site], slices.Max(s.roundTrips)) / 2
	}
	s.After(delay, func() {
		if receiver.site == s.site || !s.cutOff[s.site] && !s.cutOff[receiver.site] {
			receiver.process.Run(func() {
				receiver.receivedCount++
				if err := receiver.node.Receive(s.id, payload); err != nil {
					s.t.Fatal(err)
				}
			})
		}
	})
}

// listSite returns the servers of a site.
func (f *fleet) listSite(site int) []*testServer {
	return slices.DeleteFunc(slices.Clone(f.servers), func(s *testServer) bool { return s.site != site })
}
