package zoneio

import (
	"math"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
)

const (
	// minWindowBytes is the least size of the window of all shards.
	minWindowBytes = 256 << 10
	// maxQueueDelay is how much longer than the fastest one a write may take before the window shrinks.
	maxQueueDelay = 500 * time.Millisecond
)

// loadWindow limits the bytes that one import has in flight. Imports run in processes that do not know of each other,
// and the servers queue whatever they send. Each import therefore adapts to the latency of its writes, as delay-based
// congestion control does: the window doubles with each round trip, and halves while the writes are queued.
type loadWindow struct {
	mutex sync.Mutex
	// changed signals the end of a write.
	changed       sync.Cond
	bytes         ratelimit.Window
	inFlightBytes int64
	minLatency    time.Duration
}

// newLoadWindow returns a window of minBytes, which must be positive. The last write may exceed the window.
func newLoadWindow(minBytes float64) *loadWindow {
	w := &loadWindow{bytes: ratelimit.Window{Size: minBytes, MinSize: minBytes, MaxSize: math.MaxFloat64}, minLatency: math.MaxInt64}
	w.changed.L = &w.mutex
	return w
}

// acquire waits until the window is not full. The caller must call release when its write of size bytes has ended.
func (w *loadWindow) acquire(size int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for float64(w.inFlightBytes) >= w.bytes.Size {
		w.changed.Wait()
	}
	w.inFlightBytes += size
}

func (w *loadWindow) release(size int64, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.minLatency = min(w.minLatency, latency); latency-w.minLatency > maxQueueDelay {
		w.bytes.Resize(-float64(size / 2))
	} else if w.bytes.IsUsed(float64(w.inFlightBytes)) {
		w.bytes.Resize(float64(size))
	}
	w.inFlightBytes -= size
	w.changed.Broadcast()
}
