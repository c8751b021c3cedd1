package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// From any assignment of shards to the live members, the transfers end, no shard moves more than twice, and the load is even.
func TestTransfersEndInBalance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		live, leaders := random.Perm(kv.GroupSize)[:kv.Quorum+random.IntN(3)], make([]kv.Slot, kv.GroupSize*(1+random.IntN(24)))
		view := View{SlowTick: time.Second}
		for _, slot := range live {
			view.FastDurations[slot] = time.Minute
		}
		winnerCount := 1 + random.IntN(len(live))
		var counts [kv.GroupSize]int
		for index := range leaders {
			leaders[index] = kv.Slot(live[random.IntN(winnerCount)])
			counts[leaders[index]]++
		}
		moveCounts := make([]int, len(leaders))
		for hasMoved := true; hasMoved; {
			hasMoved = false
			for _, index := range random.Perm(len(leaders)) {
				view.Shard, view.LeaderSlot = kv.ShardID(index+1), leaders[index]
				if successor, found := view.ChooseSuccessor(func() [kv.GroupSize]int { return counts }); found {
					require.Contains(t, live, int(successor))
					counts[leaders[index]]--
					counts[successor]++
					leaders[index], hasMoved = successor, true
					moveCounts[index]++
					require.LessOrEqual(t, moveCounts[index], 2)
				}
			}
		}
		require.Less(t, float64(slices.Max(counts[:])-1), 1.1*float64(len(leaders))/float64(len(live)), "shard counts %v", counts)
	}
}

func TestMemberThatLostItsShardsWaitsForItsReturn(t *testing.T) {
	view := View{Shard: 1, LeaderSlot: 2, SlowTick: time.Second, FastDurations: [...]time.Duration{9 * time.Second, 9 * time.Second, 0, 0, 0}}
	countLeaders := func() [kv.GroupSize]int { return [...]int{0, 0, 10, 0, 0} }
	_, found := view.ChooseSuccessor(countLeaders)
	require.False(t, found)
	view.FastDurations[1] = 10 * time.Second
	successor, found := view.ChooseSuccessor(countLeaders)
	require.True(t, found)
	require.Equal(t, kv.Slot(1), successor)
}
