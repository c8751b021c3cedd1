package sim

import (
	"context"
	"sync"
	"sync/atomic"
)

// RunSeeds simulates the first seedCount multiples of interval from firstSeed, on workerCount goroutines, until ctx is done.
// The calls of report are serial, in no particular order.
func RunSeeds(ctx context.Context, firstSeed, seedCount, interval uint64, workerCount int, report func(seed uint64, result Result)) {
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < seedCount && ctx.Err() == nil; offset = startedCount.Add(1) - 1 {
				seed := ((firstSeed+interval-1)/interval + offset) * interval
				result := Run(seed, nil)
				mutex.Lock()
				report(seed, result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
