package listener

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// newUnservedConnection returns a connection that is not read, so that only the test changes its state.
func (f *fixture) newUnservedConnection() *tcpConnection {
	listener, err := listenTCP(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(f.t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.AcceptTCP()
	require.NoError(f.t, err)
	connection, err := newTCPConnection(f.workers[0], accepted, nil)
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		connection.abort()
		f.connections.Remove(connection)
	})
	return connection
}

func TestSkippedConnectionIsEvictedOnceItIsIdle(t *testing.T) {
	finishers := map[string]func(*tcpConnection){
		"invalid request": func(c *tcpConnection) { c.addRequests(-1) },
		"no response":     func(c *tcpConnection) { c.enqueue(nil, 1) },
		"immediate write": func(c *tcpConnection) {
			c.enqueue([]byte("response"), 1)
			c.flush()
		},
		"blocking write": func(c *tcpConnection) {
			c.isEncrypted = true // Only writeBlocked writes such a connection.
			c.enqueue([]byte("response"), 1)
			c.flush()
		},
	}
	for name, finishRequest := range finishers {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, Config{MaxTCPConnections: 1})
			skipped, next := f.newUnservedConnection(), f.newUnservedConnection()
			require.True(t, f.connections.Add(skipped, netip.Prefix{}))
			skipped.addRequests(1)
			require.False(t, f.connections.Add(next, netip.Prefix{}), "a busy connection was evicted")
			finishRequest(skipped)
			testutil.WaitUntil(t, "the idle connection is evicted", func() bool { return f.connections.Add(next, netip.Prefix{}) })
		})
	}
}
