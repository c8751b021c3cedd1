package controller

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const (
	cellName       = "cell1"
	cellShardCount = 120
	fillDuration   = time.Second
	testShardBytes = 1 << 20
	// firstCellServer is in the first failure domain, as is every fifth server after it.
	firstCellServer kv.ServerID = 6
)

// serverFault describes a server of a fakeCell. The zero value has no fault.
type serverFault struct {
	isPaused, isFlooded, isCutOffFromCore, lacksMemory bool
	// maxDelay bounds the random delay of each reply.
	maxDelay time.Duration
}

type serverShard struct {
	server kv.ServerID
	shard  kv.ShardID
}

// fakeCell is a cluster with one cell, whose servers fill a shard in fillDuration. Tests run in a synctest bubble.
type fakeCell struct {
	Fleet
	t       *testing.T
	catalog *catalog.Catalog

	// mutex guards the fields below.
	mutex    sync.Mutex
	random   *rand.Rand
	faults   map[kv.ServerID]serverFault
	filledAt map[serverShard]time.Time
	// fillCount counts the shards that servers have gained since the start.
	fillCount int
	// blocksDeactivation keeps the retired generations active in the logs.
	blocksDeactivation bool
}

func runWithCell(t *testing.T, size int, test func(*fakeCell)) {
	synctest.Test(t, func(t *testing.T) {
		described := catalogtest.DescribeGenesis(kv.GroupSize, size)
		described.Placement.ShardCount = cellShardCount
		genesis, err := catalog.NewGenesis(described)
		require.NoError(t, err)
		store := kvtest.NewStore(cellShardCount, catalog.Evaluate)
		f := &fakeCell{
			t: t, catalog: catalog.NewCatalog(store, catalog.NewCache(genesis), catalog.Options{DisableSharing: true}),
			random: rand.New(rand.NewPCG(1, 2)), faults: map[kv.ServerID]serverFault{},
		}
		f.catalog.GetCache().Subscribe(f.applyCatalog)
		options := Options{DeadTimeout: testDeadTimeout, Logger: slog.New(slog.DiscardHandler)}
		go (&cellSupervisor{fleet: f, catalog: f.catalog, store: store, options: options}).run(t.Context())
		f.runFor(10 * time.Second)
		f.takeFillCount()
		test(f)
	})
}

// applyCatalog starts the fills, and checks that no front end is routed to a new group before a quorum of it is filled.
func (f *fakeCell) applyCatalog(state *catalog.State) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.filledAt
	f.filledAt = map[serverShard]time.Time{}
	for _, server := range state.ListAllServers() {
		for id := range state.ListCellGroups(server.ID) {
			filledAt, isKnown := previous[serverShard{server.ID, id}]
			if !isKnown {
				filledAt = time.Now().Add(fillDuration)
				f.fillCount++
			}
			f.filledAt[serverShard{server.ID, id}] = filledAt
		}
	}
	cell := state.FindCell(cellName)
	for id := kv.ShardID(1); cell != nil && id <= cellShardCount; id++ {
		serving, isServed := cell.FindGroup(id, catalog.CellServing)
		if _, hasPredecessor := cell.FindGroup(id, catalog.CellLeaving); isServed && hasPredecessor {
			for _, server := range serving.Servers {
				if f.filledAt[serverShard{server, id}].After(time.Now()) {
					f.t.Errorf("shard %d is read from server %d before its fill has ended", id, server)
				}
			}
		}
	}
}

func (f *fakeCell) runFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (f *fakeCell) getCell() *catalog.Cell { return f.catalog.GetState().FindCell(cellName) }

func (f *fakeCell) takeFillCount() (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, f.fillCount = f.fillCount, 0
	return count
}

func (f *fakeCell) setFault(fault serverFault, servers ...kv.ServerID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range servers {
		f.faults[server] = fault
	}
}

func (f *fakeCell) listDomain(slot kv.Slot) (servers []kv.ServerID) {
	for _, server := range f.getCell().Servers {
		if server.Domain == slot {
			servers = append(servers, server.ID)
		}
	}
	return servers
}

func (f *fakeCell) countShards(servers ...kv.ServerID) (counts []int) {
	for _, server := range servers {
		counts = append(counts, f.getCell().CountShards(server))
	}
	return counts
}

// addServers adds count servers to the failure domains in turn, and returns their IDs. The first replaces the server replaced, unless that is 0.
func (f *fakeCell) addServers(count int, replaced kv.ServerID) (ids []kv.ServerID) {
	added := catalog.Cell{Name: cellName, FailureDomains: f.getCell().FailureDomains}
	for index := range count {
		id := f.catalog.GetState().MaxServerID + kv.ServerID(index+1)
		added.Servers = append(added.Servers, catalog.Server{ID: id, Domain: kv.Slot(index % kv.GroupSize), Peer: fmt.Sprint("192.0.2.1:", id)})
		ids = append(ids, id)
	}
	added.Servers[0].Replaces = replaced
	require.NoError(f.t, f.catalog.AddCellServers(f.t.Context(), added))
	return ids
}

func (f *fakeCell) expectPlannedLayout() {
	f.t.Helper()
	actual := slices.Clone(f.getCell().Groups)
	for index := range actual {
		actual[index].Epoch, actual[index].Since = 0, 0
	}
	require.Equal(f.t, catalog.GroupShards(f.getCell().PlanLayout(cellShardCount), catalog.CellServing), actual)
}

func (f *fakeCell) waitForReply(ctx context.Context, server kv.ServerID, isFromCore bool) (serverFault, error) {
	f.mutex.Lock()
	fault := f.faults[server]
	// The race detector crashes on timers of a bubble that are due at their creation.
	delay := time.Microsecond + time.Duration(f.random.Int64N(int64(fault.maxDelay)+1))
	f.mutex.Unlock()
	if fault.isPaused || fault.isCutOffFromCore && isFromCore {
		delay = time.Hour
	}
	select {
	case <-time.After(delay):
		return fault, nil
	case <-ctx.Done():
		return fault, ctx.Err()
	}
}

func (f *fakeCell) GetCellReport(ctx context.Context, server kv.ServerID) (clusterstatus.CellReport, error) {
	fault, err := f.waitForReply(ctx, server, true)
	state := f.catalog.GetState()
	report := clusterstatus.CellReport{CatalogVersion: state.Version, Serving: clusterstatus.ServedShards{}, IsFlooded: fault.isFlooded}
	groups := state.ListCellGroups(server)
	report.ShardCount, report.TableBytes = len(groups), int64(len(groups))*testShardBytes
	if !fault.lacksMemory {
		report.AvailableBytes = 1 << 30
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for id := kv.ShardID(1); id <= cellShardCount; id++ {
		for _, group := range groups[id] {
			if !f.filledAt[serverShard{server, id}].After(time.Now()) {
				report.Serving.Add(group.Epoch, id)
			}
		}
	}
	return report, err
}

func (f *fakeCell) ProbeNeighbor(ctx context.Context, server, neighbor kv.ServerID) (bool, error) {
	if _, err := f.waitForReply(ctx, server, true); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, neighborProbeTimeout)
	defer cancel()
	_, err := f.waitForReply(ctx, neighbor, false)
	return err == nil, nil
}

func (f *fakeCell) GetServerStatus(context.Context, kv.ServerID) (status storagerpc.Status, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.catalog.GetState()
	for id := kv.ShardID(1); id <= cellShardCount; id++ {
		replica := shard.ReplicaStatus{Shard: id, Serving: true, CellVersion: state.Version}
		for _, group := range state.GetCellPlan(id).Retired {
			if f.blocksDeactivation {
				replica.CellGenerations = append(replica.CellGenerations, group.Epoch)
			}
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status, nil
}

func TestDeadCellServerIsReplacedByItsDomainAndReturns(t *testing.T) {
	runWithCell(t, 30, func(f *fakeCell) {
		f.setFault(serverFault{isPaused: true}, firstCellServer)
		f.runFor(7 * time.Second)
		require.Equal(t, []int{0, 24, 24, 24, 24, 24}, f.countShards(f.listDomain(0)...))
		require.Equal(t, 20, f.takeFillCount())

		f.setFault(serverFault{isPaused: true}, firstCellServer+kv.GroupSize)
		f.runFor(7 * time.Second)
		require.Equal(t, []int{0, 0, 30, 30, 30, 30}, f.countShards(f.listDomain(0)...))
		require.Equal(t, 24, f.takeFillCount())

		f.setFault(serverFault{}, f.listDomain(0)...)
		f.runFor(15 * time.Second)
		f.expectPlannedLayout()
		require.Equal(t, 40, f.takeFillCount())
	})
}

func TestFaultOfAWholeDomainMovesNothing(t *testing.T) {
	for name, inject := range map[string]func(*fakeCell){
		"paused": func(f *fakeCell) {
			f.setFault(serverFault{isPaused: true}, slices.Concat(f.listDomain(0), f.listDomain(1))...)
		},
		"paused but for one": func(f *fakeCell) { f.setFault(serverFault{isPaused: true}, f.listDomain(0)[1:]...) },
		"flooded": func(f *fakeCell) {
			f.setFault(serverFault{isFlooded: true}, f.listDomain(0)...)
			f.setFault(serverFault{isPaused: true}, firstCellServer)
		},
		"overloaded": func(f *fakeCell) {
			f.setFault(serverFault{isFlooded: true, maxDelay: 10 * time.Second}, f.listDomain(0)...)
		},
		"site cut off": func(f *fakeCell) {
			for slot := range kv.Slot(kv.GroupSize) {
				f.setFault(serverFault{isCutOffFromCore: true}, f.listDomain(slot)...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCell(t, 30, func(f *fakeCell) {
				inject(f)
				f.runFor(30 * time.Second)
				for _, server := range f.getCell().Servers {
					f.setFault(serverFault{}, server.ID)
					f.runFor(50 * time.Millisecond)
				}
				f.runFor(15 * time.Second)
				require.Equal(t, catalog.GenesisVersion, f.getCell().ChangedAt)
			})
		})
	}
}

func TestSlowCellServersKeepTheirShards(t *testing.T) {
	runWithCell(t, 10, func(f *fakeCell) {
		f.setFault(serverFault{maxDelay: 1900 * time.Millisecond}, firstCellServer, firstCellServer+1, firstCellServer+2)
		for range 10 {
			f.setFault(serverFault{isCutOffFromCore: true}, firstCellServer+3)
			f.runFor(8 * time.Second)
			f.setFault(serverFault{}, firstCellServer+3)
			f.runFor(12 * time.Second)
		}
		require.Equal(t, catalog.GenesisVersion, f.getCell().ChangedAt)

		f.setFault(serverFault{isCutOffFromCore: true}, firstCellServer+3)
		f.runFor(20 * time.Second)
		require.Equal(t, []int{0}, f.countShards(firstCellServer+3))
	})
}

func TestFlappingCellServerReturnsEverMoreRarely(t *testing.T) {
	runWithCell(t, 10, func(f *fakeCell) {
		for range 10 {
			f.setFault(serverFault{isPaused: true}, firstCellServer)
			f.runFor(8 * time.Second)
			f.setFault(serverFault{}, firstCellServer)
			f.runFor(15 * time.Second)
		}
		// It has returned after 5 and 10 s, and then not again.
		require.Equal(t, 5*cellShardCount/2, f.takeFillCount())
	})
}

func TestCellServerWithoutMemoryTakesNoShard(t *testing.T) {
	runWithCell(t, 15, func(f *fakeCell) {
		domain := f.listDomain(0)
		f.setFault(serverFault{lacksMemory: true}, domain...)
		f.setFault(serverFault{isPaused: true}, domain[0])
		f.runFor(20 * time.Second)
		require.Zero(t, f.takeFillCount())
		f.setFault(serverFault{}, domain[2])
		f.runFor(5 * time.Second)
		require.Equal(t, []int{0, 40, 80}, f.countShards(domain...))
	})
}

func TestCellGrowsOnlyOnceItsNewServersRun(t *testing.T) {
	runWithCell(t, 15, func(f *fakeCell) {
		f.setFault(serverFault{isPaused: true}, 21, 22, 23, 24, 25)
		added := f.addServers(kv.GroupSize, 0)
		f.runFor(30 * time.Second)
		require.Zero(t, f.takeFillCount())
		f.setFault(serverFault{}, added...)
		f.runFor(15 * time.Second)
		f.expectPlannedLayout()
		require.Len(t, f.getCell().Groups, 4)
	})
}

func TestReplacementTakesOnlyTheShardsOfItsPredecessor(t *testing.T) {
	runWithCell(t, 15, func(f *fakeCell) {
		f.setFault(serverFault{isPaused: true}, 21)
		added := f.addServers(1, firstCellServer)
		f.runFor(30 * time.Second)
		require.ErrorIs(t, f.catalog.RemoveServer(t.Context(), firstCellServer), catalog.ErrInvalid)
		f.setFault(serverFault{}, added...)
		require.NoError(t, f.catalog.SetDraining(f.t.Context(), firstCellServer, true))
		require.NoError(t, WaitForServerDrains(f.t.Context(), f, f.catalog, []kv.ServerID{firstCellServer}, nil))
		require.NoError(t, f.catalog.RemoveServer(f.t.Context(), firstCellServer))
		f.expectPlannedLayout()
		require.Equal(t, 40, f.takeFillCount())
	})
}

func TestCellIsRemovedOnlyAfterItsDeactivation(t *testing.T) {
	runWithCell(t, 10, func(f *fakeCell) {
		ctx, generation := f.t.Context(), f.getCell().Groups[0].Epoch
		f.blocksDeactivation = true
		require.NoError(t, f.catalog.SetCellDraining(ctx, cellName, true))
		f.runFor(10 * time.Second)
		plan := f.catalog.GetState().GetCellPlan(1)
		require.Empty(t, plan.Groups)
		require.False(t, plan.HasEnded(generation))
		require.ErrorIs(t, f.catalog.RemoveCell(ctx, cellName, false), catalog.ErrConflict)

		f.mutex.Lock()
		f.blocksDeactivation = false
		f.mutex.Unlock()
		require.NoError(t, DrainCell(ctx, f.catalog, cellName, nil))
		require.NoError(t, f.catalog.RemoveCell(ctx, cellName, false))
		plan = f.catalog.GetState().GetCellPlan(1)
		require.True(t, plan.HasEnded(generation))
		require.True(t, f.catalog.GetState().IsServerRemoved(firstCellServer))
	})
}

func TestRandomChangesOfACellConverge(t *testing.T) {
	for seed := range uint64(6) {
		runWithCell(t, 15, func(f *fakeCell) {
			random, ctx := rand.New(rand.NewPCG(seed, 0)), f.t.Context()
			for range 25 {
				servers := f.getCell().Servers
				switch id := servers[random.IntN(len(servers))].ID; random.IntN(10) {
				case 0:
					f.addServers(1+random.IntN(kv.GroupSize), 0)
				case 1:
					_ = f.catalog.SetDraining(ctx, id, true) // It refuses the last server of a domain.
				case 2:
					require.NoError(t, f.catalog.SetCellDraining(ctx, cellName, random.IntN(3) == 0))
				default:
					f.setFault(serverFault{isPaused: random.IntN(2) == 0}, id)
				}
				f.runFor(time.Duration(random.Int64N(int64(3 * time.Second))))
			}
			require.NoError(t, f.catalog.SetCellDraining(ctx, cellName, false))
			for _, server := range f.getCell().Servers {
				f.setFault(serverFault{}, server.ID)
			}
			f.runFor(40 * time.Second)
			f.expectPlannedLayout()
		})
	}
}
