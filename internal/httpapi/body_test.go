package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func formatLargePatch() string {
	return formatPatch(formatEdit("REPLACE", "new.example.", "A", "192.0.2.7")) + strings.Repeat(" ", maxUncountedBodyBytes)
}

// octoDNS sends a whole zone in a PATCH, and creates the zone if the status is 404.
func TestClientThatIsStillSendingGetsTheError(t *testing.T) {
	requireStatusAfterUpload(t, "absent.", maxPatchBytes, http.StatusNotFound)
}

func TestBodyAboveEveryLimitGetsItsError(t *testing.T) {
	requireStatusAfterUpload(t, "example.", maxCreateBytes+1, http.StatusRequestEntityTooLarge)
}

// requireStatusAfterUpload sends a whole PATCH of size bytes before it reads the response.
func requireStatusAfterUpload(t *testing.T, zoneID string, size, expected int) {
	f := newFixture(t)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.(*net.TCPConn).SetWriteBuffer(4096))
	_, err = fmt.Fprintf(conn, "PATCH %s/%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nX-API-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		zonesPath, zoneID, f.token, size, strings.Repeat(" ", size))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expected, response.StatusCode)
}

func TestUnfinishedUploadsDelayNoOtherRequest(t *testing.T) {
	f := newFixture(t)
	const uploadCount, sentBytes = 32, 2 * maxUncountedBodyBytes
	for index := range uploadCount {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.server.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nX-API-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
			[]string{"PATCH " + examplePath, "POST " + zonesPath}[index%2], f.token, maxPatchBytes, strings.Repeat(" ", sentBytes))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		return f.countBufferedBytes() == uploadCount*sentBytes
	}, time.Minute, 10*time.Millisecond, "the server has read the start of every body")
	f.expectStatus(http.StatusNoContent, http.MethodPatch, examplePath, formatLargePatch())
	f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath, `{"name":"new.","nameservers":["ns.example."]}`)
}

const maxTokenBodyBytes = 64 << 20

func (f *fixture) countBufferedBytes() int64 {
	f.handler.bufferedBodyBytes.mutex.Lock()
	defer f.handler.bufferedBodyBytes.mutex.Unlock()
	return f.handler.bufferedBodyBytes.totalBytes
}

func TestUploadsOfOtherTokensLeaveCapacity(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"first", "second", "third"} {
		for isAccepted := true; isAccepted; {
			isAccepted = f.handler.bufferedBodyBytes.tryAdd(name, maxUncountedBodyBytes)
		}
	}
	f.expectStatus(http.StatusNoContent, http.MethodPatch, examplePath, formatLargePatch())
	f.withScope("first", admin.Scope{}).expectStatus(http.StatusServiceUnavailable, http.MethodPatch, examplePath, formatLargePatch())
}

func TestOnlyLargeBodiesAreLimited(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	small := formatEdit("REPLACE", "small.example.", "A", "192.0.2.8")
	require.True(t, f.handler.bufferedBodyBytes.tryAdd("admin", maxTokenBodyBytes))
	f.expectPatch(http.StatusNoContent, small)
	f.expectStatus(http.StatusServiceUnavailable, http.MethodPatch, examplePath, formatLargePatch()+strings.Repeat(" ", maxPatchBytes/2))
	f.handler.bufferedBodyBytes.tryAdd("admin", -maxTokenBodyBytes)

	require.True(t, f.handler.patchCapacity.TryAcquire(patchCapacityBytes))
	f.expectPatch(http.StatusNoContent, small)
	f.expectStatus(http.StatusServiceUnavailable, http.MethodPatch, examplePath, formatLargePatch())
	f.expectRecords(formatNamePath("new.example."))
	f.handler.patchCapacity.Release(patchCapacityBytes)

	f.expectStatus(http.StatusNoContent, http.MethodPatch, examplePath, formatLargePatch())
	f.server.Close()
	require.Zero(t, f.countBufferedBytes(), "every body is released")
	require.True(t, f.handler.patchCapacity.TryAcquire(patchCapacityBytes), "the capacity is released")
}

// stalledWriter reports its first write, and accepts no data until resumed is closed or its deadline is in the past.
type stalledWriter struct {
	*httptest.ResponseRecorder
	stalled, resumed, expired chan struct{}
}

func (w stalledWriter) SetWriteDeadline(deadline time.Time) error {
	if time.Until(deadline) <= 0 && len(w.expired) == 0 {
		w.expired <- struct{}{}
	}
	return nil
}

func (w stalledWriter) Write([]byte) (int, error) {
	w.stalled <- struct{}{}
	select {
	case <-w.resumed:
	case <-w.expired:
	}
	return 0, net.ErrClosed
}

func TestSlowReadersBlockNoOtherExport(t *testing.T) {
	f := newFixture(t)
	f.other.Import(exampleZone + "$GENERATE 1-2000 host$ A 192.0.2.1\n")
	// One export gets the slow slot, one is disconnected, and one keeps the regular slot.
	const readerCount = 3
	f.handler.zoneOperations = slots.NewPool(1, 1)
	stalled, resumed := make(chan struct{}, 2*readerCount), make(chan struct{})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(resumed)
	for range readerCount {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, examplePath, nil)
		request.Header.Set("X-API-Key", f.token)
		readers.Go(func() {
			defer func() { _ = recover() }() // The handler aborts the response by a panic.
			f.handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), stalled, resumed, make(chan struct{}, 1)}, request)
		})
	}
	require.Eventually(t, func() bool { return len(stalled) >= readerCount }, time.Minute, 10*time.Millisecond, "every export has started")
}
