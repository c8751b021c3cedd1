package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSessionCount bounds the ciphers, about 1 KiB each, that one socket of the peer port caches.
// At capacity a random one is evicted; deriving it again takes about 2 microseconds.
const maxSessionCount = 8192

// Datagram is an authenticated datagram. Its payloads are valid until the next read from its Socket.
type Datagram struct {
	// Server is the sender, or 0 for a gateway or a command. It can differ from the server that the
	// address was believed to have.
	Server kv.ServerID
	// Responses answers requests of this socket. Requests is answered through ReturnPath. Either may be nil.
	Responses, Requests []byte
	ReturnPath          ReturnPath
	// Age is how long the datagram waited in the socket's buffer.
	Age time.Duration
}

// ReturnPath is everything needed to seal and send a datagram to one requesting socket. It may be retained.
type ReturnPath struct {
	session      *session
	remote       netip.AddrPort
	local        netip.Addr
	payloadLimit int
	isVerified   bool
	isProven     bool
}

// IsVerified reports whether the requester has authenticated the address that responses go to. That is not so behind
// NAT, for the first release, and for a datagram that an observer replays from the address of a third party.
func (p *ReturnPath) IsVerified() bool { return p.isVerified }

// IsProven reports whether the address that responses go to is known to be in the cluster: it is verified, or has made a TLS connection.
func (p *ReturnPath) IsProven() bool { return p.isProven }

// IsFromCell reports whether the requester is a cell, and this process is not.
func (p *ReturnPath) IsFromCell() bool { return p.session.realm != "" }

// GetPayloadLimit returns the largest payload that fits the route to the requester.
func (p *ReturnPath) GetPayloadLimit() int { return p.payloadLimit }

// GetRequester returns a random number that identifies the requesting socket.
func (p *ReturnPath) GetRequester() uint64 {
	id := p.session.key.getID()
	return binary.BigEndian.Uint64(id[8:])
}

// portState is what only a socket of the peer port has.
type portState struct {
	socketIndex, socketCount int
	// sessions caches the sessions of requesters.
	sessions    map[sessionKey]*session
	handleWrite WriteHandler
	// mayDelayReply may be nil.
	mayDelayReply func(request []byte) bool
	// writeReplies is shared by the sockets of a listener.
	writeReplies *outbox[ReturnPath]
}

// openDatagram adds message to s.datagrams or handles it. It returns false for an invalid datagram.
func (s *Socket) openDatagram(message *udp.Message, now time.Time) bool {
	h, ok := parseHeader(message.Data)
	if !ok {
		return false
	}
	datagram := Datagram{
		Server: h.server, Age: message.GetAge(now),
		ReturnPath: ReturnPath{remote: message.Remote, local: message.Local, payloadLimit: h.payloadLimit},
	}
	if h.kind == kindRead || h.kind == kindWrite || h.kind == kindProbe {
		ok = s.openRequests(&h, message.Data, &datagram)
	} else {
		ok = s.openResponses(&h, message.Data, &datagram)
	}
	if ok && (datagram.Responses != nil || datagram.Requests != nil) {
		s.datagrams = append(s.datagrams, datagram)
	}
	return ok
}

func (s *Socket) openRequests(h *header, sealed []byte, datagram *Datagram) bool {
	requester := s.findSession(h.session, h.server)
	if requester == nil {
		return false
	}
	payload, ok := requester.open(sealed)
	switch {
	case !ok || !s.acceptRequester(requester, datagram):
	case h.kind == kindRead:
		datagram.Requests = payload
	case h.kind == kindProbe:
		s.sealer.send(kindProbeEcho, &datagram.ReturnPath, payload)
	case s.port.handleWrite != nil && requester.realm == "":
		ok = s.port.handleWrites(datagram.ReturnPath, bytes.Clone(payload))
	}
	return ok
}

func (s *Socket) openResponses(h *header, sealed []byte, datagram *Datagram) bool {
	own := s.current.Load()
	if own != nil && own.key != h.session {
		own = s.previous.Load()
	}
	// A withdrawn server knows the keys of the sessions in which it has received requests.
	if own == nil || own.key != h.session || s.isRetired(own) {
		return false
	}
	payload, ok := own.open(sealed)
	switch {
	case ok && h.kind == kindReply:
		datagram.Responses = payload
	case ok && h.kind == kindExchange:
		return s.splitExchange(h.session, payload, datagram)
	case ok && h.kind == kindProbeEcho && s.onEcho != nil:
		s.onEcho(payload)
	case ok && h.kind == kindProbeEcho:
		s.paths.confirmSize(datagram.ReturnPath.remote, len(payload))
	case ok && h.kind == kindStaleSecret:
		if callback := s.peer.onStaleSecret.Load(); callback != nil {
			(*callback)(Target{ID: h.server, Address: datagram.ReturnPath.remote})
		}
	default:
		return false
	}
	return true
}

// splitExchange takes the requests to be of the generation that sealed them.
func (s *Socket) splitExchange(key sessionKey, payload []byte, datagram *Datagram) bool {
	if len(payload) < exchangeOverhead {
		return false
	}
	copy(key[len(filterTag{}):], payload)
	end := exchangeOverhead + int(binary.BigEndian.Uint16(payload[len(sessionID{}):]))
	requester := s.findSession(key, datagram.Server)
	if end > len(payload) || requester == nil {
		return false
	}
	if datagram.Responses = payload[exchangeOverhead:end:end]; s.acceptRequester(requester, datagram) {
		datagram.Requests = payload[end:]
	}
	return true
}

// findSession returns nil on an ephemeral port, and for an unknown generation. The ID of the sender selects the realm, so a cell that
// names another sender cannot be decrypted.
func (s *Socket) findSession(key sessionKey, sender kv.ServerID) *session {
	keyring := s.peer.keyring.Load()
	g, realm := keyring.findGeneration(key.getTag()), keyring.realms[sender]
	if s.port == nil || g == nil {
		return nil
	}
	if cached := s.port.sessions[key]; cached != nil && cached.realm == realm {
		return cached
	}
	s.peer.counters.add(sessionDerivations, 1)
	derived := newSession(g.deriveForRealm(realm), key.getID())
	derived.realm = realm
	return derived
}

func (s *Socket) isRetired(checked *session) bool {
	return checked.secret.Generation < s.peer.keyring.Load().minGeneration
}

// acceptRequester is called only for an authentic datagram, so a forged one never enters the cache.
// It returns false, and queues a notice for the next Flush, if the requester's secret is retired.
func (s *Socket) acceptRequester(requester *session, datagram *Datagram) bool {
	if !requester.isCached {
		for evicted := range s.port.sessions {
			if len(s.port.sessions) < maxSessionCount {
				break
			}
			delete(s.port.sessions, evicted)
		}
		s.port.sessions[requester.key], requester.isCached = requester, true
	}
	datagram.ReturnPath.session = requester
	if !s.isRetired(requester) {
		from := &datagram.ReturnPath
		from.isVerified = s.verifySource(requester, from.remote.Addr())
		from.isProven = from.isVerified || s.peer.proven.contains(from.remote.Addr())
		return true
	}
	s.peer.counters.add(staleSecretDrops, 1)
	s.sealer.send(kindStaleSecret, &datagram.ReturnPath, nil)
	return false
}

func (p *portState) handleWrites(from ReturnPath, payload []byte) bool {
	reply := func(response []byte) { p.writeReplies.add(from, response) }
	replyDelayable := func(response []byte) { p.writeReplies.addDelayable(from, response) }
	return visitPacked(payload, func(request []byte) {
		if p.mayDelayReply != nil && p.mayDelayReply(request) {
			p.handleWrite(request, replyDelayable)
		} else {
			p.handleWrite(request, reply)
		}
	})
}
