package udp

import (
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// initialBatchSize keeps the buffers of an idle socket small. A batch doubles each time it fills.
const initialBatchSize = 2

const cacheLineSize = 64

// Message is a received datagram. It is valid, and may be modified, until the next read.
type Message struct {
	Data []byte
	// Remote is the sender. An IPv4 address is never in its mapped form.
	Remote netip.AddrPort
	// Local is the destination address on a wildcard socket, else zero. Pass it to Writer.Add.
	Local netip.Addr
	// ReceivedAt is the kernel's arrival time in Unix nanoseconds; 0 without Options.Timestamps.
	ReceivedAt int64
	// Truncated reports that the datagram was longer than Data.
	Truncated bool
}

// GetAge returns how long the datagram has been queued; 0 without Options.Timestamps.
func (m *Message) GetAge(now time.Time) time.Duration {
	if m.ReceivedAt == 0 {
		return 0
	}
	return time.Duration(now.UnixNano() - m.ReceivedAt)
}

// Reader receives batches from a Conn. It is not safe for concurrent use.
type Reader struct {
	conn                          *Conn
	maxBatchSize, maxDatagramSize int
	headers                       []messageHeader
	slots                         []receiveSlot
	messages                      []Message
	// batchSize is the limit of the last system call, and count and errno are its result.
	batchSize, count int
	errno            unix.Errno
	// The callbacks are bound once, because a method value allocates.
	onReadable func(fd uintptr) bool
	onControl  func(fd uintptr)
}

// receiveSlot is the memory that one messageHeader points to.
type receiveSlot struct {
	vector  unix.Iovec
	control controlBuffer
	remote  sockaddr
}

// NewReader returns a reader of up to maxBatchSize datagrams of up to maxDatagramSize bytes each.
func (c *Conn) NewReader(maxBatchSize, maxDatagramSize int) *Reader {
	r := &Reader{conn: c, maxBatchSize: maxBatchSize, maxDatagramSize: maxDatagramSize}
	r.onReadable = r.receive
	r.onControl = func(fd uintptr) { r.receive(fd) }
	r.allocate(min(initialBatchSize, maxBatchSize))
	r.batchSize = len(r.headers)
	return r
}

// Read blocks until it can return at least one datagram. Its errors include net.ErrClosed and
// os.ErrDeadlineExceeded.
func (r *Reader) Read() ([]Message, error) {
	r.prepare()
	return r.collect(r.conn.raw.Read(r.onReadable))
}

// TryRead returns the queued datagrams, possibly none. It ignores the read deadline.
func (r *Reader) TryRead() ([]Message, error) {
	r.prepare()
	return r.collect(r.conn.raw.Control(r.onControl))
}

// IsBacklogged reports whether the last read filled its batch, so that more may be queued.
func (r *Reader) IsBacklogged() bool { return r.count == r.batchSize }

func (r *Reader) allocate(batchSize int) {
	r.headers = make([]messageHeader, batchSize)
	r.slots = make([]receiveSlot, batchSize)
	r.messages = make([]Message, batchSize)
	// With a stride that is a power of two, all short datagrams would compete for a few cache sets.
	stride := r.maxDatagramSize + cacheLineSize
	data := make([]byte, batchSize*stride)
	for i := range r.slots {
		slot, header := &r.slots[i], &r.headers[i]
		slot.vector.Base = &data[i*stride]
		slot.vector.SetLen(r.maxDatagramSize)
		header.Name, header.Iov, header.Control = &slot.remote[0], &slot.vector, &slot.control.bytes()[0]
		header.SetIovlen(1)
		header.resetLengths()
	}
}

// resetLengths restores the capacities that the kernel overwrites with lengths.
func (h *messageHeader) resetLengths() {
	h.Namelen = uint32(len(sockaddr{}))
	h.SetControllen(int(unsafe.Sizeof(controlBuffer{})))
}

func (r *Reader) prepare() {
	if r.IsBacklogged() && len(r.headers) < r.maxBatchSize {
		r.allocate(min(2*len(r.headers), r.maxBatchSize))
	}
	r.batchSize, r.count, r.errno = min(len(r.headers), r.maxBatchSize), 0, 0
}

// receive returns false if nothing is queued.
func (r *Reader) receive(fd uintptr) bool {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd,
			uintptr(unsafe.Pointer(&r.headers[0])), uintptr(r.batchSize), unix.MSG_DONTWAIT, 0, 0)
		switch errno {
		case unix.EINTR:
			continue
		case unix.EAGAIN:
			return false
		case 0:
			r.count = int(count)
		}
		r.errno = errno
		return true
	}
}

func (r *Reader) collect(err error) ([]Message, error) {
	if err != nil {
		return nil, err
	}
	if r.errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", r.errno)
	}
	for i := range r.count {
		slot, header := &r.slots[i], &r.headers[i]
		r.messages[i] = Message{
			Data:      unsafe.Slice(slot.vector.Base, r.maxDatagramSize)[:header.length],
			Remote:    slot.remote.decode(),
			Truncated: header.Flags&unix.MSG_TRUNC != 0,
		}
		parseControl(slot.control.bytes()[:header.Controllen], &r.messages[i])
		header.resetLengths()
	}
	return r.messages[:r.count], nil
}
