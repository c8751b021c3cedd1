// Package xdp exchanges UDP datagrams with a network interface through AF_XDP, without the kernel's IP stack.
//
// An XDP program chooses the frames. It redirects only those of at most MaxFrameSize bytes that hold an unfragmented
// UDP datagram, and replaces the first ArrivalTimeSize bytes of each by the low bytes of CLOCK_MONOTONIC.
//
// The sockets use copy mode. In zero-copy mode the driver takes all its receive buffers from the process,
// so a paused process would stop the other traffic of the queue. See journal/af-xdp.md.
package xdp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/prefetch"
)

const (
	frameSize = 2048
	// MaxFrameSize is the longest frame that a Socket receives.
	MaxFrameSize = frameSize - unix.XDP_PACKET_HEADROOM
	// ArrivalTimeSize is the size of the destination's link address, which the process does not need.
	ArrivalTimeSize = macSize
	// The queues of an interface share receiveFrameCount frames, which is about as many queries as a DNS socket's buffer holds.
	receiveFrameCount, minReceiveFrameCount = 8192, 512
	sendFrameCount                          = 512
)

// Socket serves one queue of an interface. Only GetStats is safe for concurrent use.
type Socket struct {
	file           *os.File
	raw            syscall.RawConn
	descriptor     int
	interfaceIndex int
	mappings       [][]byte

	// frames holds the receive frames, and then the send frames. The rings refer to them by their offsets.
	frames           []byte
	fill, completion ring[uint64]
	receive, sent    ring[unix.XDPDesc]
	// heldCount frames were returned by the last Receive. sentEnd is the position after the frames that are queued for Flush.
	heldCount, sentEnd uint32
	freeFrames         []uint64
	datagrams          []Datagram

	// now is the program's clock at the last Receive. That clock had the value originClock at origin.
	now, originClock time.Duration
	origin           time.Time
	neighbors        map[pathKey]*Neighbor
	lastNeighbor     *Neighbor
	isCheckingRoute  atomic.Bool

	receivedCount, invalidCount, sentCount atomic.Uint64
}

// Listen returns a socket for each receive queue of an interface, in the order of the queues. It needs CAP_NET_RAW and CAP_IPC_LOCK.
func Listen(interfaceName string) (sockets []*Socket, err error) {
	link, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return nil, fmt.Errorf("find the interface %q: %w", interfaceName, err)
	}
	// NumRxQueues includes the queues that are turned off, to which the kernel refuses to bind. Only a first attempt shows
	// how many share the frames.
	queueLimit := max(link.Attrs().NumRxQueues, 1)
	sockets, err = listenOnQueues(link, queueLimit)
	if err != nil || getFrameCount(len(sockets)) == getFrameCount(queueLimit) {
		return sockets, err
	}
	for _, socket := range sockets {
		_ = socket.Close()
	}
	return listenOnQueues(link, len(sockets))
}

func getFrameCount(queueCount int) int {
	return max(receiveFrameCount>>bits.Len(uint(queueCount-1)), minReceiveFrameCount)
}

func listenOnQueues(link netlink.Link, queueLimit int) (sockets []*Socket, err error) {
	for queue := range queueLimit {
		socket := &Socket{interfaceIndex: link.Attrs().Index, neighbors: map[pathKey]*Neighbor{}}
		if err = socket.open(getFrameCount(queueLimit)); err == nil {
			err = socket.bind(queue)
		}
		if err != nil {
			_ = socket.Close()
			break
		}
		sockets = append(sockets, socket)
	}
	if err == nil || errors.Is(err, unix.EINVAL) && len(sockets) > 0 {
		return sockets, nil
	}
	for _, socket := range sockets {
		_ = socket.Close()
	}
	return nil, fmt.Errorf("open an AF_XDP socket on queue %d of %q, which needs CAP_NET_RAW and CAP_IPC_LOCK: %w", len(sockets), link.Attrs().Name, err)
}

func (s *Socket) open(frameCount int) (err error) {
	if s.descriptor, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("socket", err)
	}
	s.file = os.NewFile(uintptr(s.descriptor), "xdp")
	s.raw, _ = s.file.SyscallConn() // It fails only for a nil file.
	if s.frames, err = s.mapMemory(-1, 0, (frameCount+sendFrameCount)*frameSize, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	_ = unix.Madvise(s.frames, unix.MADV_HUGEPAGE) // Without huge pages, each frame only costs a TLB miss.
	region := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&s.frames[0]))), Len: uint64(len(s.frames)), Size: frameSize}
	var layout unix.XDPMmapOffsets
	if err := errors.Join(
		unix.SetsockoptString(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_REG, unsafe.String((*byte)(unsafe.Pointer(&region)), unsafe.Sizeof(region))),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_FILL_RING, frameCount),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_RX_RING, frameCount),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_UMEM_COMPLETION_RING, sendFrameCount),
		unix.SetsockoptInt(s.descriptor, unix.SOL_XDP, unix.XDP_TX_RING, sendFrameCount),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendFrameCount*frameSize),
		getOption(s.descriptor, unix.XDP_MMAP_OFFSETS, &layout),
	); err != nil {
		return fmt.Errorf("create the rings: %w", err)
	}
	if err := errors.Join(
		s.fill.mapTo(s, unix.XDP_UMEM_PGOFF_FILL_RING, layout.Fr, frameCount), s.receive.mapTo(s, unix.XDP_PGOFF_RX_RING, layout.Rx, frameCount),
		s.completion.mapTo(s, unix.XDP_UMEM_PGOFF_COMPLETION_RING, layout.Cr, sendFrameCount), s.sent.mapTo(s, unix.XDP_PGOFF_TX_RING, layout.Tx, sendFrameCount),
	); err != nil {
		return err
	}
	for index := range frameCount {
		s.fill.entries[index] = uint64(index * frameSize)
	}
	s.fill.producer.Store(uint32(frameCount))
	for index := range sendFrameCount {
		s.freeFrames = append(s.freeFrames, uint64((frameCount+index)*frameSize))
	}
	s.origin, s.originClock, err = readProgramClock()
	return err
}

// bind waits for the queue, which the kernel releases some time after its previous process has ended.
func (s *Socket) bind(queue int) (err error) {
	const attemptCount, retryInterval = 200, 10 * time.Millisecond
	for range attemptCount {
		err = unix.Bind(s.descriptor, &unix.SockaddrXDP{Flags: unix.XDP_COPY, Ifindex: uint32(s.interfaceIndex), QueueID: uint32(queue)})
		if !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(retryInterval)
	}
	return os.NewSyscallError("bind", err)
}

func (s *Socket) mapMemory(descriptor int, offset int64, size, flags int) ([]byte, error) {
	memory, err := unix.Mmap(descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err == nil {
		s.mappings = append(s.mappings, memory)
	}
	return memory, os.NewSyscallError("mmap", err)
}

func getOption[T unix.XDPMmapOffsets | unix.XDPStatistics](descriptor, option int, value *T) error {
	size := uint32(unsafe.Sizeof(*value))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_XDP, uintptr(option),
		uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return os.NewSyscallError("getsockopt", errno)
	}
	return nil
}

// GetDescriptor returns the value for the program's map of sockets.
func (s *Socket) GetDescriptor() int { return s.descriptor }

// GetRawConn implements udp.Pollable.
func (s *Socket) GetRawConn() syscall.RawConn { return s.raw }

// Receive takes up to maxCount frames without a system call, and returns the valid ones.
// fill is the part of the queue that is still in use, and 0 if no frame is left.
func (s *Socket) Receive(maxCount int) (datagrams []Datagram, fill float64) {
	// The last call has written its frames to the fill ring, without publishing them.
	s.fill.producer.Add(s.heldCount)
	queuedCount, start := s.receive.countEntries(), s.receive.consumer.Load()
	if s.heldCount = min(queuedCount, uint32(maxCount)); s.heldCount == 0 {
		return nil, 0
	}
	s.receivedCount.Add(uint64(s.heldCount))
	var frames prefetch.Batch
	for position := start; position != start+s.heldCount; position++ {
		entry := s.receive.getEntry(position)
		frames.AddBytes(s.frames[entry.Addr:][:entry.Len])
	}
	frames.Flush()
	wallTime := time.Now()
	s.now, s.datagrams = s.originClock+wallTime.Sub(s.origin), s.datagrams[:0]
	for position := start; position != start+s.heldCount; position++ {
		entry := s.receive.getEntry(position)
		*s.fill.getEntry(position) = entry.Addr
		s.addDatagram(s.frames[entry.Addr:][:entry.Len], wallTime.UnixNano())
	}
	s.receive.consumer.Store(start + s.heldCount)
	return s.datagrams, float64(queuedCount-s.heldCount) / float64(len(s.receive.entries))
}

func (s *Socket) addDatagram(frame []byte, wallTime int64) {
	const unusedBits = 64 - 8*ArrivalTimeSize
	s.datagrams = append(s.datagrams, Datagram{})
	datagram := &s.datagrams[len(s.datagrams)-1]
	sender, isValid := datagram.parse(frame)
	if !isValid {
		s.datagrams = s.datagrams[:len(s.datagrams)-1]
		s.invalidCount.Add(1)
		return
	}
	age := (int64(s.now) - int64(binary.LittleEndian.Uint64(frame))) << unusedBits >> unusedBits
	datagram.ReceivedAt, datagram.Neighbor = wallTime-max(age, 0), s.findNeighbor(sender, datagram)
	if remote := datagram.Remote; remote.Addr().Is6() && remote.Addr().IsLinkLocalUnicast() {
		datagram.Remote = netip.AddrPortFrom(remote.Addr().WithZone(strconv.Itoa(s.interfaceIndex)), remote.Port())
	}
}

func (s *Socket) send(linkHeader, data []byte, local, remote netip.AddrPort) bool {
	if len(s.freeFrames) == 0 {
		if s.Flush(); len(s.freeFrames) == 0 {
			return false
		}
	}
	offset := s.freeFrames[len(s.freeFrames)-1]
	s.freeFrames = s.freeFrames[:len(s.freeFrames)-1]
	frame := appendFrame(s.frames[offset:offset:offset+frameSize], linkHeader, data, local, remote)
	*s.sent.getEntry(s.sentEnd) = unix.XDPDesc{Addr: offset, Len: uint32(len(frame))}
	s.sentEnd++
	return true
}

// Flush sends the queued frames. Those that a busy device refuses stay queued for the next call.
func (s *Socket) Flush() {
	if len(s.freeFrames) == sendFrameCount {
		return
	}
	s.sentCount.Add(uint64(s.sentEnd - s.sent.producer.Swap(s.sentEnd)))
	// One call sends 32 frames.
	for previousCount, count := uint32(0), s.sent.countEntries(); count != 0 && count != previousCount; previousCount, count = count, s.sent.countEntries() {
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), 0, 0, unix.MSG_DONTWAIT, 0, 0)
	}
	end := s.completion.producer.Load()
	for position := s.completion.consumer.Load(); position != end; position++ {
		s.freeFrames = append(s.freeFrames, *s.completion.getEntry(position))
	}
	s.completion.consumer.Store(end)
}

// Stats counts the frames of a socket.
type Stats struct{ ReceivedCount, OverflowCount, InvalidCount, SentCount uint64 }

// GetStats returns the counters. OverflowCount is 0 after Close.
func (s *Socket) GetStats() Stats {
	var kernel unix.XDPStatistics
	_ = s.raw.Control(func(descriptor uintptr) { _ = getOption(int(descriptor), unix.XDP_STATISTICS, &kernel) })
	return Stats{
		ReceivedCount: s.receivedCount.Load(), OverflowCount: kernel.Rx_dropped + kernel.Rx_ring_full,
		InvalidCount: s.invalidCount.Load(), SentCount: s.sentCount.Load(),
	}
}

// Close releases the queue. Only GetStats may be called afterwards.
func (s *Socket) Close() error {
	err := s.file.Close()
	for _, memory := range s.mappings {
		err = errors.Join(err, unix.Munmap(memory))
	}
	return err
}
