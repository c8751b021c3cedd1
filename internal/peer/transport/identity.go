package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"maps"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// FetchCertificate returns the certificate that target presents in a new handshake, which makes it adopt a replaced credentials file.
func (p *Peer) FetchCertificate(ctx context.Context, target Target) (*x509.Certificate, error) {
	conn, _, err := p.dial(ctx, connectionKey{target: target, protocol: protocolRPC})
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", target, ErrUnreachable, err)
	}
	return conn.ConnectionState().PeerCertificates[0], conn.NetConn().Close()
}

// ListConnectedServers returns the servers of the core that a Call reaches without a handshake, in random order.
func (p *Peer) ListConnectedServers() (servers []kv.ServerID) {
	p.mutex.Lock()
	connections := maps.Clone(p.outbound)
	p.mutex.Unlock()
	for key, c := range connections {
		c.mutex.Lock()
		if key.protocol == protocolRPC && key.target.ID != 0 && c.remote.Role == pki.RoleServer && c.ctx.Err() == nil {
			servers = append(servers, key.target.ID)
		}
		c.mutex.Unlock()
	}
	return servers
}
