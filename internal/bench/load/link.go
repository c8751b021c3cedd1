package load

import (
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/udp"
)

// link carries DNS messages to a stream's servers.
type link interface {
	// send transmits messages to the server at serverIndex without blocking. It may reorder the
	// slice, and does not retain the messages.
	send(messages [][]byte, serverIndex int)
	// getDropCount returns the number of messages that the link's own queues dropped.
	getDropCount() uint64
	// close returns once the link's goroutines have ended.
	close()
}

// receiveFunc is called with responses, from any goroutine. It does not retain them.
type receiveFunc func(responses [][]byte)

func openLink(stream *Stream, timeout time.Duration, receive receiveFunc) (link, error) {
	switch stream.Transport {
	case TCP:
		return openTCPLink(stream.Servers, timeout, receive), nil
	case Client:
		return openClientLink(stream.Servers, timeout, receive)
	default:
		return openUDPLink(stream.Servers, receive)
	}
}

const socketBufferBytes = 4 << 20

// udpLink is one socket.
type udpLink struct {
	conn    *udp.Conn
	writer  *udp.Writer
	servers []netip.AddrPort
	done    chan struct{}
}

func openUDPLink(servers []netip.AddrPort, receive receiveFunc) (link, error) {
	conn, err := udp.Listen(netip.AddrPort{}, udp.Options{ReceiveBufferBytes: socketBufferBytes, SendBufferBytes: socketBufferBytes, Segmentation: true})
	if err != nil {
		return nil, err
	}
	l := &udpLink{conn: conn, writer: conn.NewWriter(), servers: servers, done: make(chan struct{})}
	go l.readResponses(receive)
	return l, nil
}

func (l *udpLink) readResponses(receive receiveFunc) {
	defer close(l.done)
	reader := l.conn.NewReader(maxBatchSize, udpPayloadSize)
	var responses [][]byte
	for {
		messages, err := reader.Read()
		if err != nil {
			return
		}
		responses = responses[:0]
		for i := range messages {
			responses = append(responses, messages[i].Data)
		}
		receive(responses)
	}
}

func (l *udpLink) send(messages [][]byte, serverIndex int) {
	// Consecutive datagrams of one size pass through the sender's network stack as one packet.
	slices.SortFunc(messages, func(a, b []byte) int { return len(b) - len(a) })
	for _, message := range messages {
		l.writer.Add(message, l.servers[serverIndex], netip.Addr{})
	}
	l.writer.Flush()
}

func (l *udpLink) getDropCount() uint64 {
	stats := l.conn.GetStats()
	return stats.ReceiveDropCount + stats.SendDropCount
}

func (l *udpLink) close() {
	_ = l.conn.Close()
	<-l.done
}
