package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxDatagramWriteSize is the largest write request that travels in a datagram, which needs an MTU of 1,500. Larger
// requests use a TLS connection. In a large fleet that usually costs a handshake, because a front end rarely has one to that leader.
const maxDatagramWriteSize = ethernetPayloadLimit - lengthPrefixSize

// WriteHandler receives a write request, which it may retain. It must not block, and is called
// from several goroutines. reply copies its argument, never blocks, and may be called from any
// goroutine, at any time, any number of times. Requests and replies can be lost or duplicated.
type WriteHandler func(request []byte, reply func(response []byte))

// WriteClient sends write requests. Those queued for one server share datagrams.
// It is safe for concurrent use.
type WriteClient struct {
	peer       *Peer
	socket     *Socket
	outbox     *outbox[netip.AddrPort]
	onReply    func(server kv.ServerID, response []byte)
	goroutines sync.WaitGroup
}

// NewWriteClient returns a client that passes each response to onReply, which must not block or
// retain it, and is called from several goroutines.
func (p *Peer) NewWriteClient(onReply func(server kv.ServerID, response []byte)) (*WriteClient, error) {
	socket, err := p.openSocket(false)
	if err != nil {
		return nil, err
	}
	c := &WriteClient{peer: p, socket: socket, onReply: onReply}
	c.outbox = newOutbox(p, datagramSender[netip.AddrPort]{
		getPayloadLimit: socket.GetPayloadLimit,
		send:            func(address netip.AddrPort, payload []byte) { socket.send(kindWrite, address, payload) },
		flush:           socket.Flush,
	})
	c.goroutines.Go(c.outbox.run)
	c.goroutines.Go(c.receiveReplies)
	return c, nil
}

// Send queues a copy of request for the WriteHandler of target. It never blocks, and returns false
// if it dropped the request because a queue is full or the last connection attempt just failed.
func (c *WriteClient) Send(target Target, request []byte) bool {
	if c.fitsDatagram(target.Address, len(request)) {
		return c.outbox.add(target.Address, request)
	}
	return c.SendOverTLS(target, request)
}

// SendDelayable is Send for a request that may wait for a few milliseconds to share a datagram with others.
func (c *WriteClient) SendDelayable(target Target, request []byte) bool {
	if c.fitsDatagram(target.Address, len(request)) {
		return c.outbox.addDelayable(target.Address, request)
	}
	return c.SendOverTLS(target, request)
}

func (c *WriteClient) fitsDatagram(address netip.AddrPort, requestSize int) bool {
	if requestSize+lengthPrefixSize <= MinPayloadLimit {
		return true
	}
	if requestSize > maxDatagramWriteSize {
		return false
	}
	// A client whose requests all take TLS still has to learn the payload limit.
	c.outbox.sending.Lock()
	defer c.outbox.sending.Unlock()
	defer c.socket.Flush()
	return requestSize+lengthPrefixSize <= c.socket.probePath(address)
}

// SendOverTLS is Send for a request that must not travel in a datagram.
func (c *WriteClient) SendOverTLS(target Target, request []byte) bool {
	return c.peer.getConnection(connectionKey{target: target, protocol: protocolWrite, writeClient: c}).trySend(frame{kind: frameMessage, body: request})
}

func (c *WriteClient) receiveReplies() {
	for {
		replies, err := c.socket.read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, reply := range replies {
			if !visitPacked(reply.Responses, func(response []byte) { c.onReply(reply.Server, response) }) {
				c.peer.counters.add(invalidDrops, 1)
			}
		}
	}
}

// Close stops the client. Its TLS connections close with the Peer or when idle.
func (c *WriteClient) Close() error {
	close(c.outbox.done)
	err := c.socket.Close()
	c.goroutines.Wait()
	return err
}
