package update

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const offerSeconds = 20

// offerUpdates sends rate updates a second, of nameCount new names each, in virtual time. Each write takes what getDelay
// returns. It returns the successes per second.
func offerUpdates(t *testing.T, rate, nameCount int, getDelay func(kv.Write) time.Duration) (goodput int) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		front := f.startFrontEnd()
		front.replaceInputs(front.view, time.Now)
		front.view.SleepHook = nil
		front.view.WriteHook = func(write kv.Write) kvtest.Fault {
			time.Sleep(getDelay(write))
			return kvtest.NoFault
		}
		var clients sync.WaitGroup
		var successCount atomic.Int64
		for sequence := range offerSeconds * rate {
			var commands []string
			for index := range nameCount {
				commands = append(commands, fmt.Sprintf(`add n%d-%d 60 TXT "1"`, sequence, index))
			}
			request := Request{Update: parseUpdate(t, commands...), Credential: front.credential}
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if front.Apply(ctx, request).Err == nil && ctx.Err() == nil {
					successCount.Add(1)
				}
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
		clients.Wait()
		front.WaitForCleanups()
		require.Zero(t, front.CountAdmitted())
		goodput = int(successCount.Load()) / offerSeconds
	})
	return goodput
}

// serveInOrder models a cluster that completes writeRate writes a second, in the order of their arrival.
func serveInOrder(writeRate int) func(kv.Write) time.Duration {
	var mutex sync.Mutex
	var idleAt time.Time
	return func(kv.Write) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		idleAt = time.Now().Add(max(time.Until(idleAt), 0) + time.Second/time.Duration(writeRate))
		return time.Until(idleAt)
	}
}

func TestOverloadKeepsGoodput(t *testing.T) {
	require.GreaterOrEqual(t, offerUpdates(t, 500, 1, serveInOrder(150)), 110)
	// A transaction of two shards takes up to 6 writes with its cleanup. Without the window, 1 a second succeeds.
	require.GreaterOrEqual(t, offerUpdates(t, 100, 2, serveInOrder(60)), 7)
}

func TestWindowDoesNotTakeDistanceForOverload(t *testing.T) {
	var writeCount atomic.Int64
	getDelay := func(kv.Write) time.Duration {
		if writeCount.Add(1) < 500 {
			return time.Millisecond
		}
		return 150 * time.Millisecond
	}
	require.Equal(t, 100, offerUpdates(t, 100, 2, getDelay))
}

func TestUnavailableShardsDoNotCloseTheWindow(t *testing.T) {
	goodput := offerUpdates(t, 500, 1, func(write kv.Write) time.Duration {
		if write.Key[kv.KeySize-1]%2 == 0 {
			return 6 * time.Second
		}
		return time.Millisecond
	})
	require.InDelta(t, 250, goodput, 10)
}

// A transaction's first round writes to two shards, and takes 750 ms as it does with 250 ms between sites.
func TestDistantSitesShedNoUpdate(t *testing.T) {
	require.Equal(t, 45, offerUpdates(t, 45, 2, func(kv.Write) time.Duration { return 375 * time.Millisecond }))
}
