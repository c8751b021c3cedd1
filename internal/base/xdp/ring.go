package xdp

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ring is a queue that the process shares with the kernel. One of them produces, and the other consumes.
// The positions grow without limit, and wrap at 2^32.
type ring[T any] struct {
	producer, consumer *atomic.Uint32
	entries            []T
}

// mapTo maps the ring of socket at pageOffset. entryCount is a power of two.
func (r *ring[T]) mapTo(socket *Socket, pageOffset int64, layout unix.XDPRingOffset, entryCount int) error {
	size := int(layout.Desc) + entryCount*int(unsafe.Sizeof(*new(T)))
	memory, err := socket.mapMemory(socket.GetDescriptor(), pageOffset, size, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return err
	}
	r.producer = (*atomic.Uint32)(unsafe.Pointer(&memory[layout.Producer]))
	r.consumer = (*atomic.Uint32)(unsafe.Pointer(&memory[layout.Consumer]))
	r.entries = unsafe.Slice((*T)(unsafe.Pointer(&memory[layout.Desc])), entryCount)
	return nil
}

func (r *ring[T]) getEntry(position uint32) *T { return &r.entries[position&uint32(len(r.entries)-1)] }

func (r *ring[T]) countEntries() uint32 { return r.producer.Load() - r.consumer.Load() }
