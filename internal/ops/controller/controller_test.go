package controller

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

const (
	testDeadTimeout = 5 * time.Minute
	rebuildDuration = 10 * time.Second
)

// stuckLearner never finishes. The leader replaces it by any waiting server.
var stuckLearner = shard.Member{ID: 1000, Server: 1}

// fakeFleet is a cluster whose rebuilds take rebuildDuration. Tests run in a synctest bubble.
type fakeFleet struct {
	*testing.T
	store   *kvtest.Store
	catalog *catalog.Catalog

	// mutex guards the fields below.
	mutex                        sync.Mutex
	memberships                  []shard.Membership
	paused, flooded              map[kv.ServerID]bool
	moveCount, maxChangingShards int
	// ignoredCount is the number of further Adopt requests that have no effect.
	ignoredCount int
	// hasStuckServer makes stuckLearner join a shard after each move.
	hasStuckServer bool
	// stuckReceiver never finishes a rebuild.
	stuckReceiver kv.ServerID
}

func runWithFleet(t *testing.T, serverCount int, test func(*fakeFleet)) {
	synctest.Test(t, func(t *testing.T) {
		genesis := catalogtest.NewGenesis(t, serverCount)
		f := &fakeFleet{T: t, store: kvtest.NewStore(genesis.ShardCount, update.Evaluate), paused: map[kv.ServerID]bool{}, flooded: map[kv.ServerID]bool{}}
		f.catalog = catalog.NewCatalog(f.store, catalog.NewCache(genesis), catalog.Options{DisableSharing: true})
		for _, group := range genesis.Groups {
			membership := shard.Membership{Version: 1}
			for slot, server := range group.Servers {
				membership.Voters[slot] = shard.Member{ID: shard.RaftID(server), Server: server}
			}
			f.memberships = append(f.memberships, membership)
		}
		options := Options{DeadTimeout: testDeadTimeout, Logger: slog.New(slog.DiscardHandler)}
		go NewController(f, f.catalog, f.store, options).Run(t.Context())
		test(f)
	})
}

func (f *fakeFleet) setFault(faults map[kv.ServerID]bool, isSet bool, servers ...kv.ServerID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range servers {
		faults[server] = isSet
	}
}

func (f *fakeFleet) GetServerStatus(ctx context.Context, server kv.ServerID) (storagerpc.Status, error) {
	status, isPaused := f.describeServer(server)
	if isPaused {
		<-ctx.Done()
		return storagerpc.Status{}, ctx.Err()
	}
	return status, nil
}

func (f *fakeFleet) describeServer(server kv.ServerID) (status storagerpc.Status, isPaused bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status.RoundTrips = map[kv.ServerID]time.Duration{}
	if f.flooded[server] {
		status.LookupDelay = time.Second
	}
	for id, membership := range f.memberships {
		replica := shard.ReplicaStatus{Shard: kv.ShardID(id), ID: shard.RaftID(server), Membership: membership}
		group := membership.GetGroup()
		running := slices.DeleteFunc(group.Servers[:], func(member kv.ServerID) bool { return f.paused[member] })
		for _, member := range running {
			status.RoundTrips[member] = time.Millisecond
		}
		switch {
		case slices.Contains(running, server):
			replica.Phase, replica.Serving, replica.RecordCount = shard.Following, true, 100
			replica.Leader, replica.Leading, replica.CurrentCount = running[0], running[0] == server, len(running)
		case membership.Learner.Server == server && server == f.stuckReceiver:
			replica.Phase = shard.Rebuilding
		case membership.Learner.Server == server:
			replica.Phase, replica.RebuiltCount, status.RebuildRate = shard.Rebuilding, 40, 10
		default:
			continue
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status, f.paused[server]
}

func (f *fakeFleet) Adopt(_ context.Context, server kv.ServerID, request storagerpc.AdoptRequest) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ignoredCount--; f.ignoredCount >= 0 {
		return nil
	}
	membership := &f.memberships[request.Shard]
	if membership.IsChanging() && membership.Learner != stuckLearner {
		f.Errorf("shard %d is adopted during another move", request.Shard)
	}
	if !request.HasQuorum {
		f.Errorf("shard %d is adopted without HasQuorum", request.Shard)
	}
	membership.Version++
	membership.Learner, membership.ChangingSlot = shard.Member{ID: shard.RaftID(server), Server: server}, f.catalog.GetState().FindServer(server).Domain
	f.moveCount++
	f.maxChangingShards = max(f.maxChangingShards, len(slices.DeleteFunc(slices.Clone(f.memberships), func(m shard.Membership) bool { return !m.IsChanging() })))
	if server == f.stuckReceiver {
		return nil
	}
	time.AfterFunc(rebuildDuration, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		membership.Version++
		membership.Epoch++
		membership.Voters[membership.ChangingSlot], membership.Learner = membership.Learner, shard.Member{}
		if f.hasStuckServer {
			membership.Learner, membership.ChangingSlot = stuckLearner, 0
		}
	})
	return nil
}

func (f *fakeFleet) requireMovesAfter(duration time.Duration, expected int) {
	f.Helper()
	time.Sleep(duration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.moveCount != expected || f.maxChangingShards > 4 {
		f.Fatalf("%d moves, %d at once, expected %d and at most 4", f.moveCount, f.maxChangingShards, expected)
	}
}

func (f *fakeFleet) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fakeFleet) getStatus() *clusterstatus.Status {
	return clusterstatus.GetStatus(f.Context(), f, f.catalog, clusterstatus.Observer{})
}

func TestStatus(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		if status := f.getStatus(); !status.Healthy || status.StripeCount != 1000 || status.Servers[0].State != clusterstatus.ServerUp {
			f.Fatalf("status = %+v, expected healthy", status)
		}
		for pausedCount := 1; pausedCount <= 3; pausedCount++ {
			f.setFault(f.paused, true, kv.ServerID(pausedCount))
			start := time.Now()
			status := f.getStatus()
			counts := []int{status.DegradedCount, status.AtRiskCount, status.UnavailableCount}
			if status.Healthy || counts[pausedCount-1] != 11 || status.Servers[0].State != clusterstatus.ServerUnreachable || time.Since(start) > time.Second {
				f.Errorf("%d paused: status = %+v after %v", pausedCount, status, time.Since(start))
			}
		}
	})
}

func TestAddedServerTakesItsShare(t *testing.T) {
	runWithFleet(t, 20, func(f *fakeFleet) {
		f.setFault(f.paused, true, 21)
		f.requireSuccess(f.catalog.AddServer(f.Context(), catalog.Server{ID: 21, Peer: "192.0.2.1:1"}))
		f.requireMovesAfter(time.Minute, 0)
		f.mutex.Lock()
		f.ignoredCount = 6
		f.mutex.Unlock()
		f.setFault(f.paused, false, 21)
		f.requireMovesAfter(5*time.Second, 4)
		if status := f.getStatus(); status.Healthy || status.PendingMoveCount != 4 || *status.Rebuild.SecondsLeft != 24 || status.Servers[20].State != clusterstatus.ServerRebuilding {
			f.Errorf("status = %+v with rebuild %+v, expected 4 moves due and 24 s left", status, status.Rebuild)
		}
		f.requireMovesAfter(time.Hour, 8)
		if shards := f.catalog.GetState().ListShards(21); len(shards) != 8 || !f.getStatus().Healthy {
			f.Errorf("recorded shards of the new server = %v, expected 8 and a healthy cluster", shards)
		}
	})
}

// replaceServer2 returns the shards that server 2 still has after five minutes.
func (f *fakeFleet) replaceServer2() []kv.ShardID {
	f.requireSuccess(f.catalog.AddServer(f.Context(), catalog.Server{ID: 7, Domain: 1, Peer: "192.0.2.1:1", Replaces: 2}))
	time.Sleep(5 * time.Minute)
	return f.catalog.GetState().ListShards(2)
}

// A receiver would still wait to join after its server has been drained.
func TestNoMoveWaitsBehindARebuild(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		f.mutex.Lock()
		for id := range f.memberships {
			f.memberships[id].Learner = stuckLearner
		}
		f.mutex.Unlock()
		f.requireSuccess(f.catalog.AddServer(f.Context(), catalog.Server{ID: 6, Domain: 1, Peer: "192.0.2.1:1"}))
		f.requireMovesAfter(time.Minute, 0)
	})
}

func TestStuckReceiverLeavesTheBudgetToOtherMoves(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		f.mutex.Lock()
		f.stuckReceiver = 6
		f.mutex.Unlock()
		f.requireSuccess(f.catalog.AddServer(f.Context(), catalog.Server{ID: 6, Peer: "192.0.2.2:1", Replaces: 1}))
		f.requireMovesAfter(time.Minute, maxMovesPerReceiver)
		if shards := f.replaceServer2(); len(shards) != maxMovesPerReceiver {
			f.Errorf("shards of the replaced server = %v, expected only the %d of the stuck moves", shards, maxMovesPerReceiver)
		}
	})
}

func TestFinishedMoveDoesNotWaitForTheNextLearner(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		f.mutex.Lock()
		f.hasStuckServer = true
		f.mutex.Unlock()
		if shards := f.replaceServer2(); len(shards) > 0 {
			f.Errorf("shards of the replaced server = %v, expected none", shards)
		}
	})
}

func TestReplacementWaitsForItsServer(t *testing.T) {
	runWithFleet(t, 20, func(f *fakeFleet) {
		expected := f.catalog.GetState().ListShards(1)
		f.setFault(f.paused, true, 1, 21)
		f.requireSuccess(f.catalog.AddServer(f.Context(), catalog.Server{ID: 21, Peer: "192.0.2.1:1", Replaces: 1}))
		f.requireMovesAfter(time.Minute, 0)
		f.setFault(f.paused, false, 21)
		f.requireSuccess(f.catalog.SetDraining(f.Context(), 1, true))
		f.requireSuccess(WaitForServerDrains(f.Context(), f, f.catalog, []kv.ServerID{1}, nil))
		f.requireSuccess(f.catalog.RemoveServer(f.Context(), 1))
		f.requireMovesAfter(time.Hour, len(expected))
		if state := f.catalog.GetState(); !slices.Equal(state.ListShards(21), expected) || !state.IsServerRemoved(1) || state.Datagram.MinGeneration != 1 {
			f.Errorf("state = %+v, expected server 21 in place of 1 and a completed rotation", state)
		}
	})
}

func TestSlotsLeaveADeadOrFloodedServer(t *testing.T) {
	for _, isFlooded := range []bool{false, true} {
		runWithFleet(t, 20, func(f *fakeFleet) {
			shardCount, faults := len(f.catalog.GetState().ListShards(3)), f.paused
			if isFlooded {
				faults = f.flooded
			}
			f.setFault(faults, true, 3)
			f.requireMovesAfter(testDeadTimeout-time.Second, 0)
			f.requireMovesAfter(testDeadTimeout, shardCount)
			if !f.getStatus().Healthy {
				f.Error("the cluster is not healthy after the evacuation")
			}
			f.setFault(faults, false, 3)
			f.requireMovesAfter(testDeadTimeout, 2*shardCount)
		})
	}
}

func TestNoMovesAfterALargeFailure(t *testing.T) {
	for _, servers := range [][]kv.ServerID{{1, 2, 6, 7, 3, 8}, {1, 6, 11}} {
		runWithFleet(t, 20, func(f *fakeFleet) {
			f.setFault(f.paused, true, servers...)
			f.requireMovesAfter(3*testDeadTimeout, 0)
		})
	}
}

func TestCatalogMaintenance(t *testing.T) {
	runWithFleet(t, 5, func(f *fakeFleet) {
		apex := catalogtest.ParseName(f, "test.")
		content := zonetest.Load(f, "test. 60 SOA ns.test. hostmaster.test. 7 2 3 4 5\ntest. 60 NS ns.example.\n", 0)
		staged, err := f.catalog.StageZone(f.Context(), apex, false)
		f.requireSuccess(err)
		key := f.catalog.GetState().MakeKey(staged.ID, []byte(apex))
		f.store.Write(f.Context(), kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, Data: content.Values[string(apex)]})
		f.requireSuccess(staged.Commit(f.Context(), zone.Layout{Apex: []byte(apex)}, nil))
		abandoned, err := f.catalog.StageZone(f.Context(), apex, true)
		f.requireSuccess(err)
		time.Sleep(catalog.ReservationTimeout + 5*time.Second)
		state := f.catalog.GetState()
		if soa := state.FindZone(apex).SOA; soa == nil || soa.GetSerial(0) != 7 || !state.IsZoneDead(abandoned.ID) {
			f.Errorf("SOA = %+v with stagings %v, expected serial 7 and none", soa, state.Stagings)
		}
		location, err := clusterstatus.Locate(f.Context(), f, f.store, f.catalog, apex)
		if err != nil || location.Shard != key.Shard(state.ShardCount) || location.Nodes != state.Groups[location.Shard].Servers {
			f.Errorf("Locate = %+v, %v", location, err)
		}
		if _, err := clusterstatus.Locate(f.Context(), f, f.store, f.catalog, catalogtest.ParseName(f, "other.")); !errors.Is(err, catalog.ErrNotFound) {
			f.Errorf("Locate outside every zone: error = %v", err)
		}
	})
}

func (*fakeFleet) ListGateways(context.Context) []presence.Report { return nil }

func (*fakeFleet) GetCellReport(context.Context, kv.ServerID) (clusterstatus.CellReport, error) {
	return clusterstatus.CellReport{}, nil
}

func (*fakeFleet) GetTraffic(context.Context, kv.ServerID) (listener.Snapshot, error) {
	return listener.Snapshot{}, nil
}

func (*fakeFleet) GetPingReport(context.Context, kv.ServerID) (siteprobe.Report, error) {
	return siteprobe.Report{}, nil
}

func (*fakeFleet) GetAuditReport(context.Context, kv.ServerID) (audit.Report, error) {
	return audit.Report{}, nil
}

func (*fakeFleet) ListServices(context.Context) []singleton.State { return nil }

func (*fakeFleet) GetZoneReport(context.Context, kv.ServerID) (zonemonitor.Report, error) {
	return zonemonitor.Report{}, nil
}

func (*fakeFleet) ProbeNeighbor(context.Context, kv.ServerID, kv.ServerID) (bool, error) {
	return false, errors.ErrUnsupported
}
