package transport

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	preambleTimeout = 3 * time.Second
	// maxUnidentifiedCount bounds the connections that have not sent the preamble. At capacity the
	// oldest is closed, so that silent connections cannot exclude a peer, which sends it at once.
	maxUnidentifiedCount = 512
	// maxInboundCount bounds the connections past the preamble. At capacity a new one is closed.
	maxInboundCount = 8192
)

func newUnidentifiedTable() *tcp.Table[net.Conn] {
	return tcp.NewTable(tcp.Policy[net.Conn]{MaxCount: maxUnidentifiedCount, Evict: func(socket net.Conn) { _ = socket.Close() }})
}

func (l *Listener) acceptConnections() {
	countRejection := func() { l.peer.counters.add(rejectedConnections, 1) }
	tcp.AcceptConnections(l.tcp, func(socket net.Conn) {
		l.unidentified.Add(socket, netip.Prefix{}) // No connection is busy, so none is refused.
		l.goroutines.Go(func() {
			stop := context.AfterFunc(l.ctx, func() { _ = socket.Close() })
			isPeer := l.readPreamble(socket)
			l.unidentified.Remove(socket)
			if !isPeer || !l.serveConnection(socket) {
				countRejection()
			}
			stop()
			_ = socket.Close()
		})
	}, countRejection)
}

func (l *Listener) readPreamble(socket net.Conn) bool {
	var preamble filterTag
	_ = socket.SetReadDeadline(time.Now().Add(preambleTimeout))
	_, err := io.ReadFull(socket, preamble[:])
	_ = socket.SetReadDeadline(time.Time{})
	return err == nil && subtle.ConstantTimeCompare(preamble[:], l.peer.preamble[:]) == 1
}

// serveConnection returns false if it rejected the connection.
func (l *Listener) serveConnection(socket net.Conn) bool {
	select {
	case l.connectionSlots <- struct{}{}:
		defer func() { <-l.connectionSlots }()
	default:
		return false
	}
	var remote pki.Identity
	config := l.peer.credentials.NewPeerConfig(func(identity pki.Identity) error {
		remote = identity
		return l.peer.checkRevocation(identity)
	})
	config.NextProtos = []string{string(protocolStream), string(protocolWrite), string(protocolRPC), string(protocolLease)}
	conn := tls.Server(newStreamSocket(socket), config)
	if err := l.peer.runHandshake(l.ctx, conn); err != nil {
		l.peer.logger.Debug("rejected a peer connection", "remote", socket.RemoteAddr(), "error", err)
		return false
	}
	l.peer.proven.add(socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	c := newConnection(l.peer)
	defer c.close(nil)
	defer l.peer.trackInbound(c)()
	return l.serveProtocol(c, conn, remote)
}

func (l *Listener) serveProtocol(c *connection, conn *tls.Conn, remote pki.Identity) bool {
	switch negotiated := protocol(conn.ConnectionState().NegotiatedProtocol); {
	case negotiated == protocolRPC:
		server := newRPCServer(c, remote)
		c.serve(conn, remote, server.handleFrame)
		server.goroutines.Wait()
	case negotiated == protocolWrite && l.handlers.Write != nil && slices.Contains(pki.WriterRoles, remote.Role):
		reply := func(response []byte) { c.trySend(frame{kind: frameMessage, body: response}) }
		handleWrite := l.handlers.Write
		if remote.Role == pki.RoleGateway && l.handlers.GatewayWrite != nil {
			handleWrite = l.handlers.GatewayWrite
		}
		c.serve(conn, remote, func(f frame) { handleWrite(f.body, reply) })
	case negotiated == protocolStream && l.handlers.Message != nil && remote.Role.IsServer():
		defer l.peer.shareStream(c, conn, kv.ServerID(remote.ID))()
		l.serveMessages(c, conn, remote)
	case negotiated == protocolLease && l.handlers.LeaseMessage != nil && remote.Role.IsServer():
		l.serveLeaseMessages(c, conn, remote)
	default:
		return false
	}
	return true
}

// trackInbound makes c subject to revocation and Close, until untrack is called.
func (p *Peer) trackInbound(c *connection) (untrack func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inbound[c] = struct{}{}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.inbound, c)
	}
}
