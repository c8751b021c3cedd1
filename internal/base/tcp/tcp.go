// Package tcp accepts connections and limits their number.
//
// A fixed limit that refuses new connections lets a client exclude all others by opening idle ones.
// A [Table] therefore makes room: at a limit it evicts the connection that has been idle for
// longest, and refuses the new one only if the others are busy. The DNS, HTTP and peer ports differ
// only in what "busy" means and in how a connection is ended.
package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// acceptRetryDelay follows a failed accept, as when the process has no file descriptor left.
const acceptRetryDelay = 20 * time.Millisecond

// ListenFreely listens on address even if no interface has it, as with an anycast address that is
// not yet announced. network is "tcp4" or "tcp6".
func ListenFreely(network string, address netip.AddrPort) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) })
		return errors.Join(controlErr, os.NewSyscallError("set IP_FREEBIND", err))
	}}
	// Older kernels do not support the option on a multipath socket.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// AcceptConnections calls handle for each connection, and onError for each failed accept, until
// listener is closed or its deadline passes.
func AcceptConnections(listener net.Listener, handle func(net.Conn), onError func()) {
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			handle(conn)
		case errors.Is(err, net.ErrClosed), errors.Is(err, os.ErrDeadlineExceeded):
			return
		default:
			onError()
			time.Sleep(acceptRetryDelay)
		}
	}
}
