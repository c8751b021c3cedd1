package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/tcp"
)

func TestAckTimeoutOutlastsTwoLossesOfASegment(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 400 * time.Millisecond, time.Second} {
		// The second repetition follows after twice the retransmission timeout of the first, and is acknowledged a round trip later.
		recovery := 3*(roundTrip+minRetransmitTimeout) + roundTrip
		for _, p := range []protocol{protocolStream, protocolLease, protocolWrite, protocolRPC} {
			require.Greater(t, p.getAckTimeout(roundTrip), recovery, "%s with a round trip of %v", p, roundTrip)
		}
	}
}

func TestWriteRefreshesTheAckTimeout(t *testing.T) {
	listener := mustSucceed(net.Listen("tcp", anyLoopbackPort.String()))
	t.Cleanup(func() { _ = listener.Close() })
	socket := newStreamSocket(mustSucceed(net.Dial("tcp", listener.Addr().String())))
	t.Cleanup(func() { _ = socket.Close() })
	const outdatedTimeout = 600 * time.Millisecond
	readTimeoutAfterWrite := func() (timeout time.Duration) {
		require.NoError(t, tcp.SetOption(socket.raw, unix.TCP_USER_TIMEOUT, int(outdatedTimeout.Milliseconds())))
		mustSucceed(socket.Write([]byte{0}))
		require.NoError(t, socket.raw.Control(func(fd uintptr) {
			timeout = time.Duration(mustSucceed(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))) * time.Millisecond
		}))
		return timeout
	}
	require.Equal(t, outdatedTimeout, readTimeoutAfterWrite(), "a socket without a protocol keeps its timeout")
	socket.setProtocol(protocolStream)
	require.GreaterOrEqual(t, readTimeoutAfterWrite(), protocolStream.getAckTimeout(0))
	socket.optionsSetAt = time.Now().Add(time.Hour)
	require.Equal(t, outdatedTimeout, readTimeoutAfterWrite(), "within optionRefreshInterval")
	socket.optionsSetAt = time.Now().Add(-optionRefreshInterval)
	require.GreaterOrEqual(t, readTimeoutAfterWrite(), protocolStream.getAckTimeout(0))
}

func TestLongPathUsesBBROnlyWhileItLosesPackets(t *testing.T) {
	var history lossHistory
	start := time.Now()
	choose := func(elapsed, distance time.Duration, retransmissionCount uint32) string {
		return history.chooseCongestionControl(start.Add(elapsed), &unix.TCPInfo{
			Min_rtt: uint32(distance.Microseconds()), Rtt: uint32(time.Second.Microseconds()), Total_retrans: retransmissionCount,
		})
	}
	require.Equal(t, "cubic", choose(0, minLongRoundTrip, 0))
	require.Equal(t, "bbr", choose(time.Second, minLongRoundTrip, 1))
	require.Equal(t, "bbr", choose(2*time.Second, minLongRoundTrip, 2))
	require.Equal(t, "bbr", choose(time.Second+lossMemory, minLongRoundTrip, 2))
	require.Equal(t, "cubic", choose(2*time.Second+lossMemory, minLongRoundTrip, 2))
	require.Empty(t, choose(time.Minute, time.Millisecond, 3), "a queue is no distance")
}
