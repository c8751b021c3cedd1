package catalog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestCellGroupsDivideTheShardsEvenly(t *testing.T) {
	genesis := catalogtest.DescribeGenesis(60, slices.Repeat([]int{30}, 18)...)
	genesis.Placement.ShardCount = 1200
	created, err := catalog.NewGenesis(genesis)
	require.NoError(t, err)
	state, err := catalog.DecodeState(created.Encode())
	require.NoError(t, err)
	withoutCells := *state
	withoutCells.Cells = nil
	require.Less(t, len(state.Encode())-len(withoutCells.Encode()), 24<<10)
	require.Len(t, state.Servers, 60)
	require.Equal(t, kv.ServerID(600), state.MaxServerID)
	require.False(t, state.SharesLeaders())
	require.Empty(t, state.GetCellPlan(kv.CatalogShard).Groups)
	require.Zero(t, testing.AllocsPerRun(10, func() { state.GetCellPlan(7) }))

	for id := kv.ServerID(61); id <= 600; id++ {
		cell, server := state.FindCellServer(id)
		groups := state.ListCellGroups(id)
		require.Len(t, groups, 200)
		require.False(t, state.IsServerRemoved(id))
		for shard, listed := range groups {
			require.Equal(t, []kv.Group{state.GetCellGroup(cell, shard)}, listed)
			require.Equal(t, id, listed[0].Servers[server.Domain])
			require.Equal(t, listed[0], state.GetCellPlan(shard).Groups[(id-61)/30])
		}
	}
}

func TestGenesisNamesAnInvalidCell(t *testing.T) {
	for expected, change := range map[string]func(*catalog.Cell){
		`cell "cell2": failure domain "fd4" has 0 servers`:              func(cell *catalog.Cell) { cell.Servers = cell.Servers[:4] },
		`cell "cell1": another cell has the same name`:                  func(cell *catalog.Cell) { cell.Name = "cell1" },
		`cell "cell2": server 1 is also in the core`:                    func(cell *catalog.Cell) { cell.Servers[0].ID = 1 },
		`cell "cell2": server 6 is also in the core or in another cell`: func(cell *catalog.Cell) { cell.Servers[0].ID = 6 },
		`cell "cell2": failure domain "fd0" has 0 servers`:              func(cell *catalog.Cell) { cell.Servers = nil },
	} {
		genesis := catalogtest.DescribeGenesis(5, 5, 10)
		change(&genesis.Cells[1])
		_, err := catalog.NewGenesis(genesis)
		require.ErrorIs(t, err, catalog.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestRenewedCellGenerationsAreRetiredAndNeverReturn(t *testing.T) {
	f := newFixture(t)
	var err error
	f.genesis, err = catalog.NewGenesis(catalogtest.DescribeGenesis(5, 5, 10, 5))
	require.NoError(t, err)
	f.store = kvtest.NewStore(f.genesis.ShardCount, catalog.Evaluate)
	listed := map[kv.ShardID]map[kv.Generation]bool{1: {}, 2: {}, 3: {}}
	for _, shards := range [][]kv.ShardID{{1}, {1, 2}, {kv.CatalogShard, 2}, {1}} {
		before := f.readState()
		_, err := f.startProcess().RenewCellGenerations(t.Context(), shards)
		require.NoError(t, err)
		after, err := catalog.DecodeState(f.readState().Encode())
		require.NoError(t, err)
		for shard, generations := range listed {
			if !slices.Contains(shards, shard) {
				require.Equal(t, before.GetCellPlan(shard).Groups, after.GetCellPlan(shard).Groups)
				continue
			}
			for _, group := range before.GetCellPlan(shard).Groups {
				generations[group.Epoch] = true
			}
			plan, current := after.GetCellPlan(shard), map[kv.Generation]bool{}
			for generation := range generations {
				require.True(t, slices.ContainsFunc(plan.Retired, func(group kv.Group) bool { return group.Epoch == generation }))
			}
			for index, group := range plan.Groups {
				require.False(t, generations[group.Epoch] || current[group.Epoch], fmt.Sprint("generation ", group.Epoch, " is repeated"))
				require.Equal(t, before.GetCellPlan(shard).Groups[index].Servers, group.Servers)
				require.False(t, plan.HasEnded(group.Epoch))
				current[group.Epoch] = true
			}
		}
	}
}

func TestLoggedEndOfCellGenerationsStillApplies(t *testing.T) {
	genesis, err := catalog.NewGenesis(catalogtest.DescribeGenesis(5, 5, 10, 5))
	require.NoError(t, err)
	catalog.CheckLoggedEndOfCellGenerations(t, genesis)
}
