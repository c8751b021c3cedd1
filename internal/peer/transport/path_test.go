package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var remoteAddress = netip.MustParseAddr("192.0.2.1")

// startRouter returns an address that forwards the datagrams of one requester to server and back, and silently drops those above mtu.
func startRouter(t *testing.T, server netip.AddrPort, mtu int) netip.AddrPort {
	router := testutil.RequireValue(net.ListenUDP("udp", net.UDPAddrFromAddrPort(anyLoopbackPort)))
	t.Cleanup(func() { _ = router.Close() })
	go func() {
		var requester netip.AddrPort
		for buffer := make([]byte, maxDatagramSize); ; {
			size, source, err := router.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			destination := requester
			if source != server {
				requester, destination = source, server
			}
			if size+ipOverhead <= mtu {
				_, _ = router.WriteToUDPAddrPort(buffer[:size], destination) // A loss shows as a timeout.
			}
		}
	}()
	return router.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestPayloadLimitFitsAPathWithoutICMP(t *testing.T) {
	for pathMTU, expected := range map[int]int{1420: MinPayloadLimit, 1500: ethernetPayloadLimit, 9000: MaxPayloadLimit} {
		f := newEchoFixture(t)
		target := Target{ID: f.target.ID, Address: startRouter(t, f.target.Address, pathMTU)}
		f.socket.paths.paths[target.Address] = newPath(remoteAddress, 9000)
		testutil.WaitUntil(t, "the payload limit is that of the path", func() bool {
			f.socket.SendRequests(target.Address, make([]byte, f.socket.GetPayloadLimit(target.Address)))
			f.socket.Flush()
			for hasReply := false; !hasReply; { // A read returns no echo of a probe.
				hasReply = len(testutil.RequireValue(f.socket.read())) > 0
			}
			return f.socket.GetPayloadLimit(target.Address) == expected
		})
	}
}

func TestPayloadLimitFollowsAChangingPath(t *testing.T) {
	p, now := newPath(remoteAddress, 9000), time.Now()
	runProbes := func(duration time.Duration, pathLimit int) (probeCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(10 * time.Millisecond) {
			for _, size := range p.takeProbes(now) {
				if probeCount++; size <= pathLimit {
					p.confirmSize(size)
				}
			}
		}
		return probeCount
	}
	require.Equal(t, MinPayloadLimit, p.getPayloadLimit())
	require.Equal(t, 2*10, runProbes(10*probeInterval, MaxPayloadLimit))
	runProbes(probeRetryInterval, 0)
	require.Equal(t, MaxPayloadLimit, p.getPayloadLimit(), "after one lost probe")
	for _, pathLimit := range []int{ethernetPayloadLimit, MinPayloadLimit, MaxPayloadLimit} {
		runProbes(probeInterval+(maxProbeAttempts+1)*probeRetryInterval, pathLimit)
		require.Equal(t, pathLimit, p.getPayloadLimit())
	}
}
