package daemon

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

const (
	memoryCheckInterval = 2 * time.Second
	// A process keeps the heap that it would fill in retainedIntervalCount intervals at its present rate of allocation,
	// and at least minReleaseBytes. A steady load therefore causes a release at most every 20 s.
	retainedIntervalCount = 10
	minReleaseBytes       = 4 << 20
	// Pools and retained request IDs hold some of the garbage of a burst, so a release of more than burstBytes
	// is repeated after repeatIntervalCount intervals.
	burstBytes          = 32 << 20
	repeatIntervalCount = 2
	// ballastBytes is the least that a busy process allocates between two collections. The tables are
	// outside the heap, so a server under load would otherwise collect every second, which sets its p99.
	ballastBytes = 32 << 20
	// collectionInterval is the time between collections from which a process uses only a part of its ballast. Each disturbs about 10 ms.
	collectionInterval = 3 * time.Second
)

// heapSample describes the Go heap at one instant, in bytes. retained is what has not been returned to the system.
// live includes the ballast.
type heapSample struct{ allocated, retained, live int64 }

// getHeadroomPercent returns the share of the collector's usual headroom that a process needs if it allocates allocatedBytes in a
// memoryCheckInterval. It is never below the share without the ballast. It is a multiple of 10, because each change stops the world.
func getHeadroomPercent(allocatedBytes, liveBytes int64) int {
	headroom := max(allocatedBytes*collectionInterval.Milliseconds()/memoryCheckInterval.Milliseconds(), liveBytes-ballastBytes)
	return int(min(10*(1+10*headroom/max(liveBytes, 1)), 100))
}

// notifyAfterCollection returns a channel that is closed after the next garbage collection.
func notifyAfterCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*int), func(collected chan struct{}) { close(collected) }, collected)
	return collected
}

// releasePolicy decides when a process returns its garbage to the system.
type releasePolicy struct {
	allocated int64
	// baseline is the lowest retained size since the last release.
	baseline int64
	// intervalsToRepeat counts down to the repetition of a release; it is negative if none is due.
	intervalsToRepeat int
}

// advance takes the sample at the end of an interval, and reports whether a release is due.
func (p *releasePolicy) advance(sample heapSample) bool {
	growth, limit := sample.retained-p.baseline, max(retainedIntervalCount*(sample.allocated-p.allocated), minReleaseBytes)
	p.allocated, p.baseline = sample.allocated, min(p.baseline, sample.retained)
	p.intervalsToRepeat--
	if growth > max(limit, burstBytes) {
		p.intervalsToRepeat = repeatIntervalCount
	}
	return growth > limit || p.intervalsToRepeat == 0
}

// manageMemory spaces the collections of a busy process, and returns the garbage of a burst to the system. Lookups
// allocate nothing and updates little, so the garbage of an import would otherwise outweigh the tables for minutes.
func manageMemory(ctx context.Context) {
	// The ballast counts as live heap. Nothing touches it, so it occupies no physical memory.
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	policy := releasePolicy{baseline: sampleHeap().retained}
	// Servers that start together end an import together. Different phases keep their releases from stalling a whole group.
	if timeutil.Sleep(ctx, rand.N(memoryCheckInterval)) != nil {
		return
	}
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	configuredPercent, headroomPercent := debug.SetGCPercent(100), 100
	debug.SetGCPercent(configuredPercent)
	setHeadroom := func(percent int) {
		if percent != headroomPercent && configuredPercent > 0 {
			headroomPercent = percent
			debug.SetGCPercent(configuredPercent * percent / 100)
		}
	}
	defer setHeadroom(100)
	for collected := notifyAfterCollection(); ; {
		select {
		case <-ctx.Done():
			return
		case <-collected:
			// A burst gets its headroom before the end of the interval.
			sample := sampleHeap()
			setHeadroom(max(headroomPercent, getHeadroomPercent(sample.allocated-policy.allocated, sample.live)))
			collected = notifyAfterCollection()
			continue
		case <-ticker.C:
		}
		sample := sampleHeap()
		setHeadroom(getHeadroomPercent(sample.allocated-policy.allocated, sample.live))
		isDue := policy.advance(sample)
		if isDue {
			releaseGarbage()
			policy.baseline = sampleHeap().retained
		}
	}
}

func sampleHeap() (sample heapSample) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	sample.allocated, sample.live = int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	for _, class := range samples[2:] {
		sample.retained += int64(class.Value.Uint64())
	}
	return sample
}

// releaseGarbage adds a thread to a process that has one, because the runtime cannot preempt the
// release of pages, and lookups would wait for all of it.
func releaseGarbage() {
	if runtime.GOMAXPROCS(0) == 1 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	}
	debug.FreeOSMemory()
	trimNativeHeap()
}
