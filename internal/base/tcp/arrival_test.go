package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clockTick exceeds the resolution of the kernel's times.
const clockTick = 20 * time.Millisecond

func connect(t *testing.T) (client net.Conn, accept func() *TimedConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client, func() *TimedConn {
		accepted, err := listener.AcceptTCP()
		require.NoError(t, err)
		server := NewTimedConn(accepted)
		t.Cleanup(func() { server.Close() })
		return server
	}
}

// sendByte returns the times before and after the write, and then lets the kernel's clock advance.
func sendByte(t *testing.T, client net.Conn) (before, after time.Time) {
	before = time.Now()
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	defer time.Sleep(5 * clockTick)
	return before, time.Now()
}

func readArrival(t *testing.T, server *TimedConn, byteCount int) time.Time {
	_, err := io.ReadFull(server, make([]byte, byteCount))
	require.NoError(t, err)
	return server.GetArrival()
}

func TestLaterBytesDoNotAdvanceAnArrival(t *testing.T) {
	client, accept := connect(t)
	_, firstSentAt := sendByte(t, client)
	sendByte(t, client)
	server := accept()
	require.Less(t, readArrival(t, server, 2), firstSentAt.Add(clockTick), "bytes in the accept queue")

	_, firstSentAt = sendByte(t, client)
	sendByte(t, client)
	require.Less(t, readArrival(t, server, 1), firstSentAt.Add(clockTick))
}

func TestArrivalFollowsIdleTimeAndABacklog(t *testing.T) {
	client, accept := connect(t)
	server := accept()
	sendByte(t, client)
	sampledAt := time.Now()
	server.sampleAgain()
	sendByte(t, client)
	sendByte(t, client)
	require.Less(t, readArrival(t, server, 1), sampledAt)
	require.GreaterOrEqual(t, readArrival(t, server, 2), sampledAt)

	time.Sleep(5 * clockTick)
	sentAt, _ := sendByte(t, client)
	require.Greater(t, readArrival(t, server, 1), sentAt.Add(-clockTick), "a single segment")
}
