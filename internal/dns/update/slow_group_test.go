package update

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// offerUpdatesToCore sends 555 updates a second to one front end of a core of 60 with a cell, in virtual time. A quarter of them change three names.
// A write takes 50 to 300 ms, and what getSlowDelay returns in addition if it goes to the first slowGroupCount groups. The result is the share of
// the updates outside those groups that succeed within 2 s.
func offerUpdatesToCore(t *testing.T, slowGroupCount int, getSlowDelay func(kv.Write) time.Duration) (timelyShare float64) {
	const rate, seconds = 555, 12
	synctest.Test(t, func(t *testing.T) {
		f := newClusterFixture(t, catalogtest.DescribeGenesis(60, 5))
		front, state := f.startFrontEnd(), f.admin.GetState()
		var slowGroups [][kv.GroupSize]kv.ServerID
		for shard := 1; len(slowGroups) < slowGroupCount; shard++ {
			if servers := state.Groups[shard].Servers; !slices.Contains(slowGroups, servers) {
				slowGroups = append(slowGroups, servers)
			}
		}
		isSlow := func(shard kv.ShardID) bool { return slices.Contains(slowGroups, state.Groups[shard].Servers) }
		front.view.SleepHook = nil
		var mutex sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		front.view.WriteHook = func(write kv.Write) kvtest.Fault {
			mutex.Lock()
			delay := time.Duration(50+random.IntN(250)) * time.Millisecond
			mutex.Unlock()
			if isSlow(write.GetShard(state.ShardCount)) {
				delay += getSlowDelay(write)
			}
			time.Sleep(delay)
			return kvtest.NoFault
		}
		front.replaceInputs(parallelStore{front.view}, time.Now)
		var clients sync.WaitGroup
		var timelyCount atomic.Int64
		var unaffectedCount int
		for sequence := range rate * seconds {
			labels := []string{fmt.Sprint("a", sequence)}
			if sequence%4 == 0 {
				labels = append(labels, fmt.Sprint("b", sequence), fmt.Sprint("c", sequence))
			}
			isAffected := slices.ContainsFunc(labels, func(label string) bool { return isSlow(f.makeKey(label).Shard(state.ShardCount)) })
			if !isAffected {
				unaffectedCount++
			}
			request := Request{Update: parseUpdate(t, setText("1", labels...)...), Credential: front.credential}
			clients.Go(func() {
				start := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if front.Apply(ctx, request).Err == nil && !isAffected && time.Since(start) <= 2*time.Second {
					timelyCount.Add(1)
				}
			})
			time.Sleep(time.Second / rate)
		}
		clients.Wait()
		front.WaitForCleanups()
		require.Zero(t, front.CountAdmitted())
		timelyShare = float64(timelyCount.Load()) / float64(unaffectedCount)
	})
	t.Logf("%.2f%% of the updates outside %d slow groups were timely", 100*timelyShare, slowGroupCount)
	return timelyShare
}

// parallelStore runs the writes of one call concurrently, as a cluster does.
type parallelStore struct{ kv.Store }

func (s parallelStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	results := make([]kv.WriteResult, len(writes))
	var running sync.WaitGroup
	for index, write := range writes {
		running.Go(func() { results[index] = s.Store.Write(ctx, write)[0] })
	}
	running.Wait()
	return results
}

func TestWindowsFitTheLatencyOfCells(t *testing.T) {
	require.GreaterOrEqual(t, offerUpdatesToCore(t, 0, nil), 0.999)
}

func TestSaturatedGroupsDelayNoOtherUpdate(t *testing.T) {
	require.GreaterOrEqual(t, offerUpdatesToCore(t, 2, serveInOrder(150)), 0.999)
}

func TestStalledGroupsDelayNoOtherUpdate(t *testing.T) {
	require.GreaterOrEqual(t, offerUpdatesToCore(t, 2, func(kv.Write) time.Duration { return 4 * time.Second }), 0.999)
}
