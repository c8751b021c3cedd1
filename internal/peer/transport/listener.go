package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// Handlers receive the traffic of the peer port, apart from RPC (Handle). Traffic without a handler
// is discarded.
type Handlers struct {
	// ServeSocket takes over one UDP socket, and reads it with TryRead and a udp.Poller until it is closed.
	// Without it, the listener reads the sockets, and discards everything but writes.
	ServeSocket func(*Socket) error
	Write       WriteHandler
	// DatagramWrite, unless nil, replaces Write for the requests that arrive in datagrams.
	DatagramWrite WriteHandler
	// MayDelayReply, unless nil, reports whether the replies to a write request may wait to share a datagram with others.
	MayDelayReply func(request []byte) bool
	// GatewayWrite, unless nil, replaces Write on the connections of gateways.
	GatewayWrite WriteHandler
	// Message receives what another server passed to SendMessage, and may retain it. It is called
	// from one goroutine per connection; blocking applies backpressure to that sender alone.
	Message func(from kv.ServerID, message []byte)
	// LeaseMessage is Message for SendLeaseMessage. It needs Message to be set.
	LeaseMessage func(from kv.ServerID, message []byte)
	// AcceptsCellMessage, unless nil, selects the messages of cells that reach Message.
	AcceptsCellMessage func(from pki.Identity, message []byte) bool
	// Connect, unless nil, is called when this server has dialed a connection for messages or calls, and by Listen for
	// those that precede it. It must not block.
	Connect func(to Target)
	// Disconnect, a hint that a server may have stopped, is called when its message connection ends.
	Disconnect func(from kv.ServerID)
}

// Listener is a server's peer port: one port number, UDP and TCP.
type Listener struct {
	peer     *Peer
	handlers Handlers
	tcp      net.Listener
	sockets  []*udp.Conn
	// unidentified holds the connections that have not sent the preamble yet.
	unidentified *tcp.Table[net.Conn]
	// connectionSlots has one element per connection that is past the preamble.
	connectionSlots chan struct{}
	// ctx ends when the listener closes.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Listen serves the peer port at address with socketCount UDP sockets.
// Port 0 selects a free port.
func (p *Peer) Listen(address netip.AddrPort, socketCount int, handlers Handlers) (*Listener, error) {
	l := &Listener{peer: p, handlers: handlers, unidentified: newUnidentifiedTable(), connectionSlots: make(chan struct{}, maxInboundCount)}
	err := l.bind(address, max(socketCount, 1))
	// A free TCP port may be in use for UDP.
	for attempt := 0; address.Port() == 0 && errors.Is(err, syscall.EADDRINUSE) && attempt < 10; attempt++ {
		err = l.bind(address, max(socketCount, 1))
	}
	if err != nil {
		return nil, fmt.Errorf("peer port: %w", err)
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	p.mutex.Lock()
	p.listeners[l] = struct{}{}
	err = l.updateFilter()
	earlierConnections := slices.Collect(maps.Keys(p.outbound))
	p.mutex.Unlock()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("peer port: attach socket filter: %w", err), l.Close())
	}
	if err := l.startSockets(); err != nil {
		return nil, errors.Join(fmt.Errorf("peer port: %w", err), l.Close())
	}
	l.goroutines.Go(l.acceptConnections)
	for _, key := range earlierConnections {
		l.reportConnection(key)
	}
	return l, nil
}

func (l *Listener) reportConnection(key connectionKey) {
	if l.handlers.Connect != nil && key.protocol != protocolWrite && key.protocol != protocolLease {
		l.handlers.Connect(key.target)
	}
}

// bind opens TCP first: without SO_REUSEPORT it fails if another process has the port.
func (l *Listener) bind(address netip.AddrPort, socketCount int) (err error) {
	setTimeouts := func(raw syscall.RawConn) error {
		// The kernel withholds a connection until it sends data. Accepted ones inherit the timeout.
		return errors.Join(tcp.SetOption(raw, unix.TCP_DEFER_ACCEPT, int(preambleTimeout.Seconds())),
			tcp.SetOption(raw, unix.TCP_USER_TIMEOUT, int(handshakeTimeout.Milliseconds())))
	}
	l.sockets = nil
	if l.tcp, err = tcp.Listen("tcp", address, setTimeouts); err != nil {
		return err
	}
	address = netip.AddrPortFrom(address.Addr(), l.tcp.Addr().(*net.TCPAddr).AddrPort().Port())
	for range socketCount {
		socket, err := udp.Listen(address, udp.Options{
			ReusePort: socketCount > 1, Timestamps: true, Segmentation: true, Polled: l.handlers.ServeSocket != nil,
			ReceiveBufferBytes: socketBufferBytes, SendBufferBytes: socketBufferBytes,
		})
		if err != nil {
			return errors.Join(err, l.closeSockets())
		}
		l.sockets = append(l.sockets, socket)
	}
	return nil
}

func (l *Listener) startSockets() error {
	if len(l.sockets) > 1 {
		if err := l.sockets[0].SetSocketSelector(buildSocketSelector(len(l.sockets))); err != nil {
			return fmt.Errorf("attach socket selector: %w", err)
		}
	}
	replySealer := newSealer(l.peer, l.sockets[0])
	writeReplies := newOutbox(l.peer, datagramSender[ReturnPath]{
		getPayloadLimit: func(to ReturnPath) int { return to.payloadLimit },
		send:            func(to ReturnPath, payload []byte) { replySealer.send(kindReply, &to, payload) },
		flush:           replySealer.flush,
	})
	context.AfterFunc(l.ctx, func() { close(writeReplies.done) })
	l.goroutines.Go(writeReplies.run)
	for index, conn := range l.sockets {
		socket := newSocket(l.peer, conn, &portState{
			socketIndex: index, socketCount: len(l.sockets), sessions: map[sessionKey]*session{},
			handleWrite: l.handlers.Write, mayDelayReply: l.handlers.MayDelayReply, writeReplies: writeReplies,
		})
		if l.handlers.DatagramWrite != nil {
			socket.port.handleWrite = l.handlers.DatagramWrite
		}
		if l.handlers.ServeSocket == nil {
			l.goroutines.Go(socket.serveWrites)
		} else if err := l.handlers.ServeSocket(socket); err != nil {
			return err
		}
	}
	return nil
}

// buildSocketSelector returns a program that selects a socket by the first two bytes of the session ID.
// A response has the session of its request, so it reaches the socket that chose that ID.
func buildSocketSelector(socketCount int) []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: tagOffset + uint32(len(filterTag{}))},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(socketCount)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}

func (s *Socket) serveWrites() {
	for {
		if _, err := s.read(); errors.Is(err, net.ErrClosed) {
			return
		}
		s.Flush()
	}
}

func (l *Listener) updateFilter() (err error) {
	program := l.peer.keyring.Load().buildFilter()
	for _, socket := range l.sockets {
		err = errors.Join(err, socket.SetFilter(program))
	}
	return err
}

// Address returns the bound address.
func (l *Listener) Address() netip.AddrPort { return l.sockets[0].LocalAddress() }

// Close closes the port and its connections, cancels the context of running RPC handlers, and
// waits until every handler has returned.
func (l *Listener) Close() error {
	l.peer.mutex.Lock()
	delete(l.peer.listeners, l)
	l.peer.mutex.Unlock()
	l.cancel()
	err := l.closeSockets()
	l.goroutines.Wait()
	return err
}

func (l *Listener) closeSockets() error {
	err := l.tcp.Close()
	for _, socket := range l.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}
