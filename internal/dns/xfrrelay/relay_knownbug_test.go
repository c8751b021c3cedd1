//go:build knownbugs

package xfrrelay

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

type fixedTopology struct {
	kvclient.Topology
	servers map[kv.ServerID]kvclient.Location
}

func (f fixedTopology) Subscribe(apply func(kvclient.Placement)) {
	apply(kvclient.Placement{Groups: make([]kv.Group, 2), Servers: f.servers})
}

// serveTCP runs serve for each connection to the returned address, and then closes that connection.
func serveTCP(t *testing.T, serve func(net.Conn)) netip.AddrPort {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	return netip.MustParseAddrPort(listener.Addr().String())
}

// startRelay returns the Relay of server 1, whose transfer servers 2 and 3 dial primary from 127.0.0.2 and 127.0.0.3.
// What it sends to them takes requestDelay.
func startRelay(t *testing.T, primary netip.AddrPort, requestDelay time.Duration) *Relay {
	state, authority, logger := catalogtest.NewGenesis(t, kv.GroupSize), testutil.RequireValue(pki.NewAuthority()), slog.New(slog.DiscardHandler)
	state.TransferServers = []kv.ServerID{2, 3}
	getState := func() *catalog.State { return state }
	newPeer := func(id kv.ServerID) *transport.Peer {
		peer := transport.NewPeer(testutil.RequireValue(authority.Issue(pki.RoleServer, uint32(id))), logger)
		t.Cleanup(peer.Close)
		return peer
	}
	servers := map[kv.ServerID]kvclient.Location{}
	for _, id := range state.TransferServers {
		peer, sources := newPeer(id), []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, byte(id)})}
		relay := &Relay{Server: id, GetState: getState, GetSources: func() []netip.Addr { return sources }}
		relay.partners.Store(&partnerSet{state.Version, map[netip.AddrPort]bool{primary: true}})
		relay.Serve(peer)
		port := testutil.RequireValue(peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
		t.Cleanup(func() { _ = port.Close() })
		servers[id] = kvclient.Location{Address: serveTCP(t, func(client net.Conn) {
			if server, err := net.Dial("tcp", port.Address().String()); err == nil {
				defer server.Close()
				go func() { _, _ = io.Copy(client, server) }()
				_, _ = io.Copy(delayedWriter{server, requestDelay}, client)
			}
		})}
	}
	routes := kvclient.NewRoutes(newPeer(1), fixedTopology{servers: servers}, nil, logger)
	t.Cleanup(routes.Close)
	return &Relay{Server: 1, Routes: routes, GetState: getState}
}

type delayedWriter struct {
	io.Writer
	delay time.Duration
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return w.Writer.Write(data)
}

// The primary accepts the connections of server 2, but no response reaches it.
func TestKnownBugN675RelayKeepsATransferServerWhoseExchangesFail(t *testing.T) {
	const attemptCount, attemptTimeout = 4, 2 * time.Second
	address := serveTCP(t, func(connection net.Conn) {
		stream := &dns.Conn{Conn: connection}
		for request, err := stream.ReadMsg(); err == nil; request, err = stream.ReadMsg() {
			if host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()); host != "127.0.0.2" {
				response := new(dns.Msg).SetReply(request)
				response.Authoritative = true
				response.Answer = []dns.RR{testutil.RequireValue(dns.NewRR("example. 300 SOA ns.example. hostmaster.example. 7 1 1 1 1"))}
				_ = stream.WriteMsg(response)
			}
		}
	})
	primary := xfrclient.Server{Address: address.String(), Dial: startRelay(t, address, 0).Dial}
	var err error
	for range attemptCount {
		ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
		_, err = primary.QuerySerial(ctx, []byte("\x07example\x00"))
		if cancel(); err == nil {
			break
		}
	}
	require.NoError(t, err, "N675: none of %d attempts has used the transfer server that works", attemptCount)
}

// Like Knot DNS with its default tcp-io-timeout, the primary closes a connection on which a message blocks for 500 ms.
func TestKnownBugN673RelayReadsTooSlowlyForAPrimaryWithAWriteTimeout(t *testing.T) {
	const roundTrip, writeTimeout, messageSize, messageCount = 160 * time.Millisecond, 500 * time.Millisecond, 16 << 10, 2500
	address := serveTCP(t, func(connection net.Conn) {
		message := make([]byte, messageSize)
		_, err := connection.Read(message) // The request.
		for index := 0; index < messageCount && err == nil; index++ {
			_ = connection.SetWriteDeadline(time.Now().Add(writeTimeout))
			_, err = connection.Write(message)
		}
	})
	connection, err := startRelay(t, address, roundTrip).Dial(t.Context(), address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(50*time.Second)))
	_, err = connection.Write([]byte{0})
	require.NoError(t, err)
	receivedSize, err := io.Copy(io.Discard, connection)
	require.NoError(t, err)
	require.EqualValues(t, messageSize*messageCount, int(receivedSize), "N673: bytes that arrived before the primary closed the connection")
}
