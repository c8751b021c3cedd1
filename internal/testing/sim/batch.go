package sim

import (
	"context"
	"sync"
	"sync/atomic"
)

// RunSeeds simulates seedCount seeds from firstSeed, only those with cells if needsCells, on workerCount goroutines, until ctx is done.
// The calls of report are serial, in no particular order.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, needsCells bool, workerCount int, report func(seed uint64, result Result)) {
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < seedCount && ctx.Err() == nil; offset = startedCount.Add(1) - 1 {
				seed := firstSeed + offset
				if needsCells {
					seed = ((firstSeed+cellSeedInterval-1)/cellSeedInterval + offset) * cellSeedInterval
				}
				result := Run(seed, nil)
				mutex.Lock()
				report(seed, result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
