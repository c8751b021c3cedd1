package readclient

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// relayFrom passes a relayed read of 4,000 bytes, sealed on 127.0.0.1, to a member from the address source. It returns the result.
func relayFrom(t *testing.T, source string) quorumread.Response {
	g, key := startTestGroup(t), makeKeys(1)[0]
	g.storeFragments(key, make([]byte, 4000))
	return g.sendFrom(t, "127.0.0.1", source, &quorumread.Request{Operation: quorumread.OperationRelay, ID: 1, Shard: 1, Key: key})
}

// sendFrom seals request on the address origin, passes it to server 2 from the address source, and returns the result.
func (g *testGroup) sendFrom(t *testing.T, origin, source string, request *quorumread.Request) (response quorumread.Response) {
	sockets := make(chan *transport.Socket, 1)
	listener := testutil.RequireValue(g.peers[0].Listen(netip.AddrPortFrom(netip.MustParseAddr(origin), 0), 1, transport.Handlers{
		ServeSocket: func(socket *transport.Socket) error {
			sockets <- socket
			return nil
		},
	}))
	defer listener.Close()
	requester := <-sockets
	proxy := testutil.RequireValue(net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(source)}))
	defer proxy.Close()
	require.NoError(t, proxy.SetDeadline(time.Now().Add(testutil.Timeout)))
	buffer := make([]byte, 9000)
	forward := func(to netip.AddrPort) (from netip.AddrPort) {
		size, from, err := proxy.ReadFromUDPAddrPort(buffer)
		require.NoError(t, err)
		testutil.RequireValue(proxy.WriteToUDPAddrPort(buffer[:size], to))
		return from
	}
	var requests readwire.Encoder
	requests.AppendRequest(request)
	requester.SendRequests(proxy.LocalAddr().(*net.UDPAddr).AddrPort(), requests.GetPayload())
	requester.Flush()
	requesterAddress := forward(g.listeners[1].Address())
	for response.Status = quorumread.StatusPending; response.Status == quorumread.StatusPending; {
		forward(requesterAddress)
		testutil.WaitUntil(t, "the requester has a response", func() bool {
			datagrams := testutil.RequireValue(requester.TryRead())
			for _, datagram := range datagrams {
				for items := readwire.MakeDecoder(datagram.Responses); items.HasMore(); {
					require.True(t, items.ReadResponse(&response))
				}
			}
			return len(datagrams) > 0
		})
	}
	return response
}

func TestRelayedReadFromAnotherAddressGetsNoLargeValue(t *testing.T) {
	require.Len(t, relayFrom(t, "127.0.0.1").Data, 4000)
	replayed := relayFrom(t, "127.0.0.2")
	require.Equal(t, quorumread.StatusTooLarge, replayed.Status)
	require.Empty(t, replayed.Data)
}

// The source 127.0.0.1 is that of a third party at first, and then that of a NAT device, from which the RPC arrives.
func TestReplayedReadIsNotAmplifiedUntilItsAddressHasConnected(t *testing.T) {
	g, key := startTestGroup(t), makeKeys(1)[0]
	g.storeFragments(key, make([]byte, 600))
	for _, isProven := range []bool{false, true} {
		for _, operation := range []quorumread.Operation{quorumread.OperationRead, quorumread.OperationRelay} {
			response := g.sendFrom(t, "127.0.0.2", "127.0.0.1", &quorumread.Request{Operation: operation, ID: 1, Shard: 1, Key: key})
			require.Equal(t, !isProven, response.Status == quorumread.StatusTooLarge, "operation %d", operation)
			require.Equal(t, !isProven, len(response.Data) == 0, "operation %d", operation)
		}
		var requests readwire.Encoder
		requests.AppendRequest(&quorumread.Request{ID: 1, Shard: 1, Key: key})
		target := transport.Target{ID: 2, Address: g.listeners[1].Address()}
		testutil.RequireValue(transport.Call(t.Context(), g.peers[0], target, readwire.StreamMethod, requests.GetPayload()))
	}
}
