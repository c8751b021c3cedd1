package transport

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
)

const (
	// maxSessionDatagrams keeps one key, with its replies, near 2^35 AES blocks, and far below the 2^32
	// messages that pseudorandom nonces allow.
	maxSessionDatagrams = 1 << 25
	// exchangeOverhead is what a datagram of kindExchange adds to its two payloads.
	exchangeOverhead = len(sessionID{}) + lengthPrefixSize
)

// Socket sends requests and receives their responses, without allocation. A socket of the peer port also
// receives requests, and answers them.
//
// It accepts only responses to its own requests, but the network can duplicate or replay those, so a request
// ID in a payload must not repeat during the life of the Socket.
//
// On an ephemeral port one goroutine may send while another reads. On the peer port all calls must be serialized.
type Socket struct {
	peer *Peer
	conn *udp.Conn
	// port is nil on an ephemeral port.
	port *portState
	// current seals requests; previous still opens late responses.
	current, previous atomic.Pointer[session]

	sealer               *sealer
	sessionDatagramCount int
	paths                pathTable
	exchange             []byte

	// onEcho, unless nil, receives the echoes of probes in place of paths.
	onEcho func(payload []byte)

	reader    *udp.Reader
	datagrams []Datagram
}

// NewSocket opens a socket on an ephemeral port that reaches IPv4 and IPv6 servers. Read it with TryRead and a udp.Poller.
func (p *Peer) NewSocket() (*Socket, error) { return p.openSocket(true) }

func (p *Peer) openSocket(isPolled bool) (*Socket, error) {
	conn, err := udp.Listen(netip.AddrPort{}, udp.Options{
		ReceiveBufferBytes: socketBufferBytes, SendBufferBytes: socketBufferBytes, Segmentation: true,
		Polled: isPolled, Timestamps: isPolled,
	})
	if err != nil {
		return nil, err
	}
	return newSocket(p, conn, nil), nil
}

func newSocket(peer *Peer, conn *udp.Conn, port *portState) *Socket {
	return &Socket{
		peer: peer, conn: conn, port: port, sealer: newSealer(peer, conn),
		paths: pathTable{paths: map[netip.AddrPort]*path{}}, reader: conn.NewReader(maxBatchSize, maxDatagramSize),
	}
}

// GetConn returns the connection to add to a udp.Poller.
func (s *Socket) GetConn() *udp.Conn { return s.conn }

// CanReach reports whether a socket of the peer port, which is bound to one address, can send to address.
func (s *Socket) CanReach(address netip.AddrPort) bool {
	local, remote := s.conn.LocalAddress().Addr(), address.Addr().Unmap()
	return local.Is4() == remote.Is4() && (local.IsUnspecified() || local.IsLoopback() == remote.IsLoopback())
}

// GetPayloadLimit returns the largest payload that is known to reach address, and to return from it: between
// MinPayloadLimit and MaxPayloadLimit, and 1392 at an MTU of 1500. It changes with the outcome of probes.
func (s *Socket) GetPayloadLimit(address netip.AddrPort) int { return s.paths.getPayloadLimit(address) }

// SendRequests seals a copy of requests for the peer port at address, and queues it until Flush.
func (s *Socket) SendRequests(address netip.AddrPort, requests []byte) {
	s.send(kindRead, address, requests)
}

func (s *Socket) send(kind datagramKind, address netip.AddrPort, payload []byte) {
	payloadLimit := s.probePath(address)
	s.sealer.send(kind, &ReturnPath{session: s.useSession(address), remote: address, payloadLimit: payloadLimit}, payload)
}

// probePath queues the probes that are due for address, and returns its payload limit.
func (s *Socket) probePath(address netip.AddrPort) (payloadLimit int) {
	payloadLimit, probeSizes := s.paths.takeProbes(address)
	for _, size := range probeSizes {
		s.sealer.send(kindProbe, &ReturnPath{session: s.useSession(address), remote: address, payloadLimit: size}, probePayload[:size])
	}
	return payloadLimit
}

// SendResponses seals a copy of responses for a requester, and queues it until Flush. A request may get any
// number of responses, at any later time.
func (s *Socket) SendResponses(to *ReturnPath, responses []byte) {
	s.sealer.send(kindReply, to, responses)
}

// TrySendExchange is SendResponses and SendRequests in one datagram, which needs kv.Format2. It returns false, and
// sends nothing, unless the requester is the peer port at address, both use one secret, and the payloads fit.
func (s *Socket) TrySendExchange(to *ReturnPath, responses []byte, address netip.AddrPort, requests []byte) bool {
	if to.remote != address || exchangeOverhead+len(responses)+len(requests) > to.payloadLimit {
		return false
	}
	own := s.useSession(address).key
	if own.getTag() != to.session.key.getTag() {
		return false
	}
	id := own.getID()
	s.exchange = append(s.exchange[:0], id[:]...)
	s.exchange = binary.BigEndian.AppendUint16(s.exchange, uint16(len(responses)))
	s.exchange = append(append(s.exchange, responses...), requests...)
	s.sealer.send(kindExchange, to, s.exchange)
	s.probePath(address)
	return true
}

// Flush sends the queued datagrams in one system call. It never blocks.
func (s *Socket) Flush() { s.sealer.flush() }

// useSession returns the session for one more datagram of requests to destination.
func (s *Socket) useSession(destination netip.AddrPort) *session {
	g, current := &s.peer.keyring.Load().send, s.current.Load()
	if s.sessionDatagramCount++; current != nil && current.key.getTag() == g.tag && s.sessionDatagramCount < maxSessionDatagrams {
		return current
	}
	var id sessionID
	_, _ = rand.Read(id[:])
	if port := s.port; port != nil {
		// The first two bytes select the socket of a peer port, and so must bring the responses to this one.
		multiple := int(binary.BigEndian.Uint16(id[:])) % (math.MaxUint16 / port.socketCount)
		binary.BigEndian.PutUint16(id[:], uint16(multiple*port.socketCount+port.socketIndex))
	}
	copy(id[sourceTagOffset:], g.deriveSourceTag(id, s.findSourceAddress(destination)))
	s.previous.Store(current)
	s.current.Store(newSession(g, id))
	s.sessionDatagramCount = 0
	return s.current.Load()
}

// TryRead returns the valid datagrams that are queued, possibly none. It fails once the socket is closed.
func (s *Socket) TryRead() ([]Datagram, error) { return s.openDatagrams(s.reader.TryRead()) }

// read blocks on a socket that is not polled. Its errors include net.ErrClosed.
func (s *Socket) read() ([]Datagram, error) { return s.openDatagrams(s.reader.Read()) }

// IsBacklogged reports whether the last read filled its batch, so that more may be queued.
func (s *Socket) IsBacklogged() bool { return s.reader.IsBacklogged() }

// Close closes a socket of NewSocket. Any goroutine may call it.
func (s *Socket) Close() error { return s.conn.Close() }

func (s *Socket) openDatagrams(messages []udp.Message, err error) ([]Datagram, error) {
	if len(messages) == 0 {
		return nil, err
	}
	s.datagrams = s.datagrams[:0]
	var invalidCount uint64
	now := time.Now()
	for i := range messages {
		if !s.openDatagram(&messages[i], now) {
			invalidCount++
		}
	}
	s.peer.counters.add(invalidDrops, invalidCount)
	s.peer.counters.add(datagramsReceived, uint64(len(messages))-invalidCount)
	return s.datagrams, err
}
