package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// maxPendingRequests keeps half of a socket's 16-bit IDs free, so a random one is found quickly.
	maxPendingRequests = 1 << 15
	// A TCP connection is replaced after tcpIdleTimeout without a request, well before a server
	// closes it, because an update that races with that close has an unknown outcome.
	tcpIdleTimeout = 3 * time.Second
	// tcpWriteTimeout ends a connection whose server has stopped reading.
	tcpWriteTimeout = time.Second
	// udpSize is the advertised EDNS size.
	udpSize               = 1232
	udpReceiveBufferBytes = 1 << 20
)

var errTooManyRequests = fmt.Errorf("%d requests to one server are in progress", maxPendingRequests)

// reply is the response to an exchange, or the failure of its socket.
type reply struct {
	exchange *exchange
	message  []byte
	err      error
}

// exchange is one request on one socket.
type exchange struct {
	endpoint *endpoint
	// question must be repeated by the response, unless that has none and is an error.
	question []byte
	// cookie is the client cookie (RFC 7873) of one lookup, which an answer must repeat. The 16 bits of an ID would let
	// a forged response pass, or a late one to an earlier lookup of the same name, whose data may be outdated.
	cookie []byte
	// replies gets at most one reply per exchange, and must have the capacity for it.
	replies chan<- reply
	sentAt  time.Time

	socket *socket
	id     uint16
}

// transport holds the socket for one protocol and front end, and replaces it after a failure.
type transport struct {
	network string
	address netip.AddrPort
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	// dialSlot admits one dial at a time.
	dialSlot chan struct{}
	// repeatsCookies says that the server supports cookies, so that each further answer must have one (RFC 7873, section 5.3).
	repeatsCookies atomic.Bool

	mutex      sync.Mutex
	current    *socket
	lastUsedAt time.Time
	isClosed   bool
}

func newTransport(network string, address netip.AddrPort) *transport {
	return &transport{network: network, address: address, dial: new(net.Dialer).DialContext, dialSlot: make(chan struct{}, 1)}
}

// getSocket returns a connected socket. An error means that nothing was sent.
func (t *transport) getSocket(ctx context.Context, now time.Time) (*socket, error) {
	if current, err := t.getCurrent(now); current != nil || err != nil {
		return current, err
	}
	select {
	case t.dialSlot <- struct{}{}:
		defer func() { <-t.dialSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if current, err := t.getCurrent(now); current != nil || err != nil {
		return current, err
	}
	conn, err := t.dial(ctx, t.network, t.address.String())
	if err != nil {
		return nil, err
	}
	created := t.newSocket(conn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		created.fail(ErrClosed)
		return nil, ErrClosed
	}
	t.current, t.lastUsedAt = created, now
	return created, nil
}

func (t *transport) getCurrent(now time.Time) (*socket, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, ErrClosed
	}
	if t.current != nil && !t.current.checkUsable(now.Sub(t.lastUsedAt)) {
		t.current = nil
	}
	t.lastUsedAt = now
	return t.current, nil
}

func (t *transport) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	if t.current != nil {
		t.current.fail(ErrClosed)
	}
}

// socket matches responses to concurrent requests by their random IDs.
type socket struct {
	conn     net.Conn
	isStream bool
	// repeatsCookies is that of the transport, because it must outlast a connection.
	repeatsCookies *atomic.Bool
	// writeSlot admits one write to a stream at a time, so that a waiting one does not extend the deadline of a blocked one.
	writeSlot chan struct{}

	mutex   sync.Mutex
	pending map[uint16]*exchange
	err     error
	// receivedAt is the time of the last response.
	receivedAt time.Time
}

func (t *transport) newSocket(conn net.Conn) *socket {
	s := &socket{
		conn: conn, isStream: t.network == "tcp", repeatsCookies: &t.repeatsCookies, writeSlot: make(chan struct{}, 1),
		pending: map[uint16]*exchange{},
	}
	if datagramConn, ok := conn.(*net.UDPConn); ok {
		_ = datagramConn.SetReadBuffer(udpReceiveBufferBytes) // The default only loses more in a burst.
	}
	go func() { s.fail(s.receive()) }()
	return s
}

// checkUsable reports whether the socket works. It closes a connection that was idle for too long.
func (s *socket) checkUsable(idleTime time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStream && idleTime > tcpIdleTimeout && len(s.pending) == 0 {
		s.failLocked(net.ErrClosed)
	}
	return s.err == nil
}

// register gives request an unused ID. The caller must call request.cancel.
func (s *socket) register(request *exchange) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	if len(s.pending) >= maxPendingRequests {
		return errTooManyRequests
	}
	request.socket, request.id = s, uint16(rand.Uint32())
	for s.pending[request.id] != nil {
		request.id = uint16(rand.Uint32())
	}
	s.pending[request.id] = request
	return nil
}

// send writes message under the exchange's ID. A failure of the socket is delivered as the reply. An error means that ctx
// ended before anything was sent.
func (e *exchange) send(ctx context.Context, message []byte) error {
	dnswire.SetID(message, e.id)
	if e.socket.isStream {
		select {
		case e.socket.writeSlot <- struct{}{}:
			defer func() { <-e.socket.writeSlot }()
		case <-ctx.Done():
			return ctx.Err()
		}
		message = dnswire.AppendFrame(make([]byte, 0, dnswire.FrameHeaderSize+len(message)), message)
		_ = e.socket.conn.SetWriteDeadline(time.Now().Add(tcpWriteTimeout)) // If this fails, so does Write.
	}
	if _, err := e.socket.conn.Write(message); err != nil {
		e.socket.fail(err)
	}
	return nil
}

// failIfSilent ends the connection of an exchange that has timed out, unless the server has responded to another since.
func (e *exchange) failIfSilent() {
	e.socket.mutex.Lock()
	defer e.socket.mutex.Unlock()
	if e.socket.receivedAt.Before(e.sentAt) {
		e.socket.failLocked(os.ErrDeadlineExceeded)
	}
}

// cancel releases the exchange's ID.
func (e *exchange) cancel() {
	e.socket.mutex.Lock()
	defer e.socket.mutex.Unlock()
	if e.socket.pending[e.id] == e {
		delete(e.socket.pending, e.id)
	}
}

func (s *socket) receive() error {
	read := func(buffer []byte) ([]byte, error) {
		size, err := s.conn.Read(buffer)
		return buffer[:size], err
	}
	if s.isStream {
		reader := bufio.NewReader(s.conn)
		read = func(buffer []byte) ([]byte, error) { return dnswire.ReadFrame(reader, buffer) }
	}
	for buffer := make([]byte, udpSize); ; {
		message, err := read(buffer)
		if err != nil {
			return err
		}
		if len(message) >= dnswire.HeaderSize && dnswire.GetFlags(message)&dnswire.FlagResponse != 0 {
			s.deliver(message)
		}
	}
}

func (s *socket) deliver(message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receivedAt = time.Now()
	request := s.pending[dnswire.GetID(message)]
	if request == nil || !s.acceptResponse(request, message) {
		return
	}
	delete(s.pending, request.id)
	request.replies <- reply{exchange: request, message: bytes.Clone(message)}
}

// acceptResponse requires no cookie of an error or a truncated response, because a load balancer may have made it.
func (s *socket) acceptResponse(e *exchange, message []byte) bool {
	flags, sections := dnswire.GetFlags(message), message[dnswire.HeaderSize:]
	if !isAnswer(flags.Rcode()) {
		return len(sections) == 0 || bytes.HasPrefix(sections, e.question)
	}
	hasCookie := bytes.Contains(sections, e.cookie)
	if hasCookie && e.cookie != nil {
		s.repeatsCookies.Store(true)
	}
	return bytes.HasPrefix(sections, e.question) &&
		(hasCookie || flags&dnswire.FlagTruncated != 0 || !s.repeatsCookies.Load() && !hasCookieOption(message))
}

func hasCookieOption(message []byte) bool {
	response, err := unpackResponse(message)
	return err == nil && findOption(response, dns.EDNS0COOKIE) != nil
}

func (s *socket) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failLocked(err)
}

func (s *socket) failLocked(err error) {
	if s.err != nil {
		return
	}
	if stream, isTCP := s.conn.(*net.TCPConn); isTCP {
		// The kernel would otherwise keep sending, and could deliver an update minutes after its caller has given up.
		err = errors.Join(err, stream.SetLinger(0))
	}
	s.err = errors.Join(err, s.conn.Close())
	for _, request := range s.pending {
		request.replies <- reply{exchange: request, err: s.err}
	}
	clear(s.pending)
}
