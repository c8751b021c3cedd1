package transport

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/peer/pki"
)

// FetchIdentity returns the certificate that target presents in a new handshake, which makes it adopt a replaced credentials file.
func (p *Peer) FetchIdentity(ctx context.Context, target Target) (pki.Identity, error) {
	conn, identity, err := p.dial(ctx, connectionKey{target: target, protocol: protocolRPC})
	if err != nil {
		return pki.Identity{}, fmt.Errorf("%s: %w: %w", target, ErrUnreachable, err)
	}
	return identity, conn.NetConn().Close()
}
