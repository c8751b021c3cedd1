package sched

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SyncThread appends to files and syncs them in a thread that the Go scheduler takes to be in one
// endless system call. The caller waits in the network poller.
//
// An ordinary blocking call wakes the runtime's monitor thread, which then polls every 20 microseconds,
// and moves the caller's processor to another thread and back. That is about 10 context switches for
// each sync, where this takes 2. Unlike a raw system call, it stalls nothing if the disk hangs.
type SyncThread struct {
	// mutex admits one request at a time.
	mutex sync.Mutex
	// requests is a blocking eventfd that the thread reads, and completions one that it writes.
	requests       uintptr
	completions    *os.File
	completionsFD  uintptr
	rawCompletions syscall.RawConn
	// readCompletion is bound once, because a method value allocates.
	readCompletion func(fd uintptr) bool
	stopped        chan struct{}

	// The thread uses the fields below from a request to its completion. It must store no pointer.
	fd, address, size uintptr
	errno             syscall.Errno
	isClosing         bool
	// increment is written to the eventfds, and the two counters receive what is read from them.
	increment, requestCounter, completionCounter uint64
}

// NewSyncThread starts a thread, which runs until Close.
func NewSyncThread() (*SyncThread, error) {
	requests, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	completions, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	t := &SyncThread{
		requests: uintptr(requests), completionsFD: uintptr(completions), completions: os.NewFile(uintptr(completions), "eventfd"),
		stopped: make(chan struct{}), increment: 1,
	}
	t.rawCompletions, _ = t.completions.SyscallConn() // It fails only for a nil file.
	t.readCompletion = func(fd uintptr) bool { return transferEvent(syscall.SYS_READ, fd, &t.completionCounter) == 0 }
	go func() {
		defer close(t.stopped)
		t.serveRequests()
	}()
	return t, nil
}

// AppendAndSync is write, for all of data, and then fdatasync. data must not be on a goroutine's stack.
func (t *SyncThread) AppendAndSync(fd uintptr, data []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer runtime.KeepAlive(data)
	if t.isClosing {
		return os.ErrClosed
	}
	t.fd, t.address, t.size = fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data))
	if errno := transferEvent(syscall.SYS_WRITE, t.requests, &t.increment); errno != 0 {
		return os.NewSyscallError("write to eventfd", errno)
	}
	if err := t.rawCompletions.Read(t.readCompletion); err != nil || t.errno == 0 {
		return err
	}
	if t.size > 0 {
		return &WriteError{WrittenSize: len(data) - int(t.size), Err: t.errno}
	}
	return t.errno
}

// WriteError says that AppendAndSync has failed before its sync, after it had written WrittenSize bytes.
type WriteError struct {
	WrittenSize int
	Err         error
}

func (e *WriteError) Error() string { return e.Err.Error() }

func (e *WriteError) Unwrap() error { return e.Err }

// Close waits for the request in progress, and ends the thread.
func (t *SyncThread) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosing = true
	if errno := transferEvent(syscall.SYS_WRITE, t.requests, &t.increment); errno != 0 {
		return os.NewSyscallError("write to eventfd", errno)
	}
	<-t.stopped
	return errors.Join(t.completions.Close(), unix.Close(int(t.requests)))
}

//go:nosplit
//go:norace
func (t *SyncThread) serveRequests() {
	enterBlockingSyscall()
	for {
		if transferEvent(syscall.SYS_READ, t.requests, &t.requestCounter) != 0 {
			continue // A signal interrupted the read.
		}
		if t.isClosing {
			break
		}
		for t.errno = 0; t.size > 0 && (t.errno == 0 || t.errno == syscall.EINTR); {
			var count uintptr
			if count, _, t.errno = syscall.RawSyscall6(syscall.SYS_WRITE, t.fd, t.address, t.size, 0, 0, 0); t.errno == 0 {
				t.address, t.size = t.address+count, t.size-count
			}
		}
		if t.errno == 0 {
			_, _, t.errno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, t.fd, 0, 0, 0, 0, 0)
		}
		_ = transferEvent(syscall.SYS_WRITE, t.completionsFD, &t.increment) // The counter is far from its limit.
	}
	exitSyscall()
}

// transferEvent reads or writes the counter of an eventfd.
//
//go:nosplit
//go:norace
func transferEvent(call, fd uintptr, counter *uint64) syscall.Errno {
	_, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(counter)), unsafe.Sizeof(*counter), 0, 0, 0)
	return errno
}
