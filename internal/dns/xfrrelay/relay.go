// Package xfrrelay opens the TCP connections to primaries and secondaries from the transfer servers of the catalog.
//
// The refresher and the zone monitor move between servers, whereas an outside provider allows a few fixed addresses. The service therefore
// has a transfer server dial for it, and exchanges the bytes by RPC. TSIG and TLS stay with the service.
package xfrrelay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// openTimeout covers the dial of the transfer server, and a handshake with that server.
	openTimeout  = 7 * time.Second
	closeTimeout = 2 * time.Second
	// idleTimeout closes a connection whose service has died. It exceeds the time to apply a transfer's largest delta.
	idleTimeout = 5 * time.Minute
	// The size of a read doubles from minReadSize whenever one fills its buffer. A transfer moves maxReadSize in each round trip.
	minReadSize, maxReadSize = 4 << 10, 4 << 20
)

var (
	serverRoles = []pki.Role{pki.RoleServer}
	openMethod  = transport.Method[netip.AddrPort, openResponse]{Name: "xfr.open", Roles: serverRoles}
	writeMethod = transport.Method[writeRequest, struct{}]{Name: "xfr.write", Roles: serverRoles}
	// readMethod returns no data at the end of the stream.
	readMethod  = transport.Method[handle, []byte]{Name: "xfr.read", Roles: serverRoles}
	closeMethod = transport.Method[handle, struct{}]{Name: "xfr.close", Roles: serverRoles}
)

// handle identifies a connection at a transfer server. It is random, so that none is valid after a restart.
type handle uint64

type openResponse struct {
	Handle    handle
	IsTimeout bool
}

type writeRequest struct {
	Handle handle
	Data   []byte
}

// Relay dials for the services of one server of the core, and for those of the others. The zero value of its unexported fields is valid.
type Relay struct {
	Server   kv.ServerID
	Routes   *kvclient.Routes
	GetState func() *catalog.State
	// GetSources returns the local addresses of the connections.
	GetSources func() []netip.Addr

	// failureCounts maps an address to the *atomic.Uint32 that selects its transfer server.
	failureCounts sync.Map
	// connections maps a handle to its *relayedConnection.
	connections sync.Map
	partners    atomic.Pointer[partnerSet]
}

// Dial connects to a primary or a secondary of a zone. After a failure, the next connection to address comes from the next transfer server.
func (r *Relay) Dial(ctx context.Context, address netip.AddrPort) (connection net.Conn, err error) {
	servers := r.GetState().TransferServers
	if len(servers) == 0 {
		return r.dialLocally(ctx, address)
	}
	stored, _ := r.failureCounts.LoadOrStore(address, new(atomic.Uint32))
	failureCount, _ := stored.(*atomic.Uint32)
	for range servers {
		count := failureCount.Load()
		if connection, err = r.dialFrom(ctx, servers[int(count)%len(servers)], address); err == nil {
			break
		}
		if failureCount.CompareAndSwap(count, count+1); !errors.Is(err, transport.ErrUnreachable) {
			break
		}
	}
	return connection, err
}

func (r *Relay) dialLocally(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return xfrclient.DialFrom(ctx, "tcp", address.String(), r.GetSources())
}

func (r *Relay) dialFrom(ctx context.Context, server kv.ServerID, address netip.AddrPort) (net.Conn, error) {
	if server == r.Server {
		return r.dialLocally(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	response, err := kvclient.Call(ctx, r.Routes, server, openMethod, address)
	if response.IsTimeout {
		err = os.ErrDeadlineExceeded
	}
	if err != nil {
		return nil, fmt.Errorf("dial %s from server %d: %w", address, server, err)
	}
	near, far := net.Pipe()
	t := &tunnel{Conn: near, routes: r.Routes, server: server, handle: response.Handle}
	go t.run(far)
	return t, nil
}

// tunnel is the service's end of a relayed connection. Its pipe supplies the deadlines.
type tunnel struct {
	net.Conn
	routes *kvclient.Routes
	server kv.ServerID
	handle handle
	// failure is set before the pipe is closed.
	failure atomic.Pointer[error]
}

func (t *tunnel) Read(buffer []byte) (int, error) {
	count, err := t.Conn.Read(buffer)
	if failure := t.failure.Load(); errors.Is(err, io.EOF) && failure != nil {
		err = fmt.Errorf("through server %d: %w", t.server, *failure)
	}
	return count, err
}

// run returns when either end has closed the connection.
func (t *tunnel) run(pipe net.Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	stop := func(err error) {
		if err != nil {
			t.failure.CompareAndSwap(nil, &err)
		}
		cancel()
		_ = pipe.Close() // A pipe's Close cannot fail.
	}
	go func() { stop(t.copyResponses(ctx, pipe)) }()
	stop(t.copyRequests(ctx, pipe))
	closeContext, cancelClose := context.WithTimeout(context.Background(), closeTimeout)
	defer cancelClose()
	_, _ = kvclient.Call(closeContext, t.routes, t.server, closeMethod, t.handle) // Otherwise idleTimeout closes it.
}

func (t *tunnel) copyRequests(ctx context.Context, pipe net.Conn) error {
	for buffer := make([]byte, minReadSize); ; {
		count, err := pipe.Read(buffer)
		if err != nil {
			return nil
		}
		writeContext, cancel := context.WithTimeout(ctx, openTimeout)
		_, err = kvclient.Call(writeContext, t.routes, t.server, writeMethod, writeRequest{t.handle, buffer[:count]})
		if cancel(); err != nil {
			return err
		}
	}
}

func (t *tunnel) copyResponses(ctx context.Context, pipe net.Conn) error {
	for {
		data, err := kvclient.Call(ctx, t.routes, t.server, readMethod, t.handle)
		if err == nil && len(data) > 0 {
			_, err = pipe.Write(data)
		}
		if err != nil || len(data) == 0 {
			return err
		}
	}
}
