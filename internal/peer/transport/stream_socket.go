package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// streamSocket is the TCP socket under a TLS connection. It saves the thread wake-ups that are most
// of the cost of a small message on a server that is otherwise idle (journal/write-path.md):
//
//   - Write never blocks, so the goroutine that produces a message can encrypt and send it. What the
//     kernel does not accept stays in a backlog until flushBacklog.
//   - Its system calls are raw. Those of net.TCPConn wake the runtime's monitor thread.
type streamSocket struct {
	net.Conn
	raw syscall.RawConn
	// TLS serializes the uses of reader, and mutex those of writer.
	reader, writer rawCall

	mutex sync.Mutex
	// isBuffering is false during the handshake, when Write may block.
	isBuffering bool
	backlog     []byte
	// isFlushing says that flushBacklog is sending earlier bytes.
	isFlushing bool
	// protocol, unless empty, selects the TCP options, which were last set at optionsSetAt.
	protocol     protocol
	optionsSetAt time.Time
	losses       lossHistory
}

// rawCall is one direction of a socket.
type rawCall struct {
	name          string
	number, flags uintptr
	// wait is syscall.RawConn.Read or Write, and attempt is bound once.
	wait    func(func(fd uintptr) bool) error
	attempt func(fd uintptr) bool

	buffer []byte
	count  int
	errno  unix.Errno
}

func newStreamSocket(socket net.Conn) *streamSocket {
	// SyscallConn fails only for a nil connection.
	raw := mustSucceed(socket.(syscall.Conn).SyscallConn())
	s := &streamSocket{
		Conn: socket, raw: raw,
		reader: rawCall{name: "recvfrom", number: unix.SYS_RECVFROM, wait: raw.Read},
		writer: rawCall{name: "sendto", number: unix.SYS_SENDTO, flags: unix.MSG_NOSIGNAL, wait: raw.Write},
	}
	s.reader.attempt = func(fd uintptr) bool { return s.reader.tryOnce(fd) != unix.EAGAIN }
	s.writer.attempt = func(fd uintptr) bool {
		if s.writer.tryOnce(fd) == unix.EAGAIN {
			s.writer.count, s.writer.errno = 0, 0
		}
		return true
	}
	return s
}

func (s *streamSocket) Read(buffer []byte) (int, error) {
	count, err := s.reader.run(buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *streamSocket) startBuffering() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
}

func (s *streamSocket) Write(buffer []byte) (sentCount int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.refreshOptionsLocked(); err != nil {
		return 0, err
	}
	if !s.isBuffering {
		return s.Conn.Write(buffer)
	}
	if len(s.backlog) == 0 && !s.isFlushing {
		if sentCount, err = s.writer.run(buffer); err != nil {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, buffer[sentCount:]...)
	return len(buffer), nil
}

func (s *streamSocket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// flushBacklog blocks until the kernel has accepted everything that was written.
func (s *streamSocket) flushBacklog() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 && err == nil {
		taken := s.backlog
		s.backlog, s.isFlushing = nil, true
		s.mutex.Unlock()
		_, err = s.Conn.Write(taken)
		s.mutex.Lock()
		s.isFlushing = false
	}
	return err
}

func (c *rawCall) run(buffer []byte) (int, error) {
	c.buffer = buffer
	err := c.wait(c.attempt)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError(c.name, c.errno)
	}
	return c.count, nil
}

// tryOnce makes the call, which cannot block and so is never interrupted.
func (c *rawCall) tryOnce(fd uintptr) unix.Errno {
	data := unsafe.Pointer(unsafe.SliceData(c.buffer))
	count, _, errno := unix.RawSyscall6(c.number, fd, uintptr(data), uintptr(len(c.buffer)), c.flags, 0, 0)
	c.count, c.errno = int(count), errno
	return errno
}
