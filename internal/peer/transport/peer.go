package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

var (
	// ErrUnreachable means that a connection could not be opened or was lost. A request that was
	// already sent may have been executed.
	ErrUnreachable = errors.New("unreachable")
	errRevoked     = errors.New("certificate is revoked")
)

// Target names a server.
type Target struct {
	// ID must match the server's certificate; 0 accepts any server of the core.
	ID      kv.ServerID
	Address netip.AddrPort
}

// String returns the ID, if known, and the address.
func (t Target) String() string {
	if t.ID == 0 {
		return t.Address.String()
	}
	return fmt.Sprintf("server %d (%s)", t.ID, t.Address)
}

// Access is the part of the catalog that says who belongs to the cluster.
type Access struct {
	// Secrets are the accepted generations after 0, whose secret is in the credentials.
	Secrets []Secret
	// SendGeneration seals requests. Datagrams under a generation below MinGeneration are refused.
	SendGeneration, MinGeneration uint32
	// Realms holds the realm of each server of a cell. It is empty in a cell, whose Secrets are those of its own realm.
	Realms map[kv.ServerID]string
	// IsRevoked reports whether a certificate has lost access; nil revokes none.
	IsRevoked func(pki.Identity) bool
}

// Peer is one process's end of all peer traffic. It is safe for concurrent use, and is a
// metrics.Source. It has no socket or goroutine until it is used.
type Peer struct {
	credentials *pki.Credentials
	// serverID is 0 unless the process is a server.
	serverID kv.ServerID
	realm    string
	logger   *slog.Logger
	// preamble precedes the TLS handshake, so that junk connections cost no handshake.
	preamble filterTag
	// idleTimeout closes an unused RPC or write connection.
	idleTimeout   time.Duration
	counters      counters
	keyring       atomic.Pointer[keyring]
	isRevoked     atomic.Pointer[func(pki.Identity) bool]
	onStaleSecret atomic.Pointer[func(Target)]
	onRejection   atomic.Pointer[func(pki.Identity)]
	methods       sync.Map // method name to rpcHandler
	rejectionLog  rate.Sometimes
	proven        provenAddresses
	// leaseConnections maps a server ID to the connection of its last lease message.
	leaseConnections sync.Map

	mutex     sync.Mutex // guards the fields below
	outbound  map[connectionKey]*connection
	inbound   map[*connection]struct{}
	listeners map[*Listener]struct{}
	// sharedStreams holds the newest accepted message connection of each server with a lower ID.
	sharedStreams map[kv.ServerID]*connection
	isClosed      bool
}

// NewPeer returns a peer that uses the datagram secret of generation 0 until SetAccess.
func NewPeer(credentials *pki.Credentials, logger *slog.Logger) *Peer {
	p := &Peer{
		credentials:   credentials,
		logger:        logger,
		preamble:      credentials.DatagramSecret().GetPreamble(),
		idleTimeout:   defaultIdleTimeout,
		rejectionLog:  rate.Sometimes{Interval: time.Minute},
		proven:        provenAddresses{addresses: map[netip.Addr]bool{}},
		outbound:      map[connectionKey]*connection{},
		inbound:       map[*connection]struct{}{},
		listeners:     map[*Listener]struct{}{},
		sharedStreams: map[kv.ServerID]*connection{},
	}
	if identity := credentials.Identity(); identity.Role.IsServer() {
		p.serverID, p.realm = kv.ServerID(identity.ID), identity.Realm
	}
	first := newGeneration(Secret{Value: credentials.DatagramSecret()})
	p.keyring.Store(&keyring{generations: []generation{first}, send: first})
	return p
}

// SetAccess adopts new datagram secrets and closes the connections of revoked certificates.
func (p *Peer) SetAccess(access Access) {
	p.mutex.Lock()
	if access.IsRevoked != nil {
		p.isRevoked.Store(&access.IsRevoked)
	}
	p.keyring.Store(p.keyring.Load().applyAccess(&access))
	for listener := range p.listeners {
		if err := listener.updateFilter(); err != nil {
			p.logger.Error("cannot update the peer port's socket filter", "error", err)
		}
	}
	connections := p.listConnectionsLocked()
	p.mutex.Unlock()
	for _, c := range connections {
		c.closeIfRevoked()
	}
}

// OnStaleSecret sets the function that is called when a server refuses this process's datagram
// secret as outdated. It should start a catalog refresh from that server, and must not block.
func (p *Peer) OnStaleSecret(callback func(Target)) { p.onStaleSecret.Store(&callback) }

// Close closes every connection. Listeners, sockets and write clients are closed by their owners.
func (p *Peer) Close() {
	p.mutex.Lock()
	p.isClosed = true
	connections := p.listConnectionsLocked()
	p.mutex.Unlock()
	for _, c := range connections {
		c.close(net.ErrClosed)
	}
}

func (p *Peer) listConnectionsLocked() []*connection {
	connections := make([]*connection, 0, len(p.outbound)+len(p.inbound))
	for _, c := range p.outbound {
		connections = append(connections, c)
	}
	for c := range p.inbound {
		connections = append(connections, c)
	}
	return connections
}

func (p *Peer) checkRevocation(identity pki.Identity) error {
	if isRevoked := p.isRevoked.Load(); isRevoked != nil && (*isRevoked)(identity) {
		return fmt.Errorf("%s: %w", identity, errRevoked)
	}
	return nil
}

// IsLocal reports whether target is this process.
func (p *Peer) IsLocal(target Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for listener := range p.listeners {
		if listener.Address() == target.Address {
			return true
		}
	}
	return target.ID != 0 && target.ID == p.serverID
}

// GetRole returns the role in the certificate of this process.
func (p *Peer) GetRole() pki.Role { return p.credentials.Identity().Role }

// GetRealm returns the realm in the certificate of this process, which is empty outside a cell.
func (p *Peer) GetRealm() string { return p.realm }
