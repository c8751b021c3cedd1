package load

import (
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
)

// link carries DNS messages to a stream's servers.
type link interface {
	// send transmits messages to the server at serverIndex without blocking. It may reorder the
	// slice, and does not retain the messages.
	send(messages [][]byte, serverIndex int)
	// poll delivers the queued responses, unless the link's own goroutines do that.
	poll()
	// getDropCount returns the number of messages that the link's own queues dropped.
	getDropCount() uint64
	// close returns once the link's goroutines have ended.
	close()
}

// response is a received message and the time for which it has been queued.
type response struct {
	message []byte
	age     time.Duration
}

// receiveFunc is called with responses, from any goroutine. It does not retain them.
type receiveFunc func(responses []response)

func openLink(stream *Stream, timeout time.Duration, receive receiveFunc) (link, error) {
	switch stream.Transport {
	case TCP:
		return openTCPLink(stream.Servers, timeout, receive), nil
	case API:
		return openAPILink(stream, timeout, receive)
	case Client:
		return openClientLink(stream.Servers, timeout, receive)
	}
	if stream.RetryCount > 0 {
		return openRetryingLink(stream, receive)
	}
	return openUDPLink(stream, receive)
}

const socketBufferBytes = 4 << 20

// udpLink is one socket. The worker polls it between sends and the kernel records arrival times,
// so a response wakes no thread: a wake-up costs both sides more than a lookup.
type udpLink struct {
	conn      *udp.Conn
	reader    *udp.Reader
	writer    *udp.Writer
	servers   []netip.AddrPort
	receive   receiveFunc
	responses []response
	// drawSource returns the address of the next request; zero selects the machine's own.
	drawSource func() netip.Addr
}

func openUDPLink(stream *Stream, receive receiveFunc) (link, error) {
	conn, err := udp.Listen(netip.AddrPort{}, udp.Options{
		ReceiveBufferBytes: socketBufferBytes, SendBufferBytes: socketBufferBytes, Segmentation: true, Timestamps: true,
	})
	if err != nil {
		return nil, err
	}
	l := &udpLink{conn: conn, reader: conn.NewReader(maxBatchSize, udpPayloadSize), writer: conn.NewWriter(), servers: stream.Servers, receive: receive}
	switch {
	case stream.RotatesResolvers:
		l.drawSource = newResolverRotation()
	case stream.FromResolvers:
		l.drawSource = NewResolverSampler()
	default:
		l.drawSource = func() netip.Addr { return netip.Addr{} }
	}
	return l, nil
}

func (l *udpLink) poll() {
	for isBacklogged := true; isBacklogged; isBacklogged = l.reader.IsBacklogged() {
		messages, err := l.reader.TryRead()
		if err != nil || len(messages) == 0 {
			return
		}
		now := time.Now()
		l.responses = l.responses[:0]
		for i := range messages {
			l.responses = append(l.responses, response{messages[i].Data, messages[i].GetAge(now)})
		}
		l.receive(l.responses)
	}
}

func (l *udpLink) send(messages [][]byte, serverIndex int) {
	// Consecutive datagrams of one size pass through the sender's network stack as one packet.
	slices.SortFunc(messages, func(a, b []byte) int { return len(b) - len(a) })
	for _, message := range messages {
		l.writer.Add(message, l.servers[serverIndex], l.drawSource())
	}
	l.writer.Flush()
}

func (l *udpLink) getDropCount() uint64 {
	stats := l.conn.GetStats()
	return stats.ReceiveDropCount + stats.SendDropCount
}

func (l *udpLink) close() { _ = l.conn.Close() }
