package transport

import (
	"crypto/subtle"
	"net"
	"net/netip"
	"sync"
)

// The source address of a datagram is not sealed, so an observer can replay a request from the address of a third
// party, which then gets the responses. A requester therefore puts a *source tag*, a keyed hash of its own address,
// into its session ID. A challenge to the source address would cost a round trip, and the observer could see it.
const (
	sourceTagOffset = 2
	sourceTagEnd    = 8
)

// deriveSourceTag ignores the source tag in id.
func (g *generation) deriveSourceTag(id sessionID, source netip.Addr) []byte {
	address := source.As16()
	label := "stripedns datagram source 1" + string(id[sourceTagEnd:]) + string(address[:])
	return g.Value.Derive(label, sourceTagEnd-sourceTagOffset)
}

// findSourceAddress returns the address from which the socket sends to destination, which is invalid without a route.
func (s *Socket) findSourceAddress(destination netip.AddrPort) netip.Addr {
	if bound := s.conn.LocalAddress().Addr(); !bound.IsUnspecified() {
		return bound
	}
	routed, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}
	}
	defer func() { _ = routed.Close() }()
	return routed.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

// verifySource reports whether source matches the source tag of requester.
func (s *Socket) verifySource(requester *session, source netip.Addr) bool {
	if source != requester.source {
		id, g := requester.key.getID(), requester.secret
		requester.source = source
		requester.isSourceVerified = subtle.ConstantTimeCompare(id[sourceTagOffset:sourceTagEnd], g.deriveSourceTag(id, source)) == 1
	}
	return requester.isSourceVerified
}

// maxProvenAddressCount bounds provenAddresses. At capacity a random one is evicted.
const maxProvenAddressCount = 1 << 16

// provenAddresses holds the addresses from which a process of the cluster has completed a TLS handshake. A requester
// behind NAT has no valid source tag. The first response that is withheld from it makes it connect, and so prove its address.
type provenAddresses struct {
	mutex     sync.RWMutex
	addresses map[netip.Addr]bool
}

func (p *provenAddresses) add(address netip.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for evicted := range p.addresses {
		if len(p.addresses) < maxProvenAddressCount {
			break
		}
		delete(p.addresses, evicted)
	}
	p.addresses[address] = true
}

func (p *provenAddresses) contains(address netip.Addr) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.addresses[address]
}
