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
	// busy has a key for each connection with a request in progress, and the value true after MarkBusy.
	busy sync.Map
	// isStopping makes every request in progress count as busy.
	isStopping   atomic.Bool
	evictedCount atomic.Uint64
}

func newConnectionTracker(maxCount int) *connectionTracker {
	t := &connectionTracker{}
	t.table = tcp.NewTable(tcp.Policy[net.Conn]{MaxCount: maxCount, Evict: t.evict, IsBusy: func(conn net.Conn) bool {
		isMarked, hasRequest := t.busy.Load(conn)
		return hasRequest && (isMarked.(bool) || t.isStopping.Load())
	}})
	return t
}

// markBusyKey is the context key of the func() that marks a request's connection as busy.
type markBusyKey struct{}

// makeContext is the http.Server.ConnContext.
func (t *connectionTracker) makeContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(addSocket(ctx, conn), markBusyKey{}, func() { t.busy.Store(conn, true) })
}

// MarkBusy protects the connection of request from eviction until its response ends. The handler calls it for an authenticated
// client only, because any client can stall a request, by an incomplete body or an unread response. It does nothing for a
// request of another server than Server.
func MarkBusy(request *http.Request) {
	if markBusy, isTracked := request.Context().Value(markBusyKey{}).(func()); isTracked {
		markBusy()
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
		t.busy.Store(conn, false)
	case http.StateIdle:
		t.table.MarkActive(conn)
		t.busy.Delete(conn)
	case http.StateClosed, http.StateHijacked:
		t.table.Remove(conn)
		t.busy.Delete(conn)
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
