package transport

import (
	"crypto/tls"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	// protocolLease has connections of its own, so that a lease message waits in no queue or socket buffer behind other traffic.
	protocolLease protocol = "stripedns-lease/1"
	// leaseAckTimeout is about the delay that ends a lease. An earlier handshake would only add to a stall.
	leaseAckTimeout = 2 * time.Second
)

// SendLeaseMessage is SendMessage for Handlers.LeaseMessage. It uses the connection of the last such message from target, if that is open.
func (p *Peer) SendLeaseMessage(target Target, message []byte) bool {
	if last, isKnown := p.leaseConnections.Load(target.ID); isKnown && last.(*connection).ctx.Err() == nil {
		return last.(*connection).trySend(frame{kind: frameMessage, body: message})
	}
	return p.getConnection(connectionKey{target: target, protocol: protocolLease}).trySend(frame{kind: frameMessage, body: message})
}

// serveLeaseMessages passes the messages of c, which either side may have dialed, to the handler.
func (l *Listener) serveLeaseMessages(c *connection, conn *tls.Conn, remote pki.Identity) {
	conn.NetConn().(*streamSocket).setProtocol(protocolLease)
	server := kv.ServerID(remote.ID)
	defer l.peer.leaseConnections.CompareAndDelete(server, c)
	c.serve(conn, remote, func(f frame) {
		if err := l.ctx.Err(); err != nil {
			c.close(err)
			return
		}
		l.peer.mutex.Lock()
		c.wasUsed = true
		l.peer.mutex.Unlock()
		l.peer.leaseConnections.Store(server, c)
		l.handlers.LeaseMessage(server, f.body)
	})
}
