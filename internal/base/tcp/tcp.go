// Package tcp opens and accepts connections, and limits their number. The linter keeps other packages from opening their own.
//
// A fixed limit that refuses new connections lets a client exclude all others by opening idle ones.
// A [Table] therefore makes room: at a limit it evicts the connection that has been idle for
// longest, and refuses the new one only if the others are busy. The DNS, HTTP and peer ports differ
// only in what "busy" means and in how a connection is ended.
package tcp

import (
	"errors"
	"net"
	"os"
	"time"
)

// acceptRetryDelay follows a failed accept, as when the process has no file descriptor left.
const acceptRetryDelay = 20 * time.Millisecond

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
