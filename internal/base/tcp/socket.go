package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxSegmentSize is the smallest MTU of IPv6, less the headers of IPv6 and TCP. The kernel learns of a path with a smaller MTU
// only through ICMP, which firewalls drop and anycast delivers to other machines. A larger segment is then lost forever.
// The handshake announces this size, so it limits both directions. See journal/bugs/B-2-tcp-path-mtu.md.
const maxSegmentSize = 1280 - 40 - 20

// Option configures a socket before it connects or listens. The connections of a listener inherit its options.
type Option func(syscall.RawConn) error

// SetOption sets an option of level IPPROTO_TCP.
func SetOption(raw syscall.RawConn, name, value int) error {
	return setSocketOption(raw, unix.IPPROTO_TCP, name, value)
}

// SetCongestionControl selects the algorithm of a socket, which may be connected.
func SetCongestionControl(raw syscall.RawConn, name string) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", err))
}

// ReadInfo returns the kernel's statistics of a connection.
func ReadInfo(raw syscall.RawConn) (info *unix.TCPInfo, err error) {
	controlErr := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	return info, errors.Join(controlErr, os.NewSyscallError("getsockopt", err))
}

func setSocketOption(raw syscall.RawConn, level, name, value int) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, name, value) })
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", err))
}

// BindFreely is the Option for an address that no interface has, such as an anycast address that is not yet announced.
func BindFreely(raw syscall.RawConn) error {
	return setSocketOption(raw, unix.IPPROTO_IP, unix.IP_FREEBIND, 1)
}

func makeControl(options []Option) func(network, address string, raw syscall.RawConn) error {
	return func(network, address string, raw syscall.RawConn) (err error) {
		if !strings.HasPrefix(network, "tcp") {
			return nil
		}
		// A loopback address has no path beyond this machine.
		if parsed, _ := netip.ParseAddrPort(address); !parsed.Addr().IsLoopback() {
			err = SetOption(raw, unix.TCP_MAXSEG, maxSegmentSize)
		}
		for _, apply := range options {
			err = errors.Join(err, apply(raw))
		}
		return err
	}
}

// NewDialer returns the dialer for every outbound TCP connection. It leaves the sockets of other networks unchanged.
func NewDialer(timeout time.Duration, options ...Option) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: makeControl(options)}
}

// Listen opens every TCP port. network is "tcp", "tcp4" or "tcp6".
func Listen(network string, address netip.AddrPort, options ...Option) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: makeControl(options)}
	// Older kernels support few options on a multipath socket.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
