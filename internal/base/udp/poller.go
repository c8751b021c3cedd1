package udp

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller lets one goroutine wait for several sockets and a precise timer, or for the timer alone.
//
// The runtime's poller wakes a thread for every datagram, even while no goroutine reads the socket, and its
// timers are rounded up to a millisecond. So the sockets (Options.Polled) and a timerfd are in an epoll instance
// of their own, and only that is in the runtime's poller.
//
// One goroutine calls Wait. Any may call Close. Calls of the other methods must be serialized.
type Poller struct {
	epoll, timer       *os.File
	epollRaw, timerRaw syscall.RawConn
	conns              []Pollable
	isIgnoringSockets  bool
	timeout            unix.ItimerSpec
	pollCount          int
	// The callbacks are bound once, because a method value allocates.
	onPoll     func(fd uintptr) bool
	onSetTimer func(fd uintptr)
}

// Pollable is a socket that is not in the runtime's poller, such as a Conn with Options.Polled.
type Pollable interface {
	GetRawConn() syscall.RawConn
}

// GetRawConn implements Pollable.
func (c *Conn) GetRawConn() syscall.RawConn { return c.raw }

// NewPoller returns a Poller with no socket and a stopped timer.
func NewPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(epoll))
	}
	// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
	err = errors.Join(unix.SetNonblock(epoll, true),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	p := &Poller{epoll: os.NewFile(uintptr(epoll), "epoll"), timer: os.NewFile(uintptr(timer), "timerfd")}
	p.onPoll, p.onSetTimer = p.hasEvent, p.applyTimeout
	// SyscallConn fails only for a nil file.
	p.epollRaw, _ = p.epoll.SyscallConn()
	p.timerRaw, _ = p.timer.SyscallConn()
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), p.Close())
	}
	return p, nil
}

// Add makes Wait return while conn has a datagram.
func (p *Poller) Add(conn Pollable) error {
	var err error
	if !p.isIgnoringSockets {
		err = p.changeRegistration(unix.EPOLL_CTL_ADD, conn)
	}
	if err == nil {
		p.conns = append(p.conns, conn)
	}
	return err
}

// Remove undoes Add. conn may be closed.
func (p *Poller) Remove(conn Pollable) {
	p.conns = slices.DeleteFunc(p.conns, func(other Pollable) bool { return other == conn })
	_ = p.changeRegistration(unix.EPOLL_CTL_DEL, conn) // Closing a descriptor has the same effect.
}

// IgnoreSockets sets whether Wait returns only for the timer. Datagrams then wake no thread.
func (p *Poller) IgnoreSockets(isIgnoring bool) {
	if isIgnoring == p.isIgnoringSockets {
		return
	}
	p.isIgnoringSockets = isIgnoring
	// A socket that stays registered with no events still runs the kernel's callback for each datagram.
	operation := unix.EPOLL_CTL_ADD
	if isIgnoring {
		operation = unix.EPOLL_CTL_DEL
	}
	for _, conn := range p.conns {
		_ = p.changeRegistration(operation, conn) // It fails only for a closed descriptor.
	}
}

func (p *Poller) changeRegistration(operation int, conn Pollable) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	return runWithDescriptor(p.epollRaw, func(epoll int) error {
		return runWithDescriptor(conn.GetRawConn(), func(fd int) error {
			return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, fd, &event))
		})
	})
}

// SetTimer makes Wait return once after delay, and cancels the previous timer. A delay of 0 only cancels.
func (p *Poller) SetTimer(delay time.Duration) {
	p.timeout.Value = unix.NsecToTimespec(int64(delay))
	_ = p.timerRaw.Control(p.onSetTimer) // It fails only after Close.
}

func (p *Poller) applyTimeout(fd uintptr) {
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&p.timeout)), 0, 0, 0)
}

// Wait returns when a socket has a datagram or the timer expires, and fails after Close. hasBlocked is false
// if that was so at the call, in which case other goroutines have had no turn.
func (p *Poller) Wait() (hasBlocked bool, err error) {
	p.pollCount = 0
	err = p.epollRaw.Read(p.onPoll)
	return p.pollCount > 1, err
}

func (p *Poller) hasEvent(fd uintptr) bool {
	var events [8]unix.EpollEvent
	p.pollCount++
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
	return errno != 0 || count > 0
}

// Close ends Wait. It leaves the sockets open.
func (p *Poller) Close() error { return errors.Join(p.epoll.Close(), p.timer.Close()) }

// detachFromRuntime replaces the socket's descriptor by one that is not in the runtime's poller.
func (c *Conn) detachFromRuntime() error {
	original, duplicate := c.socket, -1
	err := runWithDescriptor(c.raw, func(fd int) (err error) {
		if err = unix.SetNonblock(fd, false); err == nil {
			duplicate, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	c.socket = os.NewFile(uintptr(duplicate), "udp")
	c.raw, err = c.socket.SyscallConn()
	return errors.Join(err, original.Close())
}

// SetSocketSelector sets the classic BPF program that spreads datagrams over the sockets that share the address
// of c by Options.ReusePort. Offset 0 is the UDP payload, and the result is an index in the order of binding.
func (c *Conn) SetSocketSelector(program []unix.SockFilter) error {
	return runWithDescriptor(c.raw, func(fd int) error {
		selector := unix.SockFprog{Len: uint16(len(program)), Filter: unsafe.SliceData(program)}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &selector)
	})
}
