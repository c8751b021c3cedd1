package transport

import (
	"crypto/tls"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// SendMessage queues a copy of message for the Handlers.Message of target; only a server may send.
// It never blocks, and returns false if it dropped the message because the queue is full or the
// last connection attempt just failed. Messages arrive in order, except that when a connection
// fails or is superseded its messages can be lost, or arrive after those of the next one.
func (p *Peer) SendMessage(target Target, message []byte) bool {
	p.mutex.Lock()
	c := p.sharedStreams[target.ID]
	p.mutex.Unlock()
	if c == nil || c.ctx.Err() != nil {
		c = p.getConnection(connectionKey{target: target, protocol: protocolStream})
	}
	return c.trySend(frame{kind: frameMessage, body: message})
}

// shareStream sends the messages for a server with a lower ID over the connection c that it dialed,
// until unshare is called. With both directions on one connection, a reply carries the TCP
// acknowledgement that would otherwise be a packet of its own; see journal/fleet-scale.md.
func (p *Peer) shareStream(c *connection, conn *tls.Conn, server kv.ServerID) (unshare func()) {
	if server >= p.serverID {
		return func() {}
	}
	conn.NetConn().(*streamSocket).setProtocol(protocolStream)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharedStreams[server] = c
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.sharedStreams[server] == c {
			delete(p.sharedStreams, server)
		}
	}
}

// findMessageListener returns nil if no listener has a Handlers.Message.
func (p *Peer) findMessageListener() *Listener {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for listener := range p.listeners {
		if listener.handlers.Message != nil {
			return listener
		}
	}
	return nil
}

// serveMessages passes the messages of c, which either side may have dialed, to the handlers.
func (l *Listener) serveMessages(c *connection, conn *tls.Conn, remote pki.Identity) {
	server := kv.ServerID(remote.ID)
	c.serve(conn, remote, func(f frame) {
		if err := l.ctx.Err(); err != nil {
			c.close(err)
			return
		}
		if accepts := l.handlers.AcceptsCellMessage; remote.Role == pki.RoleServer || accepts != nil && accepts(remote, f.body) {
			l.handlers.Message(server, f.body)
		} else {
			l.peer.counters.add(invalidDrops, 1)
		}
	})
	if l.handlers.Disconnect != nil && l.ctx.Err() == nil {
		l.handlers.Disconnect(server)
	}
}
