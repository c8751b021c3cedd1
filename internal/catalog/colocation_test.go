package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestChoiceOfColocation(t *testing.T) {
	const id kv.ZoneID = 100
	full := State{ShardCount: 10, Version: 100}
	for other := range kv.ZoneID(maxColocatedZones) {
		full.ColocatedZones, full.Stagings = append(full.ColocatedZones, ColocatedZone{ID: 2 + other}), append(full.Stagings, Staging{ID: 2 + other})
	}
	for name, test := range map[string]struct {
		state     State
		choice    zonekeys.Colocation
		rootCount uint32
		expected  bool
	}{
		"large zone":                {State{ShardCount: 120, Servers: make([]Server, 60)}, zonekeys.ColocationAutomatic, 4096, true},
		"small zone":                {State{ShardCount: 10}, zonekeys.ColocationAutomatic, 4095, false},
		"few roots in each shard":   {State{ShardCount: 1200}, zonekeys.ColocationAutomatic, 10_000, false},
		"large fleet without cells": {State{ShardCount: 120, Servers: make([]Server, 65)}, zonekeys.ColocationAutomatic, 4096, false},
		"large core with cells":     {State{ShardCount: 120, Servers: make([]Server, 65), Cells: make([]Cell, 1)}, zonekeys.ColocationAutomatic, 4096, true},
		"never":                     {State{ShardCount: 10}, zonekeys.ColocationNever, 4096, false},
		"always":                    {State{ShardCount: 10}, zonekeys.ColocationAlways, 1, true},
		"narrow zone":               {State{ShardCount: 120, FirstWideZone: noWideZone}, zonekeys.ColocationAlways, 4096, false},
		"limit":                     {full, zonekeys.ColocationAlways, 4096, false},
	} {
		require.Equal(t, test.expected, test.state.ShouldColocate(id, test.choice, &nsec.Chain{RootCount: test.rootCount}), name)
	}
	require.ErrorContains(t, full.CheckColocation("\x04test\x00"), "already has 32 colocated zones")
}
