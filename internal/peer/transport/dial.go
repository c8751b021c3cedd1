package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	// TCP repeats a SYN only after a second, so further attempts start at connectInterval.
	connectInterval  = 200 * time.Millisecond
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	// An unused outbound connection closes after one to two idle timeouts. Message connections
	// stay longer, because a server has few and an election should not wait for a handshake.
	defaultIdleTimeout = 20 * time.Second
	streamIdleTimeout  = 10 * time.Minute
	// redialDelay is how long one-way messages are dropped after a failed connection attempt.
	redialDelay = 50 * time.Millisecond
)

// protocol is the ALPN name of a connection's purpose. Separate connections keep a scan or a bulk
// load from delaying Raft messages.
type protocol string

const (
	protocolStream protocol = "stripedns-stream/1"
	protocolWrite  protocol = "stripedns-write/1"
	protocolRPC    protocol = "stripedns-rpc/1"
)

type connectionKey struct {
	target   Target
	protocol protocol
	// writeClient receives the replies under protocolWrite.
	writeClient *WriteClient
}

var errIdle = errors.New("idle timeout")

// getConnection returns the pooled connection for key, and starts to dial if there is none.
func (p *Peer) getConnection(key connectionKey) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.outbound[key]
	if c == nil || key.protocol == protocolRPC && c.ctx.Err() != nil {
		c = newConnection(p)
		if p.isClosed {
			c.close(net.ErrClosed)
			return c
		}
		p.outbound[key] = c
		go p.runOutbound(key, c)
	}
	c.wasUsed = true
	return c
}

func (p *Peer) runOutbound(key connectionKey, c *connection) {
	conn, remote, err := p.dial(c.ctx, key)
	if err != nil {
		c.close(err)
		p.counters.add(dialFailures, 1)
		p.logger.Debug("cannot connect to a peer", "target", key.target, "protocol", key.protocol, "error", err)
		time.Sleep(redialDelay)
	} else {
		p.scheduleIdleCheck(key, c)
		p.serveOutbound(key, c, conn, remote)
		p.reportRejection(key.target, remote, c)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.outbound[key] == c {
		delete(p.outbound, key)
	}
}

func (p *Peer) serveOutbound(key connectionKey, c *connection, conn *tls.Conn, remote pki.Identity) {
	listener := p.findMessageListener()
	if listener != nil {
		listener.reportConnection(key)
	}
	switch {
	case key.protocol == protocolStream && listener != nil:
		listener.serveMessages(c, conn, remote)
	case key.protocol == protocolLease && listener != nil && listener.handlers.LeaseMessage != nil:
		listener.serveLeaseMessages(c, conn, remote)
	case key.writeClient != nil:
		c.serve(conn, remote, func(f frame) { key.writeClient.onReply(kv.ServerID(remote.ID), f.body) })
	default:
		c.serve(conn, remote, func(f frame) { c.calls.complete(f) })
	}
}

// scheduleIdleCheck closes c after a whole idle timeout without use.
func (p *Peer) scheduleIdleCheck(key connectionKey, c *connection) {
	timeout := p.idleTimeout
	if key.protocol == protocolStream {
		timeout = streamIdleTimeout
	}
	time.AfterFunc(timeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if c.ctx.Err() != nil || !c.wasUsed && c.calls.isEmpty() {
			c.close(errIdle)
			return
		}
		c.wasUsed = false
		p.scheduleIdleCheck(key, c)
	})
}

// connect returns the first result of overlapping attempts.
func connect(ctx context.Context, key connectionKey) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := tcp.NewDialer(connectTimeout, func(raw syscall.RawConn) error { return key.protocol.setTimeouts(raw, 0) })
	type result struct {
		socket net.Conn
		err    error
	}
	results, finished := make(chan result), make(chan struct{})
	defer close(finished)
	for {
		go func() {
			socket, err := dialer.DialContext(ctx, "tcp", key.target.Address.String())
			select {
			case results <- result{socket, err}:
			case <-finished:
				if err == nil {
					_ = socket.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.socket, first.err
		case <-time.After(connectInterval):
		}
	}
}

func (p *Peer) dial(ctx context.Context, key connectionKey) (*tls.Conn, pki.Identity, error) {
	socket, err := connect(ctx, key)
	if err != nil {
		return nil, pki.Identity{}, err
	}
	var remote pki.Identity
	config := p.credentials.NewPeerConfig(func(identity pki.Identity) error {
		remote = identity
		if isNamed := identity.Role.IsServer() && kv.ServerID(identity.ID) == key.target.ID; !isNamed && (key.target.ID != 0 || identity.Role != pki.RoleServer) {
			return fmt.Errorf("the certificate is that of %s", identity)
		}
		return p.checkRevocation(identity)
	})
	config.NextProtos = []string{string(key.protocol)}
	stream := newStreamSocket(socket)
	stream.setProtocol(key.protocol)
	conn := tls.Client(stream, config)
	if _, err = socket.Write(p.preamble[:]); err == nil {
		err = p.runHandshake(ctx, conn)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		err = fmt.Errorf("closed during the TLS handshake; the credentials may belong to another cluster: %w", err)
	}
	if err != nil {
		_ = socket.Close()
	}
	return conn, remote, err
}

func (p *Peer) runHandshake(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	p.counters.add(handshakes, 1)
	return conn.HandshakeContext(ctx)
}

// getCloseError returns why the connection closed. The cause is text only, so that a dial timeout
// is not mistaken for the end of the caller's context.
func (c *connection) getCloseError() error {
	return fmt.Errorf("%w: %s", ErrUnreachable, context.Cause(c.ctx).Error())
}
