package transport

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/tcp"
)

const (
	// minRetransmitTimeout exceeds the 40 ms for which TCP delays an acknowledgement.
	minRetransmitTimeout = 50 * time.Millisecond
	// ackTimeoutRoundTrips lets TCP repeat a segment twice, with back-off, on a long path. A new connection takes three round trips,
	// and loses the messages of the old one (journal/distant-sites.md).
	ackTimeoutRoundTrips = 5
	// timeoutRefreshInterval is the period at which the timeouts of a sending connection follow its round trip, which changes with its route.
	timeoutRefreshInterval = time.Second
)

// getAckTimeout returns how long sent data may stay unacknowledged before the connection is
// replaced. It bounds TCP's exponential back-off, and so the delay after a partition heals.
func (p protocol) getAckTimeout(roundTrip time.Duration) time.Duration {
	timeout := 5 * time.Second
	switch p {
	case protocolStream:
		timeout = 700 * time.Millisecond
	case protocolLease:
		timeout = leaseAckTimeout
	}
	return timeout + ackTimeoutRoundTrips*roundTrip
}

// setTimeouts uses the kernel's smoothed round trip, which is 0 before the connection is established.
func (p protocol) setTimeouts(raw syscall.RawConn) error {
	var info *unix.TCPInfo
	var infoErr error
	err := raw.Control(func(fd uintptr) { info, infoErr = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err = errors.Join(err, os.NewSyscallError("getsockopt", infoErr)); err != nil {
		return err
	}
	// Linux before 6.15 lacks the option and keeps 200 ms, which only lengthens stalls on a lossy link.
	_ = tcp.SetOption(raw, unix.TCP_RTO_MIN_US, int(minRetransmitTimeout.Microseconds()))
	return tcp.SetOption(raw, unix.TCP_USER_TIMEOUT, int(p.getAckTimeout(time.Duration(info.Rtt)*time.Microsecond).Milliseconds()))
}

// setProtocol applies the timeouts of p from the next Write on.
func (s *streamSocket) setProtocol(p protocol) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.protocol, s.timeoutsSetAt = p, time.Time{}
}

func (s *streamSocket) refreshTimeoutsLocked() error {
	if s.protocol == "" || time.Since(s.timeoutsSetAt) < timeoutRefreshInterval {
		return nil
	}
	s.timeoutsSetAt = time.Now()
	return s.protocol.setTimeouts(s.raw)
}
