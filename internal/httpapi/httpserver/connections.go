package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/tcp"
)

// connectionTracker enforces the connection limit. A connection is busy from the call of MarkBusy
// to the end of its response.
type connectionTracker struct {
	table *tcp.Table[net.Conn]
	// open counts the connections whose goroutine still runs.
	open sync.WaitGroup
	// requests has a key for each connection with a request in progress.
	requests sync.Map
	// isStopping makes every request in progress count as busy.
	isStopping   atomic.Bool
	evictedCount atomic.Uint64

	// mutex guards clients, which has the client of each busy connection, and busyCounts, which counts them by client.
	mutex      sync.Mutex
	clients    map[net.Conn]string
	busyCounts map[string]int
}

func newConnectionTracker(maxCount int) *connectionTracker {
	t := &connectionTracker{clients: map[net.Conn]string{}, busyCounts: map[string]int{}}
	t.table = tcp.NewTable(tcp.Policy[net.Conn]{MaxCount: maxCount, Evict: t.evict, IsBusy: t.isBusy})
	return t
}

// markBusyKey is the context key of the func(client string) that marks a request's connection as busy.
type markBusyKey struct{}

// makeContext is the http.Server.ConnContext.
func (t *connectionTracker) makeContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(addSocket(ctx, conn), markBusyKey{}, func(client string) { t.markBusy(conn, client) })
}

// MarkBusy protects the connection of request from eviction until its response ends, unless client already has twice as many
// busy connections as are not busy. The handler calls it once, and for an authenticated client only, because any client can stall a
// request, by an incomplete body or an unread response. It does nothing for a request of another server than Server.
func MarkBusy(request *http.Request, client string) {
	if markBusy, isTracked := request.Context().Value(markBusyKey{}).(func(string)); isTracked {
		markBusy(client)
	}
}

func (t *connectionTracker) markBusy(conn net.Conn, client string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isBusy := t.clients[conn]; !isBusy && t.busyCounts[client] < 2*(t.table.GetMaxCount()-len(t.clients)) {
		t.clients[conn] = client
		t.busyCounts[client]++
	}
}

func (t *connectionTracker) isBusy(conn net.Conn) bool {
	if t.isStopping.Load() {
		_, hasRequest := t.requests.Load(conn)
		return hasRequest
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isBusy := t.clients[conn]
	return isBusy
}

func (t *connectionTracker) endRequest(conn net.Conn) {
	t.requests.Delete(conn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client, isBusy := t.clients[conn]
	if !isBusy {
		return
	}
	delete(t.clients, conn)
	if t.busyCounts[client]--; t.busyCounts[client] == 0 {
		delete(t.busyCounts, client)
	}
}

// setState is the http.Server.ConnState.
func (t *connectionTracker) setState(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if t.open.Add(1); !t.table.Add(conn, netip.Prefix{}) {
			t.evict(conn)
		}
	case http.StateActive:
		t.table.MarkActive(conn)
		t.requests.Store(conn, nil)
	case http.StateIdle:
		t.endRequest(conn)
		t.table.MarkActive(conn)
	case http.StateClosed, http.StateHijacked:
		t.table.Remove(conn)
		t.endRequest(conn)
		t.open.Done()
	}
}

func (t *connectionTracker) evict(conn net.Conn) {
	t.evictedCount.Add(1)
	// Closing the TLS layer writes an alert, which can block.
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	_ = conn.Close()
}

// WriteMetrics implements metrics.Source.
func (t *connectionTracker) WriteMetrics(out metrics.Writer) {
	out.WriteGauge("http_connections", "Open connections of the HTTP port.", float64(t.table.Len()))
	out.WriteCounter("http_evicted_connections_total", "Connections closed at the connection limit.", t.evictedCount.Load())
}
