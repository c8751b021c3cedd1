package catalog_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func newNarrowCatalog(t *testing.T) *catalog.Catalog {
	servers := catalogtest.NewGenesis(t, kv.GroupSize).Servers
	state, err := catalog.NewGenesis(catalog.Genesis{Servers: servers, Placement: placement.Options{ShardCount: 120}})
	require.NoError(t, err)
	state.FirstWideZone = math.MaxInt32 // As in a cluster that the release of format 3 has created with narrow zones.
	return catalog.NewCatalog(kvtest.NewStore(state.ShardCount, catalog.Evaluate), catalog.NewCache(state), catalog.Options{})
}

func stageNumberedZone(t *testing.T, zones *catalog.Catalog, number int) kv.ZoneID {
	staged, err := zones.StageZone(t.Context(), catalogtest.ParseName(t, fmt.Sprintf("zone%d.", number)), false)
	require.NoError(t, err)
	return staged.ID
}

func TestNarrowZoneUsesTwoShardsOfEachLeader(t *testing.T) {
	zones := newNarrowCatalog(t)
	id := stageNumberedZone(t, zones, 0)
	shards, probedShards := map[kv.ShardID]bool{}, map[kv.ShardID]bool{}
	for number := range 10_000 {
		shards[zones.GetState().MakeKey(id, fmt.Append(nil, number)).Shard(120)] = true
		probedShards[zones.GetState().MakeKey(kv.ProbeZone, fmt.Append(nil, number)).Shard(120)] = true
	}
	var countsBySlot [kv.GroupSize]int
	for shard := range shards {
		countsBySlot[shard%kv.GroupSize]++
		require.Contains(t, kv.ListNarrowShards(120), shard)
	}
	require.Equal(t, [...]int{2, 2, 2, 2, 2}, countsBySlot)
	require.Len(t, probedShards, 120)
}

func TestOnlyTheFirstZonesAreNarrow(t *testing.T) {
	zones := newNarrowCatalog(t)
	var ids []kv.ZoneID
	for number := range 18 {
		ids = append(ids, stageNumberedZone(t, zones, number))
	}
	decoded, err := catalog.DecodeState(zones.GetState().Encode())
	require.NoError(t, err)
	for number, id := range ids {
		require.Equal(t, number < 16, decoded.IsNarrowZone(id), "zone %d", number)
		require.False(t, decoded.NeedsWidening(id), "zone %d", number)
	}
}

func TestWideningWaitsUntilTheAddedServersHoldTheirShards(t *testing.T) {
	zones := newNarrowCatalog(t)
	id := stageNumberedZone(t, zones, 0)
	servers := catalogtest.NewGenesis(t, 2*kv.GroupSize).Servers
	for _, server := range servers[kv.GroupSize:] {
		require.NoError(t, zones.AddServer(t.Context(), server))
	}
	laterID := stageNumberedZone(t, zones, 1)
	require.False(t, zones.GetState().IsNarrowZone(laterID))
	require.False(t, zones.GetState().NeedsWidening(id))

	moved := map[kv.ShardID]kv.Group{}
	for shard := range kv.ShardID(60) {
		moved[shard+1] = kv.Group{Epoch: 5, Servers: [...]kv.ServerID{6, 7, 8, 9, 10}}
	}
	require.NoError(t, zones.RecordGroups(t.Context(), moved))
	require.True(t, zones.GetState().NeedsWidening(id))
}

// A server that is alone in its failure domain would have to hold both copies of the zone.
func TestWideningWaitsUntilEveryDomainHasGrown(t *testing.T) {
	servers := catalogtest.NewGenesis(t, 2*kv.GroupSize).Servers
	servers[len(servers)-1].Domain = servers[0].Domain
	id := stageNumberedZone(t, newNarrowCatalog(t), 0)
	grown, err := catalog.NewGenesis(catalog.Genesis{Servers: servers, Placement: placement.Options{ShardCount: 120}})
	require.NoError(t, err)
	grown.FirstWideZone = math.MaxInt32
	require.True(t, grown.IsNarrowZone(id))
	require.False(t, grown.NeedsWidening(id))
}
