package server

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	memoryCheckInterval = 4 * time.Second
	// burstBytes of allocation make a burst, and an interval with under quietBytes ends it.
	burstBytes = 32 << 20
	quietBytes = 2 << 20
)

// releaseMemoryAfterBursts returns the garbage of an import or a rebuild to the system. Lookups
// allocate nothing, so the collector would not run again, and the garbage would outweigh the tables.
func releaseMemoryAfterBursts(ctx context.Context) {
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previous, released uint64
	for isSecondDue := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(sample)
		allocated := sample[0].Value.Uint64()
		if isBurstOver := allocated-released > burstBytes; allocated-previous < quietBytes && (isBurstOver || isSecondDue) {
			debug.FreeOSMemory()
			trimNativeHeap()
			// Pools and retained request IDs hold some of the garbage until a second collection.
			released, isSecondDue = allocated, isBurstOver
		}
		previous = allocated
	}
}
