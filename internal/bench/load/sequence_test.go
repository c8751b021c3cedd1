package load

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/registry"
)

const targetNameCount, targetUpdateRate = 40_000_000, 20_000

// planRun returns the name of each update that the generators of a registry workload send, in the order of the schedule.
func planRun(t *testing.T, generatorCount, updateCount int, isUniform bool) []uint32 {
	t.Helper()
	zone, err := registry.NewZone(registry.NewRegistrySpec(targetNameCount))
	require.NoError(t, err)
	config := NewConfig(zone)
	config.UpdatePattern, config.HasUniformUpdates, config.Start, config.GeneratorCount = RegistryMix, isUniform, time.Unix(1, 0), generatorCount
	indexes, senderCounts := make([]uint32, updateCount), make([]int, updateCount)
	for config.GeneratorIndex = range generatorCount {
		protocol := (&Generator{config: config}).newUpdateProtocol(0)
		for position := range updateCount {
			if index, isOwn := protocol.planRequest(); isOwn {
				require.Equal(t, config.GeneratorIndex, int(index)%generatorCount, "owner of index %d", index)
				indexes[position] = index
				senderCounts[position]++
			}
		}
	}
	for position, senderCount := range senderCounts {
		require.Equal(t, 1, senderCount, "senders of update %d", position)
	}
	return indexes
}

func TestExistingNamesChangeAlikeWithAnyGeneratorCount(t *testing.T) {
	expected := planRun(t, 1, 5000, false)
	for _, generatorCount := range []int{2, 162} {
		for position, actual := range planRun(t, generatorCount, len(expected), false) {
			if actual != expected[position] && min(actual, expected[position]) < registry.FirstCreatedIndex {
				t.Fatalf("update %d of %d generators has index %d, expected %d", position, generatorCount, actual, expected[position])
			}
		}
	}
}

func TestRegistryUpdatesHaveTheDocumentedShares(t *testing.T) {
	const seconds, eulerConstant = 20, 0.5772
	zone, err := registry.NewZone(registry.NewRegistrySpec(targetNameCount))
	require.NoError(t, err)
	// 1,000 updates a second follow the Zipf distribution, which gives the most popular name 55 of them.
	for isUniform, expectedTopRate := range map[bool]float64{false: 1000 / (math.Log(targetNameCount) + eulerConstant), true: 0} {
		var topCount, createdCount, dsCount float64
		for _, index := range planRun(t, 1, seconds*targetUpdateRate, isUniform) {
			switch {
			case index == 0:
				topCount++
			case index >= registry.FirstCreatedIndex:
				createdCount++
			case zone.ChangesDS(index):
				dsCount++
			}
		}
		require.InDelta(t, expectedTopRate, topCount/seconds, expectedTopRate/10, "updates of the most popular name per second")
		require.InDelta(t, 0.5, createdCount/seconds/targetUpdateRate, 0.01, "share of creations and deletions")
		require.InDelta(t, 0.2, dsCount/seconds/targetUpdateRate, 0.02, "share of DS changes")
	}
}
