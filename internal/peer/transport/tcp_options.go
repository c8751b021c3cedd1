package transport

import (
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
	// optionRefreshInterval is the period at which the options of a sending connection follow its path.
	optionRefreshInterval = time.Second
	// minLongRoundTrip is the distance from which a message connection chooses its congestion control.
	minLongRoundTrip = 100 * time.Millisecond
	// lossMemory is the time for which a path counts as lossy. It ends before the first stall of BBR.
	lossMemory = 8 * time.Second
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

func (p protocol) setTimeouts(raw syscall.RawConn, roundTrip time.Duration) error {
	// Linux before 6.15 lacks the option and keeps 200 ms, which only lengthens stalls on a lossy link.
	_ = tcp.SetOption(raw, unix.TCP_RTO_MIN_US, int(minRetransmitTimeout.Microseconds()))
	return tcp.SetOption(raw, unix.TCP_USER_TIMEOUT, int(p.getAckTimeout(roundTrip).Milliseconds()))
}

// lossHistory follows the retransmissions of one connection.
type lossHistory struct {
	retransmissionCount uint32
	lostAt              time.Time
}

// chooseCongestionControl returns "" for a short path, which keeps the system's algorithm. On a long one, CUBIC sends under 40 KB/s at 1% loss.
// BBR bears that loss, but stalls every 10 s to measure the path, and a group without a spare member passes each stall on to the updates.
func (h *lossHistory) chooseCongestionControl(now time.Time, info *unix.TCPInfo) string {
	if info.Total_retrans != h.retransmissionCount {
		h.retransmissionCount, h.lostAt = info.Total_retrans, now
	}
	switch {
	case time.Duration(info.Min_rtt)*time.Microsecond < minLongRoundTrip:
		return ""
	case now.Sub(h.lostAt) < lossMemory:
		return "bbr"
	default:
		return "cubic"
	}
}

// setProtocol applies the options of p from the next Write on.
func (s *streamSocket) setProtocol(p protocol) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.protocol, s.optionsSetAt = p, time.Time{}
}

func (s *streamSocket) refreshOptionsLocked() error {
	if s.protocol == "" || time.Since(s.optionsSetAt) < optionRefreshInterval {
		return nil
	}
	s.optionsSetAt = time.Now()
	info, err := tcp.ReadInfo(s.raw)
	if err != nil {
		return err
	}
	if name := s.losses.chooseCongestionControl(s.optionsSetAt, info); name != "" && s.protocol == protocolStream {
		// The connection keeps its algorithm unless net.ipv4.tcp_allowed_congestion_control lists name.
		_ = tcp.SetCongestionControl(s.raw, name)
	}
	return s.protocol.setTimeouts(s.raw, time.Duration(info.Rtt)*time.Microsecond)
}
