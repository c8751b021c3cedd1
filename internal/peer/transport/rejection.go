package transport

import (
	"context"
	"errors"
	"net"

	"github.com/stripedns/stripedns/internal/peer/pki"
)

// OnRejection sets the function that is called when an authenticated peer rejects this process's certificate. It must not block.
func (p *Peer) OnRejection(callback func(pki.Identity)) { p.onRejection.Store(&callback) }

// reportRejection warns if c ended with a TLS alert. In TLS 1.3 a client learns only after its own
// handshake has ended that the server rejects its certificate.
func (p *Peer) reportRejection(target Target, remote pki.Identity, c *connection) {
	if alert, ok := errors.AsType[*net.OpError](context.Cause(c.ctx)); ok && alert.Op == "remote error" {
		if callback := p.onRejection.Load(); callback != nil {
			(*callback)(remote)
		}
		p.rejectionLog.Do(func() {
			identity := p.credentials.Identity()
			p.logger.Warn("a peer rejects this process's certificate: the server was removed, or the certificate is revoked or expired",
				"peer", target.String(), "identity", identity.String(), "serial", identity.Serial, "error", alert)
		})
	}
}
