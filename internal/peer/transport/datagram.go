package transport

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/dchest/siphash"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/kv"
)

// The layout of a datagram's header, which is authenticated but not encrypted.
const (
	datagramVersion = 1

	kindOffset   = 1
	limitOffset  = 2
	serverOffset = 4
	tagOffset    = 8
	nonceOffset  = 32
	headerSize   = 44
	// datagramOverhead adds the GCM tag.
	datagramOverhead = headerSize + 16
)

const (
	// ipOverhead is an IPv6 and a UDP header.
	ipOverhead      = 48
	maxDatagramSize = 9000 - ipOverhead
	// MinPayloadLimit is the payload size that fits every route: that of a 1280-byte MTU.
	MinPayloadLimit = 1280 - ipOverhead - datagramOverhead
	// MaxPayloadLimit is the payload size on loopback and on routes with jumbo frames.
	MaxPayloadLimit = maxDatagramSize - datagramOverhead
	// maxBatchSize is the number of datagrams received in one system call.
	maxBatchSize = 64
	// socketBufferBytes holds about 5,000 small datagrams, if net.core.rmem_max allows it.
	socketBufferBytes = 2 << 20
)

type datagramKind uint8

const (
	kindRead datagramKind = iota + 1
	kindWrite
	kindReply
	// kindStaleSecret answers a request under a retired generation. It has no payload.
	kindStaleSecret
	// kindExchange is a reply that also carries requests, since kv.Format2. Its payload is the sender's
	// sessionID, the length of the responses (2 bytes), the responses and the requests.
	kindExchange
	// kindProbe asks for a kindProbeEcho with the same payload, which is padding (path.go).
	kindProbe
	kindProbeEcho
)

// sessionID is chosen by a requesting socket. It is random except for its source tag.
type sessionID [16]byte

// sessionKey is the part of the header that selects the cipher: a filterTag and a sessionID.
type sessionKey [nonceOffset - tagOffset]byte

// session is a key shared by one requesting socket and the servers that answer it.
type session struct {
	key    sessionKey
	cipher cipher.AEAD
	// secret is the one from which cipher is derived. realm is empty unless the requester is a cell, and this process is not.
	secret *generation
	realm  string
	// The remaining fields are used only by the socket that derived the session for a requester.
	isCached bool
	// source is the address of the last request, and isSourceVerified says that it matches the source tag.
	source           netip.Addr
	isSourceVerified bool
}

func newSession(g *generation, id sessionID) *session {
	s := &session{cipher: g.deriveCipher(id), secret: g}
	copy(s.key[copy(s.key[:], g.tag[:]):], id[:])
	return s
}

func (k sessionKey) getTag() filterTag { return filterTag(k[:]) }
func (k sessionKey) getID() sessionID  { return sessionID(k[len(filterTag{}):]) }

// header is the decoded start of a datagram.
type header struct {
	kind datagramKind
	// payloadLimit is the largest payload that the route between the two ends carries.
	payloadLimit int
	// server is the sender, or 0 if the sender is not a server.
	server  kv.ServerID
	session sessionKey
}

func parseHeader(datagram []byte) (header, bool) {
	if len(datagram) < datagramOverhead || datagram[0] != datagramVersion {
		return header{}, false
	}
	return header{
		kind:         datagramKind(datagram[kindOffset]),
		payloadLimit: min(max(int(binary.BigEndian.Uint16(datagram[limitOffset:])), MinPayloadLimit), MaxPayloadLimit),
		server:       kv.ServerID(binary.BigEndian.Uint32(datagram[serverOffset:])),
		session:      sessionKey(datagram[tagOffset:]),
	}, true
}

// open authenticates datagram, whose header is valid, and decrypts its payload in place.
func (s *session) open(datagram []byte) ([]byte, bool) {
	payload, err := s.cipher.Open(datagram[headerSize:headerSize], datagram[nonceOffset:headerSize], datagram[headerSize:],
		datagram[:headerSize])
	return payload, err == nil
}

// sealer seals datagrams and queues them on a socket. It is not safe for concurrent use.
type sealer struct {
	peer   *Peer
	conn   *udp.Conn
	writer *udp.Writer
	// nonceKey is random and never leaves the sealer. sealCount makes equal messages look different.
	nonceKey    [16]byte
	sealCount   uint64
	buffer      []byte
	queuedCount uint64
}

func newSealer(peer *Peer, conn *udp.Conn) *sealer {
	s := &sealer{peer: peer, conn: conn, writer: conn.NewWriter()}
	_, _ = rand.Read(s.nonceKey[:])
	return s
}

// seal returns a datagram that is valid until the next call.
//
// The nonce is a keyed hash of everything that is sealed, as in the SIV construction. A counter alone
// would repeat when a memory snapshot of the process is resumed, and so can the kernel's random numbers.
// Two copies of a sealer instead use one nonce only for identical datagrams, which is harmless.
func (s *sealer) seal(kind datagramKind, to *ReturnPath, payload []byte) []byte {
	s.sealCount++
	datagram := s.buffer[:0]
	datagram = append(datagram, datagramVersion, byte(kind))
	datagram = binary.BigEndian.AppendUint16(datagram, uint16(to.payloadLimit))
	datagram = binary.BigEndian.AppendUint32(datagram, uint32(s.peer.serverID))
	datagram = append(datagram, to.session.key[:]...)
	datagram = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(datagram, s.sealCount), 0)
	datagram = append(slices.Grow(datagram, len(payload)+datagramOverhead-headerSize), payload...)
	high, low := siphash.Hash128(binary.LittleEndian.Uint64(s.nonceKey[:]), binary.LittleEndian.Uint64(s.nonceKey[8:]), datagram)
	binary.BigEndian.PutUint64(datagram[nonceOffset:], high)
	binary.BigEndian.PutUint32(datagram[nonceOffset+8:], uint32(low))
	sealed := to.session.cipher.Seal(datagram[headerSize:headerSize], datagram[nonceOffset:headerSize], payload, datagram[:headerSize])
	s.buffer = datagram[:headerSize+len(sealed)]
	return s.buffer
}

func (s *sealer) send(kind datagramKind, to *ReturnPath, payload []byte) {
	if len(payload) > MaxPayloadLimit {
		s.peer.counters.add(oversizeDrops, 1)
		return
	}
	s.writer.Add(s.seal(kind, to, payload), to.remote, to.local)
	s.queuedCount++
}

func (s *sealer) flush() {
	if s.queuedCount == 0 {
		return
	}
	dropCount := uint64(s.writer.Flush())
	s.peer.counters.add(sendDrops, dropCount)
	s.peer.counters.add(datagramsSent, s.queuedCount-dropCount)
	s.queuedCount = 0
}
