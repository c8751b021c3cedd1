package tcp

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// One end of each connection has the system's defaults, as a resolver or a primary does.
func TestSegmentsOfBothEndsFitTheSmallestMTU(t *testing.T) {
	const maxHeaderSize, minMTU = 40 + 20, 1280
	address := netip.MustParseAddrPort("0.0.0.0:0") // It reaches this machine, but is no loopback address.
	for name, ends := range map[string]struct {
		listener *net.TCPListener
		dialer   *net.Dialer
	}{
		"inbound":  {testutil.RequireValue(Listen("tcp4", address)), new(net.Dialer)},
		"outbound": {testutil.RequireValue(net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))), NewDialer(testutil.Timeout)},
	} {
		dialed := testutil.RequireValue(ends.dialer.Dial("tcp", ends.listener.Addr().String()))
		for _, conn := range []net.Conn{dialed, testutil.RequireValue(ends.listener.Accept())} {
			timed := NewTimedConn(conn.(*net.TCPConn))
			require.LessOrEqual(t, int(timed.readInfo().Snd_mss)+maxHeaderSize, minMTU, name)
			require.NoError(t, timed.Close())
		}
		require.NoError(t, ends.listener.Close())
	}
}

func TestDialerOpensOtherNetworks(t *testing.T) {
	server := testutil.RequireValue(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	conn, err := NewDialer(testutil.Timeout).Dial("udp", server.LocalAddr().String())
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
