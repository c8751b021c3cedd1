// Package bufferpool reuses byte buffers by size class within one event loop.
//
// A buffer that stays with a reused object grows to the largest value that the object has ever held. A pool needs only as many
// large buffers as are in use at once. Unlike sync.Pool it has no atomic operation, and a garbage collection does not empty it.
package bufferpool

import "math/bits"

const (
	// MinSize is the capacity of the smallest pooled buffer. A smaller one belongs to its caller, such as an inline array.
	MinSize = 128
	// maxFreeBytes bounds the memory that a past burst keeps.
	maxFreeBytes = 4 << 20
)

// Pool is not safe for concurrent use. The zero value is empty.
type Pool struct {
	// free[class] holds buffers of at least 1<<class bytes.
	free      [bits.UintSize][][]byte
	freeBytes int
}

// Append is the built-in append, but exchanges a buffer that is too small for one of the pool. data must not alias buffer.
func (p *Pool) Append(buffer, data []byte) []byte {
	if size := len(buffer) + len(data); size > cap(buffer) {
		grown := append(p.take(size), buffer...)
		p.Release(buffer)
		buffer = grown
	}
	return append(buffer, data...)
}

func (p *Pool) take(size int) []byte {
	class := bits.Len(uint(max(size, MinSize) - 1))
	free := p.free[class]
	if len(free) == 0 {
		return make([]byte, 0, 1<<class)
	}
	buffer := free[len(free)-1]
	free[len(free)-1] = nil
	p.free[class], p.freeBytes = free[:len(free)-1], p.freeBytes-cap(buffer)
	return buffer
}

// Release passes buffer to the pool, unless its capacity is below MinSize. The caller must not use a pooled buffer afterwards.
func (p *Pool) Release(buffer []byte) {
	if cap(buffer) >= MinSize && p.freeBytes+cap(buffer) <= maxFreeBytes {
		class := bits.Len(uint(cap(buffer))) - 1
		p.free[class], p.freeBytes = append(p.free[class], buffer[:0]), p.freeBytes+cap(buffer)
	}
}
