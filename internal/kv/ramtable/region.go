package ramtable

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxHeapRegionSize is the size above which a region moves off the Go heap, where the
	// collector's headroom would double its cost.
	maxHeapRegionSize = 64 << 10
	hugePageSize      = 2 << 20
)

// region is zero-initialized, growable memory: on the Go heap when small, else an anonymous mapping.
type region struct {
	bytes []byte
	// hugeSize is the length of the prefix for which huge pages were requested.
	hugeSize int
}

func roundUp(size, unit int) int { return (size + unit - 1) / unit * unit }

func (r *region) isMapped() bool { return len(r.bytes) > maxHeapRegionSize }

// contains reports whether data starts in the region.
func (r *region) contains(data []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(data)))-uintptr(unsafe.Pointer(unsafe.SliceData(r.bytes))) < uintptr(len(r.bytes))
}

// grow makes the region at least size bytes long. It may move. Like the Go runtime, it panics
// when the kernel refuses memory.
func (r *region) grow(size int) {
	if size <= len(r.bytes) {
		return
	}
	if size <= maxHeapRegionSize {
		grown := make([]byte, min(max(size, 2*len(r.bytes)), maxHeapRegionSize))
		copy(grown, r.bytes)
		r.bytes = grown
		return
	}
	// The kernel aligns a mapping to huge pages if its length is a multiple of their size.
	// Untouched pages cost nothing.
	size = roundUp(max(size, 2*len(r.bytes)), hugePageSize)
	var grown []byte
	var err error
	if r.isMapped() {
		grown, err = unix.Mremap(r.bytes, size, unix.MREMAP_MAYMOVE)
	} else {
		grown, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		copy(grown, r.bytes)
	}
	if err != nil {
		panic(fmt.Sprintf("store: map %d bytes: %v", size, err))
	}
	r.bytes = grown
}

// collapseHugePage backs the next extent that lies wholly within usedSize with a huge page.
// A partly used extent keeps small pages, so the huge pages cost no memory. It does not change the
// contents, so it needs no lock.
func (r *region) collapseHugePage(usedSize int) {
	if r.hugeSize+hugePageSize <= usedSize {
		// An error means that the kernel has no huge page to give; small pages work too.
		_ = unix.Madvise(r.bytes[r.hugeSize:r.hugeSize+hugePageSize], unix.MADV_COLLAPSE)
		r.hugeSize += hugePageSize
	}
}

// releaseTail returns the pages after usedSize to the kernel.
func (r *region) releaseTail(usedSize int) {
	if start := roundUp(usedSize, os.Getpagesize()); r.isMapped() && start < len(r.bytes) {
		// After an error the pages stay resident and are reused.
		_ = unix.Madvise(r.bytes[start:], unix.MADV_DONTNEED)
		r.hugeSize = min(r.hugeSize, start/hugePageSize*hugePageSize)
	}
}

// free releases all memory and leaves an empty region.
func (r *region) free() {
	if r.isMapped() {
		if err := unix.Munmap(r.bytes); err != nil {
			panic(fmt.Sprintf("store: unmap %d bytes: %v", len(r.bytes), err))
		}
	}
	*r = region{}
}
