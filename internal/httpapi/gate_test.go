package httpapi

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test's goroutine stands for a lookup, and counts the requests that run while it waits for the only processor.
func TestConcurrentRequestsStayOutOfTheRunQueue(t *testing.T) {
	const requestCount, maxPerWait = 500, 20
	f := newFixture(t)
	var handledCount atomic.Int32
	f.handler.register(route{http.MethodGet, "/count", accessToken, func(*exchange) error { handledCount.Add(1); return nil }})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var requests sync.WaitGroup
	var finishedCount atomic.Int32
	isStarted := make(chan struct{})
	for range requestCount {
		request := httptest.NewRequest(http.MethodGet, "https://127.0.0.1/count", nil)
		request.Header.Set("X-API-Key", f.token)
		requests.Go(func() {
			<-isStarted
			f.handler.ServeHTTP(httptest.NewRecorder(), request)
			finishedCount.Add(1)
		})
	}
	close(isStarted)
	highestCount := int32(0)
	for previous := int32(0); finishedCount.Load() < requestCount; {
		runtime.Gosched()
		current := handledCount.Load()
		highestCount, previous = max(highestCount, current-previous), current
	}
	requests.Wait()
	require.EqualValues(t, requestCount, handledCount.Load())
	require.LessOrEqual(t, highestCount, int32(maxPerWait))
}
