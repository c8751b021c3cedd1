// Package udp sends and receives UDP datagrams in batches, without allocation.
//
// It issues non-blocking recvmmsg and sendmmsg as raw system calls and waits in the runtime's
// network poller. Compared with net.UDPConn this halves the cost of waking an idle process.
package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Options configures a socket. The zero value is valid.
type Options struct {
	// ReusePort lets several sockets bind one address; the kernel spreads flows over them.
	ReusePort bool
	// IPv6Only keeps a socket bound to [::] from receiving IPv4.
	IPv6Only bool
	// FreeBind allows an address that no interface has, such as an anycast address that is not yet
	// announced, and replies from an address that only a local route makes local.
	FreeBind bool
	// ReceiveBufferBytes and SendBufferBytes limit the kernel's queues, which use memory only
	// while occupied. 0 keeps the default; net.core.rmem_max and wmem_max cap the values.
	ReceiveBufferBytes, SendBufferBytes int
	// IgnorePathMTU uses the interface's MTU, so that a forged ICMP message cannot cause fragmentation.
	IgnorePathMTU bool
	// Timestamps fills Message.ReceivedAt.
	Timestamps bool
	// Segmentation passes consecutive datagrams of one size and destination through the network
	// stack as one packet (UDP_SEGMENT). Receivers see separate datagrams.
	Segmentation bool
	// Polled keeps the socket out of the runtime's poller. It is then read with a Poller and Reader.TryRead.
	Polled bool
}

// descriptor is a *net.UDPConn or, with Options.Polled, an *os.File.
type descriptor interface {
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
	Close() error
}

// Conn is a bound UDP socket. One Reader at a time may block on it; any number of Writers may send.
type Conn struct {
	socket  descriptor
	raw     syscall.RawConn
	options Options
	local   netip.AddrPort
	// isIPv6 is the address family of the socket; an IPv6 socket reaches IPv4 by mapped addresses.
	isIPv6 bool
	// reportsLocal is set for a wildcard address with a fixed port, where a reply must name its source.
	reportsLocal  bool
	sendDropCount atomic.Uint64
}

// Listen binds address. Port 0 selects a free port. The zero address binds a free port that
// reaches IPv4 and, if the host has it, IPv6.
func Listen(address netip.AddrPort, options Options) (*Conn, error) {
	address = unmap(address)
	network, text := "udp", address.String()
	switch {
	case !address.IsValid():
		text = ":0"
	case address.Addr().Is4():
		network = "udp4"
	case options.IPv6Only:
		network = "udp6"
	}
	conn := &Conn{options: options, reportsLocal: address.Addr().IsUnspecified()}
	config := net.ListenConfig{Control: func(network, _ string, raw syscall.RawConn) error {
		conn.isIPv6 = network == "udp6"
		return runWithDescriptor(raw, conn.configure)
	}}
	socket, err := config.ListenPacket(context.Background(), network, text)
	if err != nil {
		return nil, err
	}
	conn.socket = socket.(*net.UDPConn)
	conn.local = unmap(socket.LocalAddr().(*net.UDPAddr).AddrPort())
	if conn.raw, err = conn.socket.SyscallConn(); err == nil && options.Polled {
		err = conn.detachFromRuntime()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (c *Conn) configure(fd int) error {
	for _, setting := range []struct {
		name                 string
		enabled              bool
		level, option, value int
	}{
		{"SO_REUSEPORT", c.options.ReusePort, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1},
		// IP_FREEBIND sets the same flag of an IPv6 socket as IPV6_FREEBIND.
		{"IP_FREEBIND", c.options.FreeBind, unix.IPPROTO_IP, unix.IP_FREEBIND, 1},
		{"SO_RCVBUF", c.options.ReceiveBufferBytes > 0, unix.SOL_SOCKET, unix.SO_RCVBUF, c.options.ReceiveBufferBytes},
		{"SO_SNDBUF", c.options.SendBufferBytes > 0, unix.SOL_SOCKET, unix.SO_SNDBUF, c.options.SendBufferBytes},
		{"SO_TIMESTAMPNS", c.options.Timestamps, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		{"IP_MTU_DISCOVER", c.options.IgnorePathMTU, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT},
		{"IPV6_MTU_DISCOVER", c.options.IgnorePathMTU && c.isIPv6, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_OMIT},
		{"IP_PKTINFO", c.reportsLocal && !c.isIPv6, unix.IPPROTO_IP, unix.IP_PKTINFO, 1},
		{"IPV6_RECVPKTINFO", c.reportsLocal && c.isIPv6, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1},
	} {
		if !setting.enabled {
			continue
		}
		if err := unix.SetsockoptInt(fd, setting.level, setting.option, setting.value); err != nil {
			return fmt.Errorf("set %s to %d: %w", setting.name, setting.value, err)
		}
	}
	return nil
}

// runWithDescriptor runs operation on the descriptor of raw.
func runWithDescriptor(raw syscall.RawConn, operation func(fd int) error) error {
	var operationErr error
	err := raw.Control(func(fd uintptr) { operationErr = operation(int(fd)) })
	return errors.Join(err, operationErr)
}

// LocalAddress returns the bound address.
func (c *Conn) LocalAddress() netip.AddrPort { return c.local }

// SetReadDeadline makes Reader.Read return os.ErrDeadlineExceeded from deadline on, even if
// datagrams are queued. Any goroutine may call it; a past deadline wakes a blocked Read.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.socket.SetReadDeadline(deadline) }

// Close closes the socket; a blocked Reader.Read returns net.ErrClosed.
func (c *Conn) Close() error { return c.socket.Close() }

// SetFilter replaces the socket's classic BPF program. The kernel runs it before it queues a
// datagram, with offset 0 at the 8-byte UDP header, and discards the datagram if it returns 0.
func (c *Conn) SetFilter(program []unix.SockFilter) error {
	return runWithDescriptor(c.raw, func(fd int) error {
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: unsafe.SliceData(program)}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	})
}

// Stats describes a socket's queues.
type Stats struct {
	// ReceiveDropCount counts datagrams that the kernel discarded because the receive buffer was
	// full, the checksum was wrong or the filter rejected them. It is the SO_RXQ_OVFL counter and wraps at 2^32.
	ReceiveDropCount uint64
	// SendDropCount counts datagrams that the kernel refused to send.
	SendDropCount uint64
	// QueuedBytes is the used part of the receive buffer, including the kernel's overhead, and
	// CapacityBytes its size. For that overhead the kernel doubles the size that it grants.
	QueuedBytes, CapacityBytes int
	// SendQueuedBytes and SendCapacityBytes are the same for the send buffer.
	SendQueuedBytes, SendCapacityBytes int
}

// GetStats returns the current counters in one system call. The kernel's are 0 after Close.
func (c *Conn) GetStats() Stats {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return Stats{
		ReceiveDropCount:  uint64(info[unix.SK_MEMINFO_DROPS]),
		SendDropCount:     c.sendDropCount.Load(),
		QueuedBytes:       int(info[unix.SK_MEMINFO_RMEM_ALLOC]),
		CapacityBytes:     int(info[unix.SK_MEMINFO_RCVBUF]),
		SendQueuedBytes:   int(info[unix.SK_MEMINFO_WMEM_ALLOC]),
		SendCapacityBytes: int(info[unix.SK_MEMINFO_SNDBUF]),
	}
}

// GetRouteMTU returns the MTU of the route to remote. It sends nothing.
func GetRouteMTU(remote netip.AddrPort) (int, error) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return 0, err
	}
	defer func() { _ = socket.Close() }()
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	level, option := unix.IPPROTO_IPV6, unix.IPV6_MTU
	if remote.Addr().Unmap().Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_MTU
	}
	var mtu int
	err = runWithDescriptor(raw, func(fd int) (err error) {
		mtu, err = unix.GetsockoptInt(fd, level, option)
		return err
	})
	return mtu, err
}
